package scalar

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unsafe"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// entryOverheadBytes estimates the bookkeeping of one map or slice entry.
const entryOverheadBytes = 48

// MemoryBudget bounds the rows that a session's statements hold in sorts, joins, groups and
// pending writes.
type MemoryBudget struct {
	// StatementBytes limits one statement.
	StatementBytes int
	// OperatorBytes is @@hotsplit_operator_memory. Unless it is zero, an operator that holds more spills to disk.
	OperatorBytes int
	// SpillQuota limits the temporary files of all sessions.
	SpillQuota *spill.Quota
	*memorybudget.Account
}

// Reservation is the memory of one operator.
type Reservation struct {
	environment *Environment
	operation   string
	byteCount   int
	// releaseCount is that of environment when byteCount was set.
	releaseCount int
}

// NewReservation returns an empty reservation. operation appears in errors.
func (e *Environment) NewReservation(operation string) *Reservation {
	return &Reservation{environment: e, operation: operation}
}

// ReleaseMemory ends all reservations of the statement, and deletes its temporary files.
func (e *Environment) ReleaseMemory() {
	for file := range e.spillFiles {
		e.closeSpillFile(file)
	}
	_ = e.Memory.Add(-e.reservedBytes)
	e.reservedBytes, e.keyTreeBytes = 0, 0
	e.releaseCount++
}

func (r *Reservation) addBytes(byteCount int) error {
	environment, budget := r.environment, r.environment.Memory
	r.byteCount, r.releaseCount = r.GetByteCount()+byteCount, environment.releaseCount
	environment.reservedBytes += byteCount
	if err := budget.Add(byteCount); environment.reservedBytes <= budget.StatementBytes {
		return err
	}
	return sqlerror.New(sqlerror.CapacityExceeded,
		"%s exceeds the limit of %d MiB of router memory for one statement; "+
			"not applied, select fewer rows or add a LIMIT", r.operation, budget.StatementBytes>>20)
}

// AddEntry reserves one map entry with a key of keyBytes.
func (r *Reservation) AddEntry(keyBytes int) error { return r.addBytes(entryOverheadBytes + keyBytes) }

// AddText reserves the text of a computed value that is kept. It also checks for an interrupt.
func (r *Reservation) AddText(value Value) error {
	return cmp.Or(r.addBytes(len(value.Text())), r.environment.CheckContext())
}

// RetainRow reserves and returns a copy of row that aliases no scan buffer. With an
// error, which must end the use of the rows, its values are NULL.
func (r *Reservation) RetainRow(row []Value, extraBytes int) ([]Value, error) {
	retained := make([]Value, len(row))
	if err := r.addBytes(getRowBytes(row) + extraBytes); err != nil {
		return retained, err
	}
	for index, value := range row {
		retained[index] = CloneValue(value)
	}
	return retained, nil
}

// ReleaseRow undoes RetainRow.
func (r *Reservation) ReleaseRow(row []Value) { _ = r.addBytes(-getRowBytes(row)) }

// Release returns all memory of the reservation, which stays usable.
func (r *Reservation) Release() { _ = r.addBytes(-r.GetByteCount()) }

// GetByteCount returns the reserved size.
func (r *Reservation) GetByteCount() int {
	if r.releaseCount != r.environment.releaseCount {
		return 0
	}
	return r.byteCount
}

func getRowBytes(row []Value) int {
	byteCount := entryOverheadBytes + len(row)*int(unsafe.Sizeof(Value{}))
	for _, value := range row {
		byteCount += len(value.Text())
	}
	return byteCount
}

// CloneValue returns value without aliases of the buffer that it was decoded from.
func CloneValue(value Value) Value {
	switch value.Kind() {
	case rowcodec.KindString:
		if value.IsJSON() {
			return rowcodec.NewJSON(strings.Clone(value.Text()))
		}
		return rowcodec.NewString(strings.Clone(value.Text()))
	case rowcodec.KindBytes:
		return rowcodec.NewBytes(bytes.Clone(value.Bytes()))
	case rowcodec.KindDecimal:
		if _, isSmall := value.GetSmallCoefficient(); !isSmall {
			return rowcodec.NewBigDecimal(value.GetCoefficient(), value.Scale())
		}
	}
	return value
}

// minReservedResultBytes is the size of a computed string that compiledNodeBytes does not cover.
const minReservedResultBytes = 1 << 10

// reserveResult charges the largest string that an operation has computed. The caller's
// argument buffer, or the cache of a constant, holds that until the statement ends.
// An operation on strings can be slow, so it also checks for an interrupt.
func (e *Environment) reserveResult(operation *Expression) *Expression {
	isString := func(candidate *Expression) bool { return candidate.Kind.IsString() }
	if len(operation.Operands) == 0 || !isString(operation) && !slices.ContainsFunc(operation.Operands, isString) {
		return operation
	}
	evaluate, reservation := operation.Evaluate, e.NewReservation("the size of computed strings")
	operation.Evaluate = func() (Value, error) {
		if err := e.CheckContext(); err != nil {
			return Value{}, err
		}
		value, err := evaluate()
		if growth := len(value.Text()) - reservation.GetByteCount(); growth > minReservedResultBytes && err == nil {
			err = reservation.addBytes(growth)
		}
		return value, err
	}
	return operation
}

// buildText reserves byteCount while build allocates a string of that size, so that concurrent
// statements cannot each exceed the budget by one string.
func (e *Environment) buildText(resultType Type, byteCount int, build func() string) (Value, error) {
	if byteCount > minReservedResultBytes {
		reservation := e.NewReservation("the size of computed strings")
		defer reservation.Release()
		if err := reservation.addBytes(byteCount); err != nil {
			return Value{}, err
		}
	}
	return resultType.newText(build())
}
