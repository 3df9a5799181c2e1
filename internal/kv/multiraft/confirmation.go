package multiraft

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// confirmation counts the statements that confirm one Read. It is a pure state machine;
// readConfirmer chooses whom to ask and sends the requests.
type confirmation struct {
	members  []*member
	asked    memberSet
	answered memberSet
	agreed   memberSet
	outcome  confirmationOutcome
}

// memberSet is a bit set over confirmation.members.
type memberSet uint32

func (s memberSet) contains(index int) bool { return s&(1<<index) != 0 }

type confirmationOutcome uint8

const (
	outcomePending confirmationOutcome = iota
	outcomeConfirmed
	outcomeRejected
)

// hasQuorum reports whether the local replica and the members in set are a data quorum.
func (c *confirmation) hasQuorum(set memberSet) bool {
	index := -1
	return hasDataQuorum(c.members, func(m *member) bool {
		index++
		return m.peer == nil || set.contains(index)
	})
}

func (c *confirmation) isDone() bool { return c.outcome != outcomePending }

func (c *confirmation) hasAskedQuorum() bool { return c.hasQuorum(c.asked) }

func (c *confirmation) canAsk(index int) bool {
	m := c.members[index]
	return !c.isDone() && m.peer != nil && m.HasRows() && m.Role != protocol.ReplicaRole_ROLE_LEARNER && !(c.asked | c.answered).contains(index)
}

func (c *confirmation) recordRequest(index int) { c.asked |= 1 << index }

// recordAgreement counts a member's agreement to a request that was not recorded, and reports whether it has set the outcome.
func (c *confirmation) recordAgreement(index int) (hasEnded bool) {
	if c.isDone() {
		return false
	}
	if c.agreed |= 1 << index; c.hasQuorum(c.agreed) {
		c.outcome = outcomeConfirmed
	}
	return c.isDone()
}

// recordAnswer counts a member's first answer to a request, and reports whether it has set the
// outcome. After a refusal that has not, the caller must ask every member for which canAsk holds.
func (c *confirmation) recordAnswer(index int, hasAgreed bool) (hasEnded bool) {
	if c.isDone() || !c.asked.contains(index) || c.answered.contains(index) {
		return false
	}
	if c.answered |= 1 << index; hasAgreed {
		c.agreed |= 1 << index
	}
	if c.hasQuorum(c.agreed) {
		c.outcome = outcomeConfirmed
	} else if !c.hasQuorum(c.agreed | ^c.answered) {
		c.outcome = outcomeRejected
	}
	return c.isDone()
}
