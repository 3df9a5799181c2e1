package expression

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

// CompileFilter appends the code of condition.
func CompileFilter(code []byte, schema *rowcodec.Schema, condition *Node, parameters []rowcodec.Value) ([]byte, error) {
	return nil, ErrUnsupported
}

// CompileAssignments appends the code of assignments, and of ON UPDATE CURRENT_TIMESTAMP columns, which get now.
// Assigning to a primary key column is ErrUnsupported.
func CompileAssignments(code []byte, schema *rowcodec.Schema, assignments []Assignment, parameters []rowcodec.Value, now time.Time) ([]byte, error) {
	return nil, ErrUnsupported
}

// Evaluator holds reusable buffers. The zero value is ready; it is not safe for concurrent use.
type Evaluator struct{}

// Match reports whether filter is true for the encoded row. An empty filter matches. Errors are *sqlerror.Error.
func (e *Evaluator) Match(schema *rowcodec.Schema, filter, row []byte) (bool, error) {
	return false, ErrUnsupported
}

// Assign appends the updated encoding of row to buffer. insertedRow is nil except for ON DUPLICATE KEY UPDATE. Errors are *sqlerror.Error.
func (e *Evaluator) Assign(buffer []byte, schema *rowcodec.Schema, assignments, row, insertedRow []byte) (updatedRow []byte, changed bool, err error) {
	return nil, false, ErrUnsupported
}
