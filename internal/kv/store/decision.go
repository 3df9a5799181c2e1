package store

import (
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// decision is the response to a COMMIT step whose apply timestamp awaits a quorum. That raises the clock of any
// successor above the timestamp before it can show the commit. See journal/bugs/list_misorders_commit_of_deposed_leader.md.
type decision struct {
	write        *write
	response     *protocol.WriteResponse
	confirmation multiraft.Read
}

// confirmDecision replies with response, without its apply timestamp unless the replica still leads in the term of w.
func (w *write) confirmDecision(response *protocol.WriteResponse) {
	d := &decision{write: w, response: response.CloneVT()}
	d.confirmation.Owner, d.confirmation.Timestamp, d.confirmation.IsUrgent = d, hlc.Timestamp(response.ApplyTimestamp), true
	if !w.replica.group.ConfirmLeadership(&d.confirmation) {
		d.Reject()
	}
}

// Confirm implements multiraft.ReadOwner.
func (d *decision) Confirm(uint64) {
	if d.write.replica.group.IsLeadingIn(d.write.term) {
		d.write.reply(d.response)
	} else {
		d.Reject()
	}
}

// Reject implements multiraft.ReadOwner. The commit stands.
func (d *decision) Reject() {
	d.response.ApplyTimestamp = 0
	d.write.reply(d.response)
}
