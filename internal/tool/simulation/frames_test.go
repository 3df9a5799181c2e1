package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// heldFrames are frames that a script has taken off the network.
type heldFrames struct {
	cluster *cluster
	frames  []simnet.Frame
}

// holdFrames replaces the interceptor with one that takes the selected frames.
func (c *cluster) holdFrames(isSelected func(simnet.Frame) bool) *heldFrames {
	held := &heldFrames{cluster: c}
	c.intercept = func(frame simnet.Frame) bool {
		isHeld := isSelected(frame)
		if isHeld {
			held.frames = append(held.frames, frame)
		}
		return isHeld
	}
	return held
}

func (h *heldFrames) waitForFrame() {
	waitFor("hold a frame", func() bool { return len(h.frames) > 0 })
}

// release stops holding and delivers the frames. A repeated call duplicates them.
func (h *heldFrames) release() {
	h.cluster.intercept = nil
	for _, frame := range h.frames {
		frame.Deliver()
	}
}

func (h *heldFrames) releaseInRandomOrder() {
	rand.Shuffle(len(h.frames), func(i, j int) { h.frames[i], h.frames[j] = h.frames[j], h.frames[i] })
	h.release()
}

// delayFrames replaces the interceptor with one that delays the selected frames.
func (c *cluster) delayFrames(delay time.Duration, isSelected func(simnet.Frame) bool) {
	c.intercept = func(frame simnet.Frame) bool {
		isDelayed := isSelected(frame)
		if isDelayed {
			time.AfterFunc(delay, frame.Deliver)
		}
		return isDelayed
	}
}

// dropMessages replaces the interceptor with one that removes the selected Raft messages
// from their batches. isSelected may also change a message.
func (c *cluster) dropMessages(isSelected func(simnet.Frame, *protocol.RaftMessage) bool) {
	// A connection that the sender's goroutine dialed would end with the sender's process.
	sends := make(chan func(), 1024)
	go func() {
		for send := range sends {
			send()
		}
	}()
	c.intercept = func(frame simnet.Frame) bool {
		if frame.Method != protocol.MethodRaft || frame.From == "operator" {
			return false
		}
		batch := decodePayload[protocol.RaftBatch](frame)
		batch.Messages = slices.DeleteFunc(batch.Messages, func(m *protocol.RaftMessage) bool { return isSelected(frame, m) })
		sends <- func() { c.pool.Send(transport.Target{Address: getAddress(frame.To)}, protocol.MethodRaft, batch) }
		return true
	}
}

func isAppendTo(storeName string) func(simnet.Frame, *protocol.RaftMessage) bool {
	return func(frame simnet.Frame, m *protocol.RaftMessage) bool {
		return frame.To == storeName && raftpb.MessageType(m.Type) == raftpb.MsgApp
	}
}

func isRaftTo(storeName string) func(simnet.Frame) bool {
	return func(frame simnet.Frame) bool { return frame.Method == protocol.MethodRaft && frame.To == storeName }
}

func isResponse(frame simnet.Frame, method protocol.Method) bool {
	return frame.Method == method && frame.Kind == transport.KindResponse
}

// getOpenedPartition returns the partition whose snapshot frame opens, or 0.
func getOpenedPartition(frame simnet.Frame) uint64 {
	if frame.Method != protocol.MethodSnapshot || frame.Kind != transport.KindRequest {
		return 0
	}
	return decodePayload[protocol.SnapshotRequest](frame).PartitionId
}

// isSnapshotHeader reports whether frame grants a snapshot. A member that is behind refuses the request.
func isSnapshotHeader(frame simnet.Frame) bool {
	return isResponse(frame, protocol.MethodSnapshot) && decodePayload[protocol.SnapshotResponse](frame).SessionId != 0
}

func isSnapshotChunk(frame simnet.Frame) bool {
	if !isResponse(frame, protocol.MethodSnapshot) {
		return false
	}
	response := decodePayload[protocol.SnapshotResponse](frame)
	return len(response.CompressedRows) > 0 || response.File != nil
}

func hasMessage(frame simnet.Frame, isSelected func(*protocol.RaftMessage) bool) bool {
	return frame.Method == protocol.MethodRaft && slices.ContainsFunc(decodePayload[protocol.RaftBatch](frame).Messages, isSelected)
}

// hasCommand reports whether frame replicates a selected control command other
// than a membership change.
func hasCommand(frame simnet.Frame, isSelected func(*protocol.ControlCommand) bool) bool {
	return hasMessage(frame, func(m *protocol.RaftMessage) bool {
		return slices.ContainsFunc(m.Entries, func(entry *protocol.RaftEntry) bool {
			var payload protocol.LogEntry
			return entry.Type == 0 && payload.UnmarshalVT(entry.Data) == nil && payload.Control != nil && isSelected(payload.Control)
		})
	})
}

// isolateUnnoticed cuts a store from its peers once isTriggered has passed a
// frame, but replays their old heartbeats to it. It therefore still considers
// itself a leader with a live quorum, which only a confirmation can disprove.
func (c *cluster) isolateUnnoticed(storeName string, isTriggered func(simnet.Frame) bool) (heal func()) {
	var heartbeats []simnet.Frame
	isIsolated := false
	c.intercept = func(frame simnet.Frame) bool {
		if isIsolated {
			return (frame.Method == protocol.MethodRaft || frame.Method == protocol.MethodConfirm) && (frame.From == storeName || frame.To == storeName)
		}
		if isRaftTo(storeName)(frame) {
			heartbeats = append(slices.DeleteFunc(heartbeats, func(older simnet.Frame) bool { return older.From == frame.From }), frame)
		}
		isIsolated = len(heartbeats) >= 2 && isTriggered(frame)
		return false
	}
	stop := runInBackground(func() {
		if time.Sleep(50 * time.Millisecond); isIsolated {
			for _, frame := range heartbeats {
				frame.Deliver()
			}
		}
	})
	waitFor("record the heartbeats", func() bool { return len(heartbeats) >= 2 })
	return func() {
		stop()
		c.intercept = nil
	}
}
