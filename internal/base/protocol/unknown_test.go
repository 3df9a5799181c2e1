package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// visitUnknowns puts one unknown field or enum value at a time into each message that
// message can contain, and calls verify with its name.
func visitUnknowns(message protoreflect.Message, verify func(name protoreflect.FullName, isKnown bool)) {
	verify(message.Descriptor().FullName(), true)
	message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
	verify(message.Descriptor().FullName(), false)
	message.SetUnknown(nil)
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		switch {
		case field.Message() != nil && field.IsList():
			visitUnknowns(message.Mutable(field).List().AppendMutable().Message(), verify)
		case field.Message() != nil:
			visitUnknowns(message.Mutable(field).Message(), verify)
		case field.Enum() != nil && !field.IsList():
			for number := protoreflect.EnumNumber(-1); number < 100; number++ {
				message.Set(field, protoreflect.ValueOfEnum(number))
				verify(field.FullName(), field.Enum().Values().ByNumber(number) != nil)
			}
		}
		message.Clear(field)
	}
}

func TestUnknownFieldIsFoundAtAnyDepth(t *testing.T) {
	for _, command := range []interface {
		protoreflect.ProtoMessage
		CheckKnown() error
	}{&WriteRequest{}, &LogEntry{}} {
		visitUnknowns(command.ProtoReflect(), func(name protoreflect.FullName, isKnown bool) {
			if isKnown {
				require.NoError(t, command.CheckKnown(), name)
			} else {
				require.ErrorIs(t, command.CheckKnown(), ErrUnknownCommand, name)
			}
		})
	}
}

func TestCheckOfRowCommandDoesNotAllocate(t *testing.T) {
	request := &WriteRequest{
		Mutations: []*Mutation{{Kind: MutationKind_MUTATION_INSERT}}, RowChecks: []*RowCheck{{Digest: &Digest{}}},
		Command: &WriteRequest_Step{Step: &TransactionStep{Action: TransactionStep_PREPARE}},
	}
	require.Zero(t, testing.AllocsPerRun(10, func() { _ = request.CheckKnown() }))
}
