package scalar

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// isDocumentArgument reports whether a library function parses an argument as JSON.
func isDocumentArgument(name string, index int) bool {
	switch {
	case !strings.HasPrefix(name, "json_") || slices.Contains([]string{"json_array", "json_object", "json_quote", "json_unquote", "json_valid"}, name):
		return false
	case strings.HasPrefix(name, "json_merge"):
		return true
	}
	return index == 0 || index == 1 && (name == "json_contains" || name == "json_overlaps")
}

// parseDocument keeps integers exact. The library's parser would round them to
// float64, so that JSON_SET changed an unrelated 64-bit id.
func parseDocument(text string) (types.JSONDocument, error) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var root any
	if !json.Valid([]byte(text)) || decoder.Decode(&root) != nil {
		return types.JSONDocument{}, sqlerror.New(sqlerror.InvalidJSON, "Invalid JSON text in a function argument: %.60q", text)
	}
	return types.JSONDocument{Val: convertJSONNumbers(root)}, nil
}

func convertJSONNumbers(node any) any {
	switch node := node.(type) {
	case json.Number:
		if number, err := node.Int64(); err == nil {
			return number
		}
		if number, err := strconv.ParseUint(node.String(), 10, 64); err == nil {
			return number
		}
		number, _ := node.Float64()
		return number
	case []any:
		for index, element := range node {
			node[index] = convertJSONNumbers(element)
		}
	case map[string]any:
		for name, member := range node {
			node[name] = convertJSONNumbers(member)
		}
	}
	return node
}
