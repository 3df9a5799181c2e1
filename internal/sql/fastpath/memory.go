package fastpath

import "strings"

// Estimates of the memory of a statement, from the plan to the requests for the stores.
const (
	// A shorter statement is not charged.
	minChargedBytes = 4 << 10
	bytesPerValue   = 384
	// bufferCopyCount copies of the encoded rows exist at once.
	bufferCopyCount = 3
)

// reserveMemory adds byteCount to the statement's charge, which release ends.
func (e *execution) reserveMemory(byteCount int) error {
	return e.memory.Set(&e.charge, int(e.charge)+byteCount)
}

// reserveValues precedes the planning of text. If it reports false, the statement is left to the
// engine, which accounts for each step and may need less.
func (e *execution) reserveValues(text string) bool {
	if len(text) <= minChargedBytes {
		return true
	}
	valueCount := strings.Count(text, ",")
	return valueCount <= maxValueCount && e.reserveMemory(valueCount*bytesPerValue) == nil
}
