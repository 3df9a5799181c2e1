package protocol

import (
	"strconv"
	"strings"
)

// FormatName returns the table's name as database.table.
func (t *Table) FormatName() string { return t.Database + "." + t.Name }

// FormatIDs returns ids in decimal, separated by commas.
func FormatIDs(ids []uint64) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = strconv.FormatUint(id, 10)
	}
	return strings.Join(texts, ",")
}
