package importer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
)

const progressInterval = 2 * time.Second

// progress estimates how much of this process's share is copied. It is safe for concurrent use.
type progress struct {
	startTime              time.Time
	rowCount, sentKeyCount atomic.Uint64

	mu         sync.Mutex
	inputBytes map[*openInput]uint64
	// earlierBytes were copied by earlier runs, and readBytes are read by this one. Those have readKeyCount keys.
	earlierBytes, readBytes, readKeyCount uint64
}

// startProgress reports j.progress until stop is called.
func (j *job) startProgress(ctx context.Context) (stop func()) {
	p := &progress{startTime: time.Now(), inputBytes: map[*openInput]uint64{}}
	j.progress = p
	for index, opened := range j.inputs {
		for _, planned := range j.plan.Tables {
			if _, isServer := opened.input.(*server); !isServer {
				p.inputBytes[opened] += opened.definitions.findTable(planned.Name).sizeBytes / uint64(j.ShareCount)
			} else if index%j.ShareCount == j.ShareIndex {
				p.inputBytes[opened] += opened.definitions.findTable(planned.Name).sizeBytes
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for wait.Sleep(ctx, progressInterval) == nil {
			j.OnMessage(p.format(time.Now()))
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}

// startInput replaces the estimate of an input by the sizes of its chunks.
func (p *progress) startInput(opened *openInput, chunks []*chunk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inputBytes[opened] = 0
	for _, part := range chunks {
		if p.inputBytes[opened] += part.SizeBytes; part.IsCopied {
			p.earlierBytes += part.SizeBytes
		}
	}
}

func (p *progress) addReadChunk(part *chunk, counts ingest.Counts) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !part.IsCopied { // Otherwise its batch is being repeated.
		p.readBytes += part.SizeBytes
	}
	for _, keyCount := range counts {
		p.readKeyCount += keyCount
	}
}

func (p *progress) format(now time.Time) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var totalBytes uint64
	for _, byteCount := range p.inputBytes {
		totalBytes += byteCount
	}
	// Reading and sending take about as long as each other.
	copiedBytes := uint64(float64(p.readBytes) * (1 + min(1, float64(p.sentKeyCount.Load())/float64(max(1, p.readKeyCount)))) / 2)
	doneBytes, bytesPerSecond := p.earlierBytes+copiedBytes, float64(copiedBytes)/now.Sub(p.startTime).Seconds()
	text := fmt.Sprintf("copying: %d%% of about %s, %s rows in this run",
		100*doneBytes/max(1, totalBytes), humanize.IBytes(totalBytes), humanize.Comma(int64(p.rowCount.Load())))
	if copiedBytes == 0 {
		return text
	}
	remaining := time.Duration(float64(totalBytes-doneBytes)/bytesPerSecond+1) * time.Second
	return fmt.Sprintf("%s, %s/s, about %v left", text, humanize.IBytes(uint64(bytesPerSecond)), remaining)
}
