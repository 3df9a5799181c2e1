package kvclient

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/partitionmap"
)

// maxPendingAttempts limits the unanswered attempts of one request.
const maxPendingAttempts = 8

// slot carries one request at a time. Its id and sequence number identify a
// write for deduplication: a partition keeps only the latest outcome of each
// slot, so the newest free slot is reused first.
type slot struct {
	id       uint32
	sequence uint64
	timer    *time.Timer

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
	c.slotCount++
	s := &slot{id: c.slotCount}
	c.mu.Unlock()
	s.timer = time.NewTimer(time.Hour)
	s.timer.Stop()
	s.discardReplies()
	return s
}

func (c *Client) releaseSlot(s *slot) {
	c.mu.Lock()
	c.freeSlots = append(c.freeSlots, s)
	c.mu.Unlock()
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
