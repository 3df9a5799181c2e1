package mysqlserver

import (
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

func findLastStatement(query []byte) (statement []byte) {
	for len(query) > 0 {
		statement, query = cutStatement(query)
	}
	return statement
}
