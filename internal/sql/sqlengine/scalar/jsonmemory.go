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
	return r.addBytes(estimateTreeBytes(values...))
}

func estimateTreeBytes(values ...Value) int {
	byteCount := 0
	for _, value := range values {
		text := value.Text()
		nodeCount := 1 + jsondoc.CountSeparators(text)
		if strings.HasPrefix(text, "$") {
			nodeCount += strings.Count(text, ".")
		}
		byteCount += nodeCount*bytesPerJSONNode + jsonTextCopies*len(text)
	}
	return byteCount
}

// ReserveKeyTrees precedes the use of value as a sort or hash key of keyType. A comparison cannot fail, so the
// statement keeps the memory for two trees of its largest JSON key.
func (e *Environment) ReserveKeyTrees(keyType *Type, value Value) error {
	if !keyType.IsJSON {
		return nil
	}
	growth := 2*estimateTreeBytes(value) - e.keyTreeBytes
	if growth <= 0 {
		return nil
	}
	reservation := e.NewReservation(jsonOperation)
	if err := reservation.addBytes(growth); err != nil {
		reservation.Release()
		return err
	}
	e.keyTreeBytes += growth
	return nil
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
