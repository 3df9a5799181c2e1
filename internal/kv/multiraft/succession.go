package multiraft

import (
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxHeldProbeCount drops the further probes, which their sender repeats.
const maxHeldProbeCount = 4096

// The clock rates of two machines may differ by one part in clockRateDivisor. A larger difference can only cause a needless exit.
const clockRateDivisor = 100

// ErrSuperseded stops a process whose address has meanwhile belonged to a copy of its disk.
var ErrSuperseded = errors.New("another process has run at this address with a copy of this data directory; " +
	"stop that one and start this one again, which then catches up")

// succession follows which process of a peer is at its address. It is guarded by Node.mu.
//
// A process that was paused or cut off while a copy ran in its place does not know of the copy's votes and
// acknowledgements, and does not recover, since it has not restarted.
//
// Invariant: a store reports to a new process of a peer only once that has proved to be at the address, and
// ignores the earlier ones from then on. The new one needs reports that intersect every quorum, so an earlier one
// completes none. The restart marker keeps that knowledge. A store that has never verified the earlier one uses its uptime.
// See journal/bugs/displaced_store_returns_without_recovery.md.
type succession struct {
	// isVerified is set once the process of peer.bootID has answered challenge, which changes with peer.bootID.
	isVerified bool
	challenge  uint64
	// verifiedTime is a challengeTime after which the process of verifiedBootID was at the address. It is zero after a restart.
	challengeTime, verifiedTime time.Time
	// answeredChallenge is the peer's last challenge.
	answeredChallenge uint64
	verifiedBootID    uint64 // The last process that was verified.
	supersededBootIDs []uint64
	heldProbes        []*protocol.RaftNotice // Of peer.bootID.
}

func (s *succession) setBootIDs(bootIDs []uint64) {
	if last := len(bootIDs) - 1; last >= 0 {
		s.supersededBootIDs, s.verifiedBootID = bootIDs[:last], bootIDs[last]
	}
}

// predatesVerifiedProcess reports whether the sender of batch was running when another process answered at its address.
// A successor starts later, and a delay of batch only lowers the uptime that it reports.
func (s *succession) predatesVerifiedProcess(batch *protocol.RaftBatch) bool {
	if batch.FromBootId == s.verifiedBootID || s.verifiedTime.IsZero() {
		return false
	}
	elapsed := max(time.Since(s.verifiedTime), time.Since(s.verifiedTime.Round(0))) // The monotonic clock stops during a suspension.
	return time.Duration(batch.Timestamp) > elapsed+elapsed/clockRateDivisor
}

// admitProcess reports whether batch may be read, and handles its address challenge and response. It must precede the update of p.bootID.
func (n *Node) admitProcess(p *peer, batch *protocol.RaftBatch) bool {
	s := &p.succession
	if batch.SupersededBootId == n.bootID {
		n.fail(ErrSuperseded)
		return false
	}
	if slices.Contains(s.supersededBootIDs, batch.FromBootId) || s.predatesVerifiedProcess(batch) {
		p.output.SupersededBootId = batch.FromBootId
		return false
	}
	if p.bootID != batch.FromBootId || s.challenge == 0 {
		n.challengeCount++
		s.isVerified, s.challenge, s.challengeTime, s.heldProbes = false, n.bootID+n.challengeCount, time.Now(), nil
	} else if batch.AddressResponse == s.challenge {
		if s.isVerified = true; s.verifiedBootID != p.bootID {
			n.config.Marker.AddPeerBoot(p.storeID, p.bootID)
			s.setBootIDs(n.config.Marker.ListPeerBoots(p.storeID))
			s.verifiedTime = s.challengeTime
		}
	}
	if batch.AddressChallenge != 0 {
		if p.output.AddressResponse = batch.AddressChallenge; s.answeredChallenge != batch.AddressChallenge {
			s.answeredChallenge = batch.AddressChallenge
			n.markPeerDirty(p)
		}
	}
	return true
}

// receiveNotices holds the probes of a process that would supersede another until it is verified.
func (n *Node) receiveNotices(p *peer, batch *protocol.RaftBatch) {
	s := &p.succession
	// An older binary answers no challenge.
	mustHold := s.verifiedBootID != 0 && s.verifiedBootID != p.bootID && clusterversion.Decode(batch.BinaryVersion) >= clusterversion.V5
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
