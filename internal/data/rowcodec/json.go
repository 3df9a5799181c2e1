package rowcodec

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
)

// maxJSONDepth is MySQL's limit on the nesting of a JSON document.
const maxJSONDepth = 100

// convertJSON validates and normalizes a document for Convert, whose rules never
// change. Numbers keep their spelling.
func convertJSON(value Value) (Value, sqlerror.Code) {
	if len(value.text) > MaxRowBytes {
		return Value{}, sqlerror.DataTooLong
	}
	if !value.kind.IsString() || !utf8.ValidString(value.text) || !json.Valid(value.Bytes()) {
		return Value{}, sqlerror.InvalidJSON
	}
	decoder := json.NewDecoder(strings.NewReader(value.text))
	decoder.UseNumber()
	var document any
	if decoder.Decode(&document) != nil {
		return Value{}, sqlerror.InvalidJSON
	}
	var writer jsonWriter
	if writer.writeNode(document, 0); writer.isTooDeep {
		return Value{}, sqlerror.InvalidJSON
	}
	return NewText(writer.text), noError
}

type jsonWriter struct {
	text      []byte
	isTooDeep bool
}

func (w *jsonWriter) writeNode(node any, depth int) {
	if depth > maxJSONDepth {
		w.isTooDeep = true
		return
	}
	switch node := node.(type) {
	case string:
		w.text = jsondoc.AppendQuoted(w.text, node)
	case []any:
		w.text = append(w.text, '[')
		for index, element := range node {
			w.writeSeparator(index)
			w.writeNode(element, depth+1)
		}
		w.text = append(w.text, ']')
	case map[string]any:
		w.text = append(w.text, '{')
		names := slices.SortedFunc(maps.Keys(node), func(left, right string) int {
			return cmp.Or(len(left)-len(right), strings.Compare(left, right))
		})
		for index, name := range names {
			w.writeSeparator(index)
			w.text = jsondoc.AppendQuoted(w.text, name)
			w.text = append(w.text, ": "...)
			w.writeNode(node[name], depth+1)
		}
		w.text = append(w.text, '}')
	default:
		// A decoded number, boolean or null always has an encoding.
		scalar, _ := json.Marshal(node)
		w.text = append(w.text, scalar...)
	}
}

func (w *jsonWriter) writeSeparator(index int) {
	if index > 0 {
		w.text = append(w.text, ", "...)
	}
}
