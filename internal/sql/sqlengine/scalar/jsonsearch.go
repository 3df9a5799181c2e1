package scalar

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func newJSONContains(c Compiler, arguments []*Expression) *Expression {
	cache := pathCache{}
	return c.newDocumentFunction(booleanType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
		if values[0].IsNull() {
			return Value{}, nil
		}
		candidate, err := values[0].ParseJSON()
		if err == nil {
			document, err = cache.findOptional(document, values[1:], true)
		}
		if err != nil || document == nil {
			return Value{}, err
		}
		isContained := document.Contains(&candidate, func() bool {
			if err == nil {
				err = c.CheckInterrupt()
			}
			return err != nil
		})
		return rowcodec.NewBoolean(isContained), err
	})
}

// parseQuantifier parses 'one' or 'all'. ok is false for NULL and for an error.
func parseQuantifier(value Value) (isAll, ok bool, err error) {
	isAll = strings.EqualFold(value.Text(), "all")
	if ok = isAll || strings.EqualFold(value.Text(), "one"); !ok && !value.IsNull() {
		err = sqlerror.New(sqlerror.WrongJSONQuantifier, "Expected 'one' or 'all' instead of '%.60s'", value)
	}
	return isAll, ok, err
}

func newJSONContainsPath(c Compiler, arguments []*Expression) *Expression {
	cache := pathCache{}
	return c.newDocumentFunction(booleanType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
		isAll, ok, err := parseQuantifier(values[0])
		for index := 1; ok && index < len(values); index++ {
			var path jsondoc.Path
			if path, ok, err = cache.getPath(values, index, true); ok && len(document.Search(path, c.isInterrupted)) > 0 != isAll {
				return rowcodec.NewBoolean(!isAll), nil
			}
		}
		if !ok {
			return Value{}, err
		}
		return rowcodec.NewBoolean(isAll), nil
	})
}

// newJSONSearch builds JSON_SEARCH(document, quantifier, pattern[, escape[, path...]]).
func newJSONSearch(c Compiler, arguments []*Expression) *Expression {
	defaults := []*Expression{NewNull(), NewConstant(rowcodec.NewString("$"))}
	arguments = slices.Concat(arguments, defaults[min(len(arguments)-3, len(defaults)):])
	// The strings of a document have the collation of JSON and the coercibility of a literal, even in a text column.
	content := &Expression{Type: newStringType(jsonType.Collation, coercibilityLiteral)}
	cache, matcher := pathCache{}, characterMatcher{c.Environment, c.getResultType(content, arguments[2]).Collation}
	return c.newDocumentFunction(jsonType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
		isAll, ok, err := parseQuantifier(values[0])
		if !ok || values[1].IsNull() {
			return Value{}, err
		}
		escape, err := parseEscape(values[2])
		if err != nil {
			return Value{}, err
		}
		paths, _, err := cache.listPaths(values[3:])
		var locations []jsondoc.Node
		byteCount := 0
		document.VisitStrings(paths, c.isInterrupted, func(location []byte, content string) {
			isMatch := false
			if err == nil && (isAll || locations == nil) {
				isMatch, err = matcher.matchLike(content, values[1].Text(), escape)
			}
			if !isMatch {
				return
			}
			if byteCount += len(location); byteCount > MaxStringBytes {
				err = errStringTooLong
			} else {
				locations = append(locations, jsondoc.Node{Kind: jsondoc.String, Text: string(location)})
			}
		})
		switch {
		case err != nil || len(locations) == 0:
			return Value{}, err
		case len(locations) == 1 || !isAll:
			return newJSONResult(&locations[0])
		}
		return newJSONResult(&jsondoc.Node{Kind: jsondoc.Array, Children: locations})
	})
}
