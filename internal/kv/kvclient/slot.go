package kvclient

import (
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// maxPendingAttempts limits the unanswered attempts of one request.
const maxPendingAttempts = 8

// slot carries one request at a time.
type slot struct {
	// id and a sequence number identify a write for deduplication. A partition keeps the
	// latest outcome of each id, and every piece of a split copies them all. So an id
	// serves only keys whose hash starts with its low byte. See journal/deduplication.md.
	//
	// Invariant: no two writes in progress have the same id. Otherwise one would replace
	// the other's outcome, and a retry of that could not learn it.
	id    uint32
	timer *time.Timer

	replies      chan reply          // Has room for every pending attempt.
	onFirstReply func([]byte, error) // Allocated once, since most requests need one attempt.
}

// reply is the answer to one attempt.
type reply struct {
	store   *partitionmap.Store // Nil for the first attempt.
	payload []byte
	err     error
}

func (c *Client) acquireSlot() *slot {
	c.mu.Lock()
	if last := len(c.freeSlots) - 1; last >= 0 {
		s := c.freeSlots[last]
		c.freeSlots = c.freeSlots[:last]
		c.mu.Unlock()
		return s
	}
	c.mu.Unlock()
	s := &slot{timer: time.NewTimer(time.Hour)}
	s.timer.Stop()
	s.discardReplies()
	return s
}

func (c *Client) releaseSlot(s *slot) {
	c.mu.Lock()
	c.freeSlots = append(c.freeSlots, s)
	c.mu.Unlock()
}

// slotIDPool holds the slot ids that have one low byte. The newest free one is reused first.
type slotIDPool struct {
	mu      sync.Mutex
	freeIDs []uint32 // Guarded by mu.
	idCount uint32   // Guarded by mu.
}

// acquireWriteSlot returns a slot with an id for a write to key.
func (c *Client) acquireWriteSlot(key []byte) *slot {
	var hashByte byte
	if len(key) > hashvector.GroupPrefixLength {
		hashByte = key[hashvector.GroupPrefixLength]
	}
	s, pool := c.acquireSlot(), &c.slotIDPools[hashByte]
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if last := len(pool.freeIDs) - 1; last >= 0 {
		s.id, pool.freeIDs = pool.freeIDs[last], pool.freeIDs[:last]
	} else {
		s.id = pool.idCount<<8 | uint32(hashByte)
		pool.idCount++
	}
	return s
}

func (c *Client) releaseWriteSlot(s *slot) {
	pool := &c.slotIDPools[byte(s.id)]
	pool.mu.Lock()
	pool.freeIDs = append(pool.freeIDs, s.id)
	pool.mu.Unlock()
	c.releaseSlot(s)
}

// discardReplies makes sure that the next request sees no reply to an earlier one.
func (s *slot) discardReplies() {
	s.replies = make(chan reply, maxPendingAttempts)
	s.onFirstReply = s.newCallback(nil)
}

func (s *slot) newCallback(store *partitionmap.Store) func([]byte, error) {
	replies := s.replies
	return func(payload []byte, err error) { replies <- reply{store: store, payload: payload, err: err} }
}
