package fastpath

import (
	"context"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

func (s *Session) runOnEngine(
	ctx context.Context, bound sqlengine.PreparedStatement,
	parameters []rowcodec.Value, writer *mysqlserver.ResultWriter,
) (mysqlserver.Result, error) {
	// The engine may keep a value, as in SET @name = ?, but parameters alias reused buffers.
	for index, value := range parameters {
		switch value.Kind() {
		case rowcodec.KindString:
			parameters[index] = rowcodec.NewString(strings.Clone(value.Text()))
		case rowcodec.KindBytes:
			parameters[index] = rowcodec.NewBytes([]byte(value.Text()))
		case rowcodec.KindHex:
			parameters[index] = rowcodec.NewHex([]byte(value.Text()))
		}
	}
	result, err := s.session.ExecutePrepared(ctx, bound, parameters, rowSink{writer})
	return mysqlserver.Result{
		AffectedRowCount: result.AffectedRows,
		LastInsertID:     result.LastInsertID,
		WarningCount:     result.WarningCount,
		Info:             result.Info,
	}, err
}

// rowSink implements sqlengine.RowSink.
type rowSink struct {
	*mysqlserver.ResultWriter
}

func (r rowSink) WriteColumns(columns []sqlengine.Column) error {
	r.ResultWriter.WriteColumns(mysqlserver.NewColumnSet(convertColumns(columns)))
	return nil
}

func convertColumns(columns []sqlengine.Column) []mysqlserver.Column {
	converted := make([]mysqlserver.Column, len(columns))
	for index, column := range columns {
		converted[index] = mysqlserver.Column(column)
	}
	return converted
}
