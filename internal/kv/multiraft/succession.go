package multiraft

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxHeldProbeCount drops the further probes, which their sender repeats.
const maxHeldProbeCount = 4096

// succession follows which process of a peer is at its address; see processTable. It is guarded by Node.mu.
type succession struct {
	// isVerified is set once the process of peer.bootID has answered challenge, which changes with peer.bootID.
	isVerified bool
	challenge  uint64
	// answeredChallenge is the peer's last challenge.
	answeredChallenge uint64
	heldProbes        []*protocol.RaftNotice // Of peer.bootID.
}

// admitProcess reports whether batch may be read, and handles its address challenge and response. It must precede the update of p.bootID.
func (n *Node) admitProcess(p *peer, batch *protocol.RaftBatch) bool {
	for _, process := range batch.KnownProcesses {
		n.recordProcessNumber(process.StoreId, process.Number)
	}
	if n.processes.getNumber(n.config.Identity.StoreId) != n.processes.ownNumber {
		n.exitSuperseded()
		return false
	}
	if n.processes.isSuperseded(p.storeID, batch.ProcessNumber) {
		n.sendProcessNumber(p, p.storeID)
		return false
	}
	s := &p.succession
	if p.bootID != batch.FromBootId || s.challenge == 0 {
		n.challengeCount++
		s.isVerified, s.challenge, s.heldProbes = false, n.bootID+n.challengeCount, nil
	} else if batch.AddressResponse == s.challenge {
		s.isVerified = true
	}
	// A report answers a probe, which only a process that has been at the address receives.
	if s.isVerified || slices.ContainsFunc(batch.Notices, isReport) {
		n.recordProcessNumber(p.storeID, batch.ProcessNumber)
	}
	if batch.AddressChallenge != 0 {
		if p.output.AddressResponse = batch.AddressChallenge; s.answeredChallenge != batch.AddressChallenge {
			s.answeredChallenge = batch.AddressChallenge
			n.markPeerDirty(p)
		}
	}
	return true
}

func isReport(notice *protocol.RaftNotice) bool {
	return notice.Kind == protocol.NoticeKind_NOTICE_REPORT
}

// receiveNotices holds the probes of a process until its number is recorded.
func (n *Node) receiveNotices(p *peer, batch *protocol.RaftBatch) {
	s := &p.succession
	mustHold := batch.ProcessNumber > n.processes.getNumber(p.storeID)
	if !mustHold {
		for _, probe := range s.heldProbes {
			n.receiveNotice(p, probe)
		}
		s.heldProbes = nil
	}
	for _, notice := range batch.Notices {
		if !mustHold || notice.Kind != protocol.NoticeKind_NOTICE_PROBE {
			n.receiveNotice(p, notice.CloneVT())
		} else if len(s.heldProbes) < maxHeldProbeCount {
			s.heldProbes = append(s.heldProbes, notice.CloneVT())
		}
	}
}
