package statemachine

import (
	"errors"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// refusal is an error that becomes the response to a request. Any error that
// is neither a refusal nor a *sqlerror.Error is a storage error.
type refusal struct {
	failure *protocol.Failure
	detail  *protocol.FailureDetail
	cost    *protocol.WriteCost // Set if detail.ExceedsBudget is.
}

func (r *refusal) Error() string { return r.failure.Message }

// isSQLError reports whether the evaluation of a row caused r.
func (r *refusal) isSQLError() bool {
	return r != nil && r.failure.Code == protocol.FailureCode_SQL_ERROR && !r.detail.GetExceedsBudget()
}

func newRefusal(code protocol.FailureCode, format string, arguments ...any) *refusal {
	return &refusal{failure: protocol.NewFailure(code, format, arguments...), detail: &protocol.FailureDetail{}}
}

func newInvalidRequest(format string, arguments ...any) *refusal {
	return newRefusal(protocol.FailureCode_INVALID_REQUEST, format, arguments...)
}

func newSpansPartitions(partition *protocol.Descriptor, key []byte) *refusal {
	return newRefusal(protocol.FailureCode_SPANS_PARTITIONS, "key %x is outside partition %d at generation %d; not applied",
		key, partition.PartitionId, partition.Generation)
}

// toRefusal returns the refusal for err, or nil if err is nil or a storage error.
func toRefusal(err error) *refusal {
	if err == nil {
		return nil
	}
	if refused, ok := errors.AsType[*refusal](err); ok {
		return refused
	}
	sqlError, ok := errors.AsType[*sqlerror.Error](err)
	if !ok {
		return nil
	}
	refused := newRefusal(protocol.FailureCode_SQL_ERROR, "%s", sqlError.Message)
	refused.detail.SqlCode = uint32(sqlError.Code)
	return refused
}
