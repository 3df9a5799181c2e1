// Package statemachine evaluates the requests of one partition.
package statemachine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

var errPending = errors.New("not implemented yet")

type State struct{}
type Applier struct{}
type ReadPlan struct{}

func GetMetadataSpan(partitionID uint64) (start, end []byte) { return nil, nil }
func Load(reader pebble.Reader, partition *protocol.Descriptor) (*State, error) {
	return nil, errPending
}
func NewApplier(db *pebble.DB) *Applier { return nil }
func (a *Applier) Batch() *pebble.Batch { return nil }
func (a *Applier) Commit() error        { return errPending }
func (a *Applier) Apply(state *State, partition *protocol.Descriptor, timestamp int64, request *protocol.WriteRequest) (response *protocol.WriteResponse, sizeDelta int64, err error) {
	return nil, 0, errPending
}
func (a *Applier) Split(state *State, pieces []*protocol.Descriptor) ([]*State, error) {
	return nil, errPending
}
func (a *Applier) Merge(left, right *State, merged *protocol.Descriptor) (*State, error) {
	return nil, errPending
}
func (s *State) PlanRead(partition *protocol.Descriptor, request *protocol.ReadRequest) (ReadPlan, *protocol.ReadResponse) {
	return ReadPlan{}, nil
}
func (p ReadPlan) Execute(iterator *pebble.Iterator) (*protocol.ReadResponse, error) {
	return nil, errPending
}
func IsPointRead(request *protocol.ReadRequest) bool { return false }
func IsCleanup(request *protocol.WriteRequest) bool  { return false }
