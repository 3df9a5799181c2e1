package scan

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// gapRead asks a piece's former leader for the writes between its last answer and the load from its successor.
//
// A view has no state at the timestamps in between. Without these writes, lists would wait for
// an instant at which no piece changes its leader, and a hot seller's pieces do so in waves.
type gapRead struct {
	load                  *viewLoad
	previousLoadTimestamp hlc.Timestamp // Of the piece before load.
	response              protocol.ReadResponse
}

// startGapRead must precede the replacement of the piece's cursor by that of poll, which has returned load. It makes one attempt.
func (v *listView) startGapRead(piece *viewPiece, poll *viewPoll, load *viewLoad) {
	store, partitionID := piece.logStore, poll.version.partitionID
	if store == nil || store == poll.store || partitionID == 0 || partitionID != piece.version.partitionID {
		return
	}
	request, read := newListRequest(v.span, piece.start, piece.end), &gapRead{load: load, previousLoadTimestamp: piece.loadTimestamp}
	step := request.List
	step.LogId, step.Position, step.View = piece.cursor.LogId, piece.cursor.Position, &protocol.ListRange{Lower: v.rows.frontier, Upper: v.span.Upper}
	step.PartitionId, step.MinAppliedIndex = partitionID, poll.version.appliedIndex
	go func() {
		ctx, cancel := context.WithTimeout(v.ctx, v.client.Config.Timeout)
		defer cancel()
		if v.client.Config.Pool.Call(ctx, store.GetTarget(), protocol.MethodRead, request, &read.response) != nil {
			return
		}
		select {
		case v.gapReads <- read:
		case <-ctx.Done():
		}
	}()
}

func (v *listView) finishGapRead(read *gapRead) {
	result := read.response.List
	if read.response.Failure != nil || result.GetView() == nil || result.IsCursorLost {
		return
	}
	writes := make([]viewChange, len(result.View.Changes))
	for index, encoded := range result.View.Changes {
		writes[index] = v.convertChange(encoded, read.previousLoadTimestamp)
	}
	v.queue.fillGap(read.load, writes)
	v.advance()
}
