package catalog

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// NewLoadingTableError is the error of any statement but a drop on a table with a LoadId.
func NewLoadingTableError(table *protocol.Table) error {
	return sqlerror.New(sqlerror.UnknownTable, "Table '%s' is still being loaded; finish its restore or import, or drop it", table.FormatName())
}
