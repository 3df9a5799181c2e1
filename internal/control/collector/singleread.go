package collector

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const maxConcurrentReads = 128

// singleReader reads gaps of a readPass with a request for each partition and page.
type singleReader struct {
	client       *kvclient.Client
	after, until uint64
	startTime    time.Time
	gaps         atomic.Pointer[[]*protocol.KeySpan] // The pass still lacks these.
	pages        chan singlePage
}

// singlePage is a response for key. The last one has no response, and may have an error.
type singlePage struct {
	key      []byte
	response *protocol.ReadResponse
	err      error
}

// startSingleReader reads spans until ctx ends.
func (p *readPass) startSingleReader(ctx context.Context, spans []*protocol.KeySpan) *singleReader {
	r := &singleReader{client: p.stores.client, after: uint64(p.after), until: uint64(p.until), startTime: time.Now(), pages: make(chan singlePage)}
	r.gaps.Store(&spans)
	go func() { _ = r.sendPage(ctx, singlePage{err: r.readSpans(ctx, spans)}) }()
	return r
}

// getPages accepts a nil r.
func (r *singleReader) getPages() <-chan singlePage {
	if r == nil {
		return nil
	}
	return r.pages
}

func (r *singleReader) sendPage(ctx context.Context, page singlePage) error {
	select {
	case r.pages <- page:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *singleReader) readSpans(ctx context.Context, spans []*protocol.KeySpan) error {
	var pieces []*protocol.KeySpan
	for _, span := range spans {
		divided, err := r.client.DivideSpan(ctx, span.Start, span.End)
		if err != nil {
			return err
		}
		pieces = append(pieces, divided...)
	}
	return kvclient.RunOnWorkers(len(pieces), maxConcurrentReads, func(index int) error { return r.readPiece(ctx, pieces[index]) })
}

func (r *singleReader) readPiece(ctx context.Context, piece *protocol.KeySpan) (err error) {
	query := &protocol.ChangeQuery{AfterTimestamp: r.after, End: piece.End}
	request := &protocol.ReadRequest{Key: piece.Start, ReadTimestamp: r.until, ChangeQuery: query}
	for err == nil && bytes.Compare(request.Key, piece.End) < 0 && protocol.OverlapsSpans(*r.gaps.Load(), request.Key, piece.End) {
		key, response := request.Key, &protocol.ReadResponse{}
		if err = r.client.SendRead(r.client.NewOperation(ctx), nil, request, response); err != nil {
			return err
		} else if response.ChangePage == nil {
			return errors.New("a store has answered without a page")
		}
		if query.Cursor = response.ChangePage.Cursor; len(query.Cursor) == 0 {
			request.Key, err = kvclient.GetResumeKey(key, response.ResumeKey)
		}
		if err == nil {
			err = r.sendPage(ctx, singlePage{key: key, response: response})
		}
	}
	return err
}
