package scalar

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// newJSONUnquote returns the content of a JSON string, and other text unchanged.
func newJSONUnquote(_ Compiler, arguments []*Expression) *Expression {
	resultType := jsonType
	resultType.IsJSON = false
	return newUnaryFunction(resultType, arguments[0], func(value Value) (Value, error) {
		text := getText(value)
		if len(text) > 1 && text[0] == '"' && text[len(text)-1] == '"' && json.Unmarshal([]byte(text), &text) != nil {
			return Value{}, sqlerror.New(sqlerror.InvalidJSON, "Invalid JSON text in the argument of JSON_UNQUOTE: %.60q", text)
		}
		return rowcodec.NewString(text), nil
	})
}

// toJSONOperand makes a truth value a JSON boolean, and a date a string.
func toJSONOperand(operand *Expression) *Expression {
	switch {
	case operand.isTemporal():
		return newUnaryFunction(textType, operand, textType.Cast)
	case operand.isBoolean:
		return newUnaryFunction(jsonType, operand, func(value Value) (Value, error) {
			return rowcodec.NewString(strconv.FormatBool(value.IsTrue())), nil
		})
	}
	return operand
}

// newJSONValue extracts a scalar as text.
func newJSONValue(c Compiler, arguments []*Expression) *Expression {
	scalarOnly := newUnaryFunction(jsonType, c.newLibraryCall("json_extract", arguments), func(value Value) (Value, error) {
		if text := value.Text(); text == "null" || strings.HasPrefix(text, "[") || strings.HasPrefix(text, "{") {
			return Value{}, nil
		}
		return value, nil
	})
	return newJSONUnquote(c, []*Expression{scalarOnly})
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
		approximation, _ := node.Float64()
		if math.Abs(approximation) < 1<<53 {
			// The library can compare only these.
			return approximation
		}
		if number, err := node.Int64(); err == nil {
			return number
		}
		if number, err := strconv.ParseUint(node.String(), 10, 64); err == nil {
			return number
		}
		return approximation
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
