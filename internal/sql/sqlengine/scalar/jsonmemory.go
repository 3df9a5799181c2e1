package scalar

import (
	"strings"
	"unsafe"

	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
)

// Parsing, changing and encoding a document takes this much for each of its nodes and bytes.
// A growing slice of nodes exists twice while it is copied.
const (
	bytesPerJSONNode = 2 * int(unsafe.Sizeof(jsondoc.Node{}))
	jsonTextCopies   = 2
)

// addJSONTrees precedes the parsing of values as documents or paths.
func (r *Reservation) addJSONTrees(values ...Value) error {
	byteCount := 0
	for _, value := range values {
		text := value.Text()
		nodeCount := 1 + jsondoc.CountSeparators(text)
		if strings.HasPrefix(text, "$") {
			nodeCount += strings.Count(text, ".")
		}
		byteCount += nodeCount*bytesPerJSONNode + jsonTextCopies*len(text)
	}
	return r.addBytes(byteCount)
}

// withJSONTrees returns compute, which may parse each of its values.
func (e *Environment) withJSONTrees(compute func([]Value) (Value, error)) func([]Value) (Value, error) {
	reservation := e.NewReservation(jsonOperation)
	return func(values []Value) (Value, error) {
		defer reservation.Release()
		if err := reservation.addJSONTrees(values...); err != nil {
			return Value{}, err
		}
		return e.discardIfInterrupted(compute(values))
	}
}

const jsonOperation = "the size of JSON documents"
