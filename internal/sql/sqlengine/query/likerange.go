package query

import (
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// orderedCharacters sort between their neighbours in ASCII under every collation.
const orderedCharacters = "12345678bcdefghijklmnopqrstuvwxyBCDEFGHIJKLMNOPQRSTUVWXY"

// analyzeLike returns a range that contains the values of column that match pattern.
func (t *table) analyzeLike(column, pattern *scalar.Expression) ([]alternative, error) {
	if !t.isKeyColumn(column) || !pattern.IsConstant() || t.binding.isTemplate() {
		return unconstrained, nil
	}
	value, err := pattern.Evaluate()
	if err != nil || value.IsNull() {
		return nil, err
	}
	lower, upper, ok := getLikeBounds(value.Text())
	if !ok {
		return unconstrained, nil
	}
	newBound := func(operator expression.Operator, text string) *scalar.Expression {
		return &scalar.Expression{Operator: operator, Operands: []*scalar.Expression{column, scalar.NewConstant(rowcodec.NewString(text))}, Sources: column.Sources}
	}
	return t.intersectAlternatives([]*scalar.Expression{newBound(expression.Greater, lower), newBound(expression.Less, upper)}, false)
}

// getLikeBounds returns exclusive bounds from the ASCII prefix of pattern, by varying its last one of orderedCharacters.
// The prefix itself is no lower bound: with PAD SPACE, it sorts after itself followed by a tab.
func getLikeBounds(pattern string) (lower, upper string, ok bool) {
	if end := strings.IndexFunc(pattern, func(character rune) bool { return character >= utf8.RuneSelf || strings.ContainsRune(`%_\`, character) }); end >= 0 {
		pattern = pattern[:end]
	}
	last := strings.LastIndexAny(pattern, orderedCharacters)
	if last < 0 {
		return "", "", false
	}
	return pattern[:last] + string(rune(pattern[last]-1)), pattern[:last] + string(rune(pattern[last]+1)), true
}
