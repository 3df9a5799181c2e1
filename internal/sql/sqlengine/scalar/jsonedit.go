package scalar

import (
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func newJSONArray(c Compiler, arguments []*Expression) *Expression {
	return newFunction(jsonType, arguments, c.withJSONTrees(func(values []Value) (Value, error) {
		elements := make([]jsondoc.Node, len(values))
		for index, value := range values {
			elements[index] = getJSONNode(value)
		}
		return newJSONResult(&jsondoc.Node{Kind: jsondoc.Array, Children: elements})
	}))
}

// convertJSONPairs converts, in place, pairs of a name or path and a value.
func (c Compiler) convertJSONPairs(pairs []*Expression) {
	if len(pairs)%2 != 0 {
		c.failArgumentCount("JSON function")
	}
	for index, operand := range pairs {
		pairs[index] = c.convertArgument(operand, "sv"[index%2])
	}
}

// convertJSONMembers converts, in place, pairs of a name and a value.
func (c Compiler) convertJSONMembers(pairs []*Expression) {
	for index := 0; index < len(pairs); index += 2 {
		if name := pairs[index]; name.Kind == rowcodec.KindDouble && !name.isColumn() {
			c.Fail(syntax.NewUnsupportedError("a double as the name of a JSON member; CAST it to a string"))
		}
	}
	c.convertJSONPairs(pairs)
}

func checkMemberName(name Value) error {
	switch {
	case name.IsNull():
		return sqlerror.New(sqlerror.NullJSONKey, "JSON documents may not contain NULL member names")
	case name.Kind() == rowcodec.KindBytes || !jsonType.Collation.CanRepresent(name.Text()):
		return errBinaryJSON
	}
	return nil
}

func newJSONObject(c Compiler, arguments []*Expression) *Expression {
	c.convertJSONMembers(arguments)
	return newFunction(jsonType, arguments, c.withJSONTrees(func(values []Value) (Value, error) {
		members := make([]jsondoc.Node, len(values)/2)
		for index := range members {
			if err := checkMemberName(values[2*index]); err != nil {
				return Value{}, err
			}
			members[index] = getJSONNode(values[2*index+1])
			members[index].Name = values[2*index].Text()
		}
		object := jsondoc.NewObject(members)
		return newJSONResult(&object)
	}))
}

func newJSONEdit(edit func(*jsondoc.Node, jsondoc.Path, jsondoc.Node)) callBuilder {
	return newFallibleJSONEdit(func(document *jsondoc.Node, path jsondoc.Path, value jsondoc.Node) error {
		edit(document, path, value)
		return nil
	})
}

// newFallibleJSONEdit builds a function of a document and pairs of a path and a value.
func newFallibleJSONEdit(edit func(*jsondoc.Node, jsondoc.Path, jsondoc.Node) error) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		for index := 1; index+1 < len(arguments); index += 2 {
			// MySQL does not parse the value for a NULL path.
			if path, value := arguments[index], arguments[index+1]; value.textAsJSON == textAsDocument && path.IsConstant() {
				document := c.toJSONValue(value)
				arguments[index+1] = newOperation(jsonType, []*Expression{path, document}, func() (Value, error) {
					if text, err := path.Evaluate(); err != nil || text.IsNull() {
						return Value{}, err
					}
					return document.Evaluate()
				})
			}
		}
		c.convertJSONPairs(arguments[1:])
		cache := pathCache{}
		return c.newDocumentFunction(jsonType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
			for index := 0; index < len(values); index += 2 {
				path, ok, err := cache.getPath(values, index, false)
				if ok {
					err = edit(document, path, getJSONNode(values[index+1]))
				}
				if !ok || err != nil {
					return Value{}, err
				}
			}
			return newJSONResult(document)
		})
	}
}

func newJSONRemove(c Compiler, arguments []*Expression) *Expression {
	cache := pathCache{}
	return c.newDocumentFunction(jsonType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
		for index := range values {
			path, ok, err := cache.getPath(values, index, false)
			if ok {
				err = document.Remove(path)
			}
			if !ok || err != nil {
				return Value{}, err
			}
		}
		return newJSONResult(document)
	})
}

func newJSONMerge(c Compiler, arguments []*Expression) *Expression {
	return c.newDocumentFunction(jsonType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
		for _, value := range values {
			if value.IsNull() {
				return Value{}, nil
			}
			other, err := value.ParseJSON()
			if err != nil {
				return Value{}, err
			}
			document.Merge(other)
		}
		return newJSONResult(document)
	})
}
