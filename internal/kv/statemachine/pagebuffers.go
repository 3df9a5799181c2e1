package statemachine

import (
	"math/bits"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/invariants"
)

// Pages of 2^minPooledPageBits to 2^maxPooledPageBits bytes are built in reused memory.
// New memory must be zeroed and collected, and is in no processor cache.
const (
	minPooledPageBits = 12
	maxPooledPageBits = 18
)

// pagePools holds empty *[]byte, by the logarithm of their capacity.
var pagePools [maxPooledPageBits + 1]sync.Pool

// pageBuffer is the pooled memory of the rows of one response, if it has any.
type pageBuffer struct{ pooled *[]byte }

// allocateRows returns an empty slice with a capacity of at least byteCount.
func (b *pageBuffer) allocateRows(byteCount int) []byte {
	sizeClass := bits.Len(uint(max(byteCount, 1) - 1))
	if sizeClass < minPooledPageBits || sizeClass > maxPooledPageBits {
		return make([]byte, 0, byteCount)
	}
	if b.pooled, _ = pagePools[sizeClass].Get().(*[]byte); b.pooled == nil {
		b.pooled = new(make([]byte, 0, 1<<sizeClass))
	}
	return *b.pooled
}

func (b *pageBuffer) release() {
	if b.pooled != nil {
		if invariants.Enabled { // Makes a use after the release fail.
			clear((*b.pooled)[:cap(*b.pooled)])
		}
		pagePools[bits.Len(uint(cap(*b.pooled)-1))].Put(b.pooled)
		b.pooled = nil
	}
}

// ReleaseResponse lets later reads reuse the memory of the response that PlanRead or Execute has returned for
// the plan. The caller must not use that response afterwards. The call is optional.
func (p *ReadPlan) ReleaseResponse() {
	if p.ordered != nil {
		p.ordered.buffer.release()
	}
	if p.list != nil {
		p.list.buffer.release()
		for _, scan := range p.list.scans {
			if scan != nil {
				scan.buffer.release()
			}
		}
	}
}
