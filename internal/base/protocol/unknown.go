package protocol

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrUnknownCommand means that a replicated command has a field or an enum value of a
// newer release. A replica that applied the rest of it would diverge from its peers.
var ErrUnknownCommand = errors.New("the command requires a newer hotsplit release")

// CheckKnown returns ErrUnknownCommand unless this release knows every field of the
// entry and of its control command. It does not decode the writes.
func (m *LogEntry) CheckKnown() error {
	if len(m.unknownFields) == 0 && m.Control == nil {
		return nil
	}
	return checkKnown(m)
}

// CheckKnown returns ErrUnknownCommand unless this release knows every field and enum
// value of the request, at any depth.
func (m *WriteRequest) CheckKnown() error {
	if m.isKnownRowCommand() {
		return nil
	}
	return checkKnown(m)
}

// isKnownRowCommand accepts the frequent requests without reflection, which would cost
// more than applying them. TestUnknownFieldIsFoundAtAnyDepth fails if it omits a message.
func (m *WriteRequest) isKnownRowCommand() bool {
	isKnown := len(m.unknownFields) == 0 && (m.Command == nil || m.GetStep() != nil && m.GetStep().isKnown())
	isKnown = isKnown && (m.Budget == nil || len(m.Budget.unknownFields) == 0) && (m.LeaderWait == nil || len(m.LeaderWait.unknownFields) == 0)
	for _, mutation := range m.Mutations {
		isKnown = isKnown && len(mutation.unknownFields) == 0 && uint(mutation.Kind) < uint(len(MutationKind_name))
		for _, increment := range mutation.Increments {
			isKnown = isKnown && len(increment.unknownFields) == 0
		}
	}
	for _, check := range m.RowChecks {
		isKnown = isKnown && len(check.unknownFields) == 0 && check.Digest.isKnown()
	}
	for _, check := range m.RangeChecks {
		isKnown = isKnown && len(check.unknownFields) == 0 && check.Digest.isKnown() &&
			(check.Selection == nil || len(check.Selection.unknownFields) == 0)
	}
	return isKnown
}

func (m *TransactionStep) isKnown() bool {
	isKnown := len(m.unknownFields) == 0 && uint(m.Action) < uint(len(TransactionStep_Action_name)) &&
		(m.Transaction == nil || len(m.Transaction.unknownFields) == 0)
	for _, span := range m.PreparedSpans {
		isKnown = isKnown && len(span.unknownFields) == 0
	}
	return isKnown
}

func (m *Digest) isKnown() bool { return m == nil || len(m.unknownFields) == 0 }

func checkKnown(message proto.Message) error {
	return protorange.Range(message.ProtoReflect(), func(values protopath.Values) error {
		last := values.Index(-1)
		if last.Step.Kind() == protopath.UnknownAccessStep {
			number, _, _ := protowire.ConsumeTag(last.Value.Bytes())
			return fmt.Errorf("%w: %v has field %d", ErrUnknownCommand, values.Path[:values.Len()-1], number)
		}
		if number, isEnum := last.Value.Interface().(protoreflect.EnumNumber); isEnum {
			field := last.Step.FieldDescriptor()
			if field == nil { // An element of a list.
				field = values.Index(-2).Step.FieldDescriptor()
			}
			if field.Enum().Values().ByNumber(number) == nil {
				return fmt.Errorf("%w: %v has value %d", ErrUnknownCommand, values.Path, number)
			}
		}
		return nil
	})
}
