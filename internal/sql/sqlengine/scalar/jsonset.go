package scalar

import (
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// newJSONPatch builds JSON_MERGE_PATCH. NULL is an unknown document, which only a patch that is no object replaces.
func newJSONPatch(c Compiler, arguments []*Expression) *Expression {
	return newFunction(jsonType, arguments, c.withJSONTrees(func(values []Value) (Value, error) {
		var document *jsondoc.Node
		for index, value := range values {
			if value.IsNull() {
				document = nil
				continue
			}
			switch patch, err := value.ParseJSON(); {
			case err != nil:
				return Value{}, err
			case index == 0 || patch.Kind != jsondoc.Object:
				document = &patch
			case document != nil:
				document.ApplyPatch(patch)
			}
		}
		if document == nil {
			return Value{}, nil
		}
		return newJSONResult(document)
	}))
}

func newJSONOverlap(c Compiler, arguments []*Expression) *Expression {
	return c.newDocumentFunction(booleanType, arguments, func(document *jsondoc.Node, values []Value) (Value, error) {
		if values[0].IsNull() {
			return Value{}, nil
		}
		other, err := values[0].ParseJSON()
		return rowcodec.NewBoolean(document.Overlaps(&other)), err
	})
}
