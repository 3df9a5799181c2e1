package rowcodec

import (
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// A router annotates some values in the fields that their kind leaves unused.
// ConvertInput drops the annotations, so they are never stored.

// repeatedHourMark is the text of a datetime in the second pass through an hour that the clock repeats.
const repeatedHourMark = "r"

// firstPassMark is the text of a datetime that is known to be in the first pass through such an hour.
const firstPassMark = "f"

// NewJSON returns a KindString value that has the SQL type JSON. text must be from jsondoc.Node.Encode.
func NewJSON(text string) Value { return Value{kind: KindString, number: 1, text: text} }

// IsJSON reports whether v is from NewJSON.
func (v Value) IsJSON() bool { return v.kind == KindString && v.number != 0 }

// NewFixedDouble returns a double that is displayed with scale fractional digits,
// or with as many as it needs if scale is 0.
func NewFixedDouble(number float64, scale int) Value {
	return Value{kind: KindDouble, scale: uint8(scale), number: math.Float64bits(number)}
}

// NewLocalDateTime returns what a clock in location shows at instant. ToInstant
// restores instant even if the clock shows the same time twice.
func NewLocalDateTime(instant time.Time, location *time.Location, scale int) Value {
	local := NewDateTime(temporal.ToWallClock(instant, location), scale)
	if first, _ := local.ToInstant(location); first.UnixMicro() != instant.UnixMicro() {
		local.text = repeatedHourMark
	}
	return local
}

// NewUnambiguousDateTime is NewLocalDateTime for a result that IsAmbiguous tells from a plain local time.
func NewUnambiguousDateTime(instant time.Time, location *time.Location, scale int) Value {
	local := NewLocalDateTime(instant, location, scale)
	if local.IsAmbiguous(location) {
		local.text = firstPassMark
	}
	return local
}

// IsAmbiguous reports whether a clock in location shows the datetime v twice, and v names neither pass.
func (v Value) IsAmbiguous(location *time.Location) bool {
	first, exists := temporal.ToInstant(v.Time(), location, false)
	second, _ := temporal.ToInstant(v.Time(), location, true)
	return v.text == "" && exists && !first.Equal(second)
}

// ToInstant returns the moment at which a clock in location shows the datetime v.
// If the clock skips v, exists is false and the result is the moment of the skip.
func (v Value) ToInstant(location *time.Location) (instant time.Time, exists bool) {
	return temporal.ToInstant(v.Time(), location, v.text == repeatedHourMark)
}
