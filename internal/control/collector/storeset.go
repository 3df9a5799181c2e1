package collector

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// transferTimeout is how long a call may outlast the store's wait.
const transferTimeout = 3 * time.Second

// diskMarks has the newest mark of each store, with the flags of all its earlier ones.
type diskMarks map[uint64]*protocol.DiskMark

func (m diskMarks) add(marks ...*protocol.DiskMark) {
	for _, mark := range marks {
		merged := cmp.Or(m[mark.StoreId].CloneVT(), &protocol.DiskMark{StoreId: mark.StoreId})
		if mark.BootId != 0 {
			merged.BootId, merged.RecordNumber = mark.BootId, mark.RecordNumber
		}
		merged.IsRolledBack, merged.IsRecovering = merged.IsRolledBack || mark.IsRolledBack, merged.IsRecovering || mark.IsRecovering
		m[mark.StoreId] = merged
	}
}

func (m diskMarks) list() []*protocol.DiskMark {
	return slices.SortedFunc(maps.Values(m), func(left, right *protocol.DiskMark) int { return cmp.Compare(left.StoreId, right.StoreId) })
}

func (m diskMarks) hasRolledBackStore() bool {
	return slices.ContainsFunc(m.list(), (*protocol.DiskMark).GetIsRolledBack)
}

// storeSet is the calls to the stores, which may outlast the read that started them. One goroutine owns it.
//
// Invariant: a store has one call at a time, which has the mark of its previous answer. So a disk
// that lacks any answer is reported as rolled back, even if the controller has not received that answer's mark.
type storeSet struct {
	ctx     context.Context // Of the calls.
	client  *kvclient.Client
	byID    map[uint64]*storeState
	listed  []*storeState
	answers chan storeAnswer
	// sentMarks are those of the next requests, and newMarks those of the answers since takeMarks.
	sentMarks, newMarks diskMarks
}

type storeState struct {
	target transport.Target
	isBusy bool
	// isLate is set from a call that outlasts markTimeout until one that is answered sooner.
	isLate bool
	// byteCount is that of the commits in the answers of the latest pass.
	byteCount int
}

type storeAnswer struct {
	store    *storeState
	pass     *readPass
	response *protocol.StoreChangesResponse // Nil after an error.
	duration time.Duration
}

func newStoreSet(ctx context.Context, client *kvclient.Client) *storeSet {
	return &storeSet{ctx: ctx, client: client, byID: map[uint64]*storeState{}, answers: make(chan storeAnswer), sentMarks: diskMarks{}, newMarks: diskMarks{}}
}

// update takes the controller's list of the stores, and its marks.
func (s *storeSet) update(response *protocol.SyncFeedResponse) {
	s.listed = s.listed[:0]
	for _, store := range response.Stores {
		if s.byID[store.StoreId] == nil {
			s.byID[store.StoreId] = &storeState{}
		}
		s.byID[store.StoreId].target = transport.NewTarget(store)
		s.listed = append(s.listed, s.byID[store.StoreId])
	}
	for _, mark := range response.Status.Record.DiskMarks {
		if s.sentMarks[mark.StoreId].GetBootId() == 0 {
			s.sentMarks.add(mark)
		} else if mark.IsRolledBack {
			s.sentMarks.add(&protocol.DiskMark{StoreId: mark.StoreId, IsRolledBack: true})
		}
	}
}

// startCall sends request to an idle store. Its answer arrives in answers, and must be passed to endCall.
func (s *storeSet) startCall(store *storeState, pass *readPass, request *protocol.StoreChangesRequest) {
	store.isBusy, request.Mark = true, s.sentMarks[store.target.NodeID]
	go func(target transport.Target) {
		ctx, cancel := context.WithTimeout(s.ctx, time.Duration(request.WaitMs)*time.Millisecond+transferTimeout)
		defer cancel()
		startTime, response := time.Now(), &protocol.StoreChangesResponse{}
		if err := s.client.Config.Pool.Call(ctx, target, protocol.MethodReadStoreChanges, request, response); err != nil || response.Mark == nil {
			response = nil
		}
		select {
		case s.answers <- storeAnswer{store, pass, response, time.Since(startTime)}:
		case <-s.ctx.Done():
		}
	}(store.target)
}

func (s *storeSet) endCall(answer storeAnswer) {
	if answer.store.isBusy = false; answer.response != nil {
		answer.store.isLate = answer.store.isLate && answer.duration > markTimeout
		s.sentMarks.add(answer.response.Mark)
		s.newMarks.add(answer.response.Mark)
	}
}

func (s *storeSet) takeMarks() diskMarks {
	marks := s.newMarks
	s.newMarks = diskMarks{}
	return marks
}
