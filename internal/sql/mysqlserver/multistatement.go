package mysqlserver

import (
	"iter"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
)

// cutStatement returns the first statement of query, without its semicolon, and
// the remaining statements. rest is empty if only spaces, semicolons and
// comments follow.
func cutStatement(query []byte) (statement, rest []byte) {
	end, nextStart := lexer.CutStatement(rowcodec.NewText(query).Text())
	return query[:end], query[nextStart:]
}

func splitStatements(query []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := query; len(rest) > 0; {
			var statement []byte
			if statement, rest = cutStatement(rest); !yield(statement) {
				return
			}
		}
	}
}
