package scalar

import (
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

var jsonFunctions = map[string]builtin{
	"json_extract":        {"js*", newJSONExtract},
	"json_value":          {"js", newJSONValue},
	"json_keys":           {"j?s", newJSONProperty(jsonType, listJSONKeys)},
	"json_length":         {"j?s", newJSONLength},
	"json_depth":          {"j", newJSONProperty(integerType, getJSONDepth)},
	"json_pretty":         {"j", newJSONProperty(jsonTextType, formatJSON)},
	"json_type":           {"j", newJSONProperty(jsonTextType, getJSONTypeName)},
	"json_valid":          {"a", newJSONValid},
	"json_quote":          {"a", newJSONQuote},
	"json_unquote":        {"a", newJSONUnquote},
	"json_contains":       {"jj?s", newJSONContains},
	"json_contains_path":  {"jss*", newJSONContainsPath},
	"json_search":         {"jss?s*", newJSONSearch},
	"json_array":          {"?v*", newJSONArray},
	"json_object":         {"?a*", newJSONObject},
	"json_set":            {"jaa*", newJSONEdit((*jsondoc.Node).Set)},
	"json_insert":         {"jaa*", newJSONEdit((*jsondoc.Node).Insert)},
	"json_replace":        {"jaa*", newJSONEdit((*jsondoc.Node).Replace)},
	"json_array_append":   {"jaa*", newJSONEdit((*jsondoc.Node).AppendToArray)},
	"json_array_insert":   {"jaa*", newFallibleJSONEdit((*jsondoc.Node).InsertIntoArray)},
	"json_remove":         {"js*", newJSONRemove},
	"json_merge_preserve": {"jj*", newJSONMerge},
	"json_merge_patch":    {"jj*", newJSONPatch},
	"json_overlaps":       {"jj", newJSONOverlap},
}

// jsonTextType is the type of the text that JSON functions return.
var jsonTextType = newStringType(jsonType.Collation, coercibilityLiteral)

// newDocumentFunction is NULL if the first operand is. compute gets that operand parsed, and the values of the others.
func (c Compiler) newDocumentFunction(
	resultType Type, operands []*Expression, compute func(*jsondoc.Node, []Value) (Value, error),
) *Expression {
	values, reservation := make([]Value, len(operands)-1), c.NewReservation(jsonOperation)
	return newOperation(resultType, operands, func() (Value, error) {
		text, err := operands[0].Evaluate()
		if err != nil || text.IsNull() {
			return Value{}, err
		}
		defer reservation.Release()
		if err := reservation.addJSONTrees(text); err != nil {
			return Value{}, err
		}
		document, err := text.ParseJSON()
		if err == nil {
			err = EvaluateAll(operands[1:], values)
		}
		if err == nil {
			err = reservation.addJSONTrees(values...)
		}
		if err != nil {
			return Value{}, err
		}
		return c.discardIfInterrupted(compute(&document, values))
	})
}

// pathCache holds the latest path of each argument of a function, so that a constant is parsed once.
// It omits long paths, because the plan's memory does not count them.
type pathCache map[int]cachedPath

const maxCachedPathBytes, maxCachedPathSteps = 128, 8

type cachedPath struct {
	text string
	path jsondoc.Path
}

// getPath parses values[index]. ok is false for NULL and for an error.
func (p pathCache) getPath(values []Value, index int, allowsWildcard bool) (_ jsondoc.Path, ok bool, err error) {
	if values[index].IsNull() {
		return nil, false, nil
	}
	entry, found := p[index]
	if text := getText(values[index]); !found || entry.text != text {
		entry.text = strings.Clone(text)
		if entry.path, err = jsondoc.ParsePath(entry.text); err != nil {
			return nil, false, err
		}
		if len(text) <= maxCachedPathBytes && len(entry.path) <= maxCachedPathSteps {
			p[index] = entry
		}
	}
	if !allowsWildcard && entry.path.HasWildcard() {
		return nil, false, sqlerror.New(sqlerror.WildcardInJSONPath,
			"In this situation, the path expression %.60q may not contain *, ** or an array range", entry.text)
	}
	return entry.path, true, nil
}

// listPaths is getPath for each of values, with wildcards.
func (p pathCache) listPaths(values []Value) (paths []jsondoc.Path, ok bool, err error) {
	paths = make([]jsondoc.Path, len(values))
	for index := range values {
		if paths[index], ok, err = p.getPath(values, index, true); !ok {
			return nil, false, err
		}
	}
	return paths, true, nil
}

func newJSONExtract(c Compiler, arguments []*Expression) *Expression {
	cache := pathCache{}
	return c.newDocumentFunction(jsonType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
		paths, _, err := cache.listPaths(values)
		var texts []string
		byteCount := 0
		for _, path := range paths {
			for _, node := range document.Search(path, c.isInterrupted) {
				texts = append(texts, node.Encode())
				if byteCount += len(texts[len(texts)-1]) + len(", "); byteCount > MaxStringBytes {
					return Value{}, errStringTooLong
				}
			}
		}
		switch {
		case len(texts) == 0:
			return Value{}, err
		case len(paths) == 1 && !paths[0].HasWildcard():
			return rowcodec.NewJSON(texts[0]), nil
		}
		return rowcodec.NewJSON("[" + strings.Join(texts, ", ") + "]"), nil
	})
}

// newJSONValue builds JSON_VALUE, which is NULL for an invalid document and unless it finds exactly one value.
func newJSONValue(c Compiler, arguments []*Expression) *Expression {
	const maxLength = 512
	cache, resultType := pathCache{}, newStringType(mustLookupCollation("utf8mb4_0900_bin"), coercibilityLiteral)
	return newStrictFunction(resultType, arguments, c.withJSONTrees(func(values []Value) (Value, error) {
		path, _, err := cache.getPath(values, 1, true)
		document, parseErr := values[0].ParseJSON()
		nodes := document.Search(path, c.isInterrupted)
		if err != nil || parseErr != nil || len(nodes) != 1 || nodes[0].Kind == jsondoc.Null {
			return Value{}, err
		}
		text := nodes[0].Text
		if !nodes[0].IsScalar() {
			text = nodes[0].String()
		}
		if utf8.RuneCountInString(text) > maxLength {
			return Value{}, nil
		}
		return rowcodec.NewString(text), nil
	}))
}

// newJSONProperty builds a function of a document, or of the node that an optional path selects.
func newJSONProperty(resultType Type, compute func(*jsondoc.Node) (Value, error)) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		cache := pathCache{}
		return c.newDocumentFunction(resultType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
			node, err := cache.findOptional(document, values, false)
			if node == nil {
				return Value{}, err
			}
			return compute(node)
		})
	}
}

// findOptional returns the node at the only path in values, document if there is no path, or nil.
func (p pathCache) findOptional(document *jsondoc.Node, values []Value, wrapsNodes bool) (*jsondoc.Node, error) {
	if len(values) == 0 {
		return document, nil
	}
	path, ok, err := p.getPath(values, 0, false)
	if nodes := document.Select(path, wrapsNodes); ok && len(nodes) > 0 {
		return nodes[0], nil
	}
	return nil, err
}

func listJSONKeys(node *jsondoc.Node) (Value, error) {
	if node.Kind != jsondoc.Object {
		return Value{}, nil
	}
	keys := jsondoc.Node{Kind: jsondoc.Array}
	for _, member := range node.Children {
		keys.Children = append(keys.Children, jsondoc.Node{Kind: jsondoc.String, Text: member.Name})
	}
	return newJSONResult(&keys)
}

func getJSONDepth(node *jsondoc.Node) (Value, error) {
	return rowcodec.NewInt(int64(node.GetDepth())), nil
}

func formatJSON(node *jsondoc.Node) (Value, error) {
	if node.MeasureIndentation() > MaxStringBytes {
		return Value{}, errStringTooLong
	}
	return textType.newText(node.FormatIndented())
}

func newJSONLength(c Compiler, arguments []*Expression) *Expression {
	if len(arguments) > 1 {
		arguments = []*Expression{newJSONExtract(c, arguments)}
	}
	return newJSONProperty(integerType, func(node *jsondoc.Node) (Value, error) {
		if node.IsScalar() {
			return rowcodec.NewInt(1), nil
		}
		return rowcodec.NewInt(int64(len(node.Children))), nil
	})(c, arguments)
}

func getJSONTypeName(node *jsondoc.Node) (Value, error) {
	return rowcodec.NewString(node.GetTypeName()), nil
}

func newJSONValid(c Compiler, arguments []*Expression) *Expression {
	if kind := arguments[0].Kind; !kind.IsString() && kind != rowcodec.KindNull {
		arguments[0] = NewConstant(rowcodec.NewInt(0)) // Even NULL of such a type is invalid.
	}
	return newStrictFunction(booleanType, arguments, c.withJSONTrees(func(values []Value) (Value, error) {
		_, err := values[0].ParseJSON()
		if sqlerror.HasCode(err, sqlerror.CapacityExceeded) {
			return Value{}, err
		}
		return rowcodec.NewBoolean(values[0].Kind() == rowcodec.KindString && err == nil), nil
	}))
}

func newJSONQuote(c Compiler, arguments []*Expression) *Expression {
	if kind := arguments[0].Kind; arguments[0].IsJSON || !kind.IsString() && kind != rowcodec.KindNull {
		return c.Fail(sqlerror.New(sqlerror.WrongJSONArgumentType, "Incorrect type for the argument of json_quote"))
	}
	return newUnaryFunction(jsonTextType, c.toJSONValue(arguments[0]), jsonTextType.Cast)
}

// newJSONUnquote returns the content of a JSON string, and other text unchanged.
func newJSONUnquote(c Compiler, arguments []*Expression) *Expression {
	if arguments[0].Kind != rowcodec.KindEnum {
		arguments[0] = c.toJSONDocument(arguments[0])
	}
	return newUnaryFunction(jsonTextType, arguments[0], func(value Value) (Value, error) {
		text := getText(value)
		if len(text) < 2 || text[0] != '"' || text[len(text)-1] != '"' {
			return rowcodec.NewString(text), nil
		}
		node, err := value.ParseJSON()
		return rowcodec.NewString(node.Text), err
	})
}
