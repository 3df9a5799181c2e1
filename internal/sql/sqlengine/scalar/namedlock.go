package scalar

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/namedlock"
)

var lockFunctions = map[string]builtin{
	"get_lock":          {"af", newLockFunction(acquireLock)},
	"release_lock":      {"a", newLockFunction(releaseLock)},
	"is_used_lock":      {"a", newLockFunction(findLockHolder)},
	"is_free_lock":      {"a", newLockFunction(isLockFree)},
	"release_all_locks": {"", newLockFunction(releaseAllLocks)},
}

// lockCall is one evaluation of a function of lockFunctions.
type lockCall struct {
	locks  *namedlock.Set
	name   string
	values []Value
}

func newLockFunction(compute func(context.Context, lockCall) (Value, error)) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		operands := append(slices.Clip(arguments), newVolatileOperand())
		return newFunction(integerType, operands, func(values []Value) (_ Value, err error) {
			call := lockCall{values: values}
			if call.locks, err = c.Session.GetNamedLocks(); err == nil && len(arguments) > 0 {
				call.name, err = namedlock.NormalizeName(string(values[0].AppendText(nil)))
			}
			if err != nil {
				return Value{}, err
			}
			return compute(c.Context, call)
		})
	}
}

func acquireLock(ctx context.Context, call lockCall) (Value, error) {
	seconds := call.values[1].Float()
	if seconds < 0 || seconds > math.MaxInt32 {
		seconds = math.MaxInt32
	}
	isAcquired, err := call.locks.Acquire(ctx, call.name, time.Duration(seconds*float64(time.Second)))
	return rowcodec.NewBoolean(isAcquired), err
}

// releaseLock returns 0 if another session holds the lock, and NULL if none does.
func releaseLock(ctx context.Context, call lockCall) (Value, error) {
	if call.locks.Release(ctx, call.name) {
		return rowcodec.NewInt(1), nil
	}
	holder, err := findLockHolder(ctx, call)
	if holder.IsNull() {
		return holder, err
	}
	return rowcodec.NewInt(0), nil
}

func findLockHolder(ctx context.Context, call lockCall) (Value, error) {
	connectionID, err := call.locks.FindHolder(ctx, call.name)
	if connectionID == 0 {
		return Value{}, err
	}
	return rowcodec.NewInt(int64(connectionID)), nil
}

func isLockFree(ctx context.Context, call lockCall) (Value, error) {
	holder, err := findLockHolder(ctx, call)
	return rowcodec.NewBoolean(holder.IsNull()), err
}

func releaseAllLocks(ctx context.Context, call lockCall) (Value, error) {
	return rowcodec.NewInt(int64(call.locks.ReleaseAll(ctx))), nil
}
