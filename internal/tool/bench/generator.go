package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// Bursts of updates and reads go to a few contended rows, half of them the first
// hot seller's. Their rate and concurrency are limited to what Porcupine can check.
const (
	contendedRowCount     = 16
	burstLength           = 4
	minBurstGapRequests   = 100
	minBurstGap           = 10 * time.Millisecond
	maxContendedInFlight  = 8
	notContended          = -1
	recentOrderPercentage = 10
)

// request is one scheduled request.
type request struct {
	scheduled      time.Duration
	sent           time.Duration
	key            history.Key
	token          uint32
	list           listShape
	kind           requestKind
	isHot          bool
	contendedIndex int8
}

// sellerState counts one seller's orders.
type sellerState struct {
	// issuedCount sequences have been preloaded or given to a place request.
	issuedCount atomic.Uint32
	// acknowledgedEnd is one above the highest acknowledged sequence.
	acknowledgedEnd atomic.Uint32
}

// generator produces a shard's requests. One goroutine calls generateRequest;
// workers update the atomic fields.
type generator struct {
	workload      *Workload
	random        *rand.Rand
	meanGap       float64   // Nanoseconds between requests at the full rate.
	sellerCDF     []float64 // Indexed by seller id; there is no seller 0.
	preloadCounts []uint32
	sellers       []sellerState
	contended     [contendedRowCount]history.Key
	inFlight      [contendedRowCount]atomic.Int32

	clock              float64
	lastToken          uint32
	burstRow           int
	burstRemaining     int
	requestsSinceBurst int
	lastBurst          time.Duration
}

func newGenerator(workload *Workload, shard Shard) *generator {
	g := &generator{
		workload:      workload,
		random:        rand.New(rand.NewPCG(workload.Seed, uint64(shard.Index)+1)),
		meanGap:       float64(time.Second) * float64(shard.Count) / float64(workload.Rate),
		sellerCDF:     make([]float64, workload.SellerCount+1),
		preloadCounts: make([]uint32, workload.SellerCount+1),
		sellers:       make([]sellerState, workload.SellerCount+1),
	}
	for seller := 1; seller <= workload.SellerCount; seller++ {
		g.sellerCDF[seller] = g.sellerCDF[seller-1] + math.Pow(float64(seller), -workload.ZipfExponent)
	}
	ordersPerWeight := float64(workload.PreloadCount) / float64(shard.Count) / g.sellerCDF[workload.SellerCount]
	for seller := 1; seller <= workload.SellerCount; seller++ {
		g.preloadCounts[seller] = uint32(math.Round(g.sellerCDF[seller]*ordersPerWeight) - math.Round(g.sellerCDF[seller-1]*ordersPerWeight))
	}
	for index := range workload.countHotSellers() {
		g.preloadCounts[int(workload.getFirstHotSeller())+index] += uint32(workload.HotPreloadCount / shard.Count)
	}
	for index := range g.contended {
		key := history.Key{Seller: FirstHotSeller, Sequence: uint32(index / 2)}
		if index%2 == 1 {
			key = history.Key{Seller: uint32(index)}
		}
		g.contended[index] = key
		g.preloadCounts[key.Seller] = max(g.preloadCounts[key.Seller], key.Sequence+1)
	}
	g.setPreloadCounts(g.preloadCounts)
	return g
}

func (g *generator) setPreloadCounts(counts []uint32) {
	g.preloadCounts = counts
	for seller, count := range counts {
		g.sellers[seller].issuedCount.Store(count)
		g.sellers[seller].acknowledgedEnd.Store(count)
	}
}

// generateRequest returns the next request, or false after the last.
func (g *generator) generateRequest() (request, bool) {
	g.clock += g.random.ExpFloat64() * g.meanGap / g.workload.getRateFraction(time.Duration(g.clock))
	r := request{scheduled: time.Duration(g.clock), kind: g.drawKind(), contendedIndex: notContended}
	if r.scheduled >= g.workload.GetDuration() {
		return r, false
	}
	intensity, firstHotSeller := g.workload.getSale(r.scheduled)
	r.key.Seller = g.drawSeller(r.kind, intensity, firstHotSeller)
	isPointRequest := r.kind == updateRequest || r.kind == readRequest
	switch {
	case isPointRequest && g.workload.SingleRow:
		r.key = g.contended[0]
	case isPointRequest && g.joinBurst(&r):
	case r.kind == listRequest:
		r.list = g.drawListShape(r.key.Seller)
	default:
		g.drawSequence(&r)
	}
	if r.kind == updateRequest || r.kind == amendRequest {
		g.lastToken++
		r.token = g.lastToken
	}
	r.isHot = r.key.Seller-firstHotSeller < uint32(g.workload.HotSellerCount)
	return r, true
}

func (g *generator) drawKind() requestKind {
	mix := &g.workload.Mix
	kind := placeRequest
	for draw := g.random.IntN(mix.sumWrites() + mix.sumReads()); draw >= mix[kind]; kind++ {
		draw -= mix[kind]
	}
	return kind
}

func (g *generator) drawSeller(kind requestKind, intensity float64, firstHotSeller uint32) uint32 {
	share := g.workload.HotReadShare
	if kind.isWrite() {
		share = g.workload.HotWriteShare
	}
	if g.random.Float64() < share*intensity {
		return firstHotSeller + g.random.Uint32N(uint32(g.workload.HotSellerCount))
	}
	seller, _ := slices.BinarySearch(g.sellerCDF, g.random.Float64()*g.sellerCDF[g.workload.SellerCount])
	return uint32(max(seller, 1))
}

// drawSequence selects half of the existing orders uniformly and half from the
// seller's newest tenth, unless NewestShare or UniformKeys applies. A few reads
// race with the seller's latest place request.
func (g *generator) drawSequence(r *request) {
	seller := &g.sellers[r.key.Seller]
	end, draw := seller.acknowledgedEnd.Load(), g.random.IntN(100)
	if end == 0 && r.kind.isWrite() {
		r.kind = placeRequest
	}
	switch {
	case r.kind == placeRequest:
		r.key.Sequence = seller.issuedCount.Add(1) - 1
	case r.kind.isWrite() && g.random.Float64() < g.workload.NewestShare:
		pageLength := uint32(max(g.workload.ListLimit, g.workload.MaxListLimit))
		r.key.Sequence = end - 1 - g.random.Uint32N(min(end, pageLength))
	case end > 0 && g.workload.UniformKeys:
		r.key.Sequence = g.random.Uint32N(end)
	case end == 0 || draw < 2 && !r.kind.isWrite():
		r.key.Sequence = max(seller.issuedCount.Load(), 1) - 1
	case draw < 50:
		r.key.Sequence = end - 1 - g.random.Uint32N(end/(100/recentOrderPercentage)+1)
	default:
		r.key.Sequence = g.random.Uint32N(end)
	}
	// Only bursts may change a contended row, or its concurrency would be unbounded.
	if r.kind.isWrite() && slices.Contains(g.contended[:], r.key) {
		r.kind, r.key.Sequence = placeRequest, seller.issuedCount.Add(1)-1
	}
}

// joinBurst directs r to a contended row if a burst is due.
func (g *generator) joinBurst(r *request) bool {
	g.requestsSinceBurst++
	if g.requestsSinceBurst >= minBurstGapRequests && r.scheduled-g.lastBurst >= minBurstGap {
		g.burstRow, g.burstRemaining = g.random.IntN(contendedRowCount), burstLength
		g.requestsSinceBurst, g.lastBurst = 0, r.scheduled
	}
	if g.burstRemaining == 0 || g.inFlight[g.burstRow].Load() >= maxContendedInFlight {
		return false
	}
	g.burstRemaining--
	g.inFlight[g.burstRow].Add(1)
	r.key, r.contendedIndex = g.contended[g.burstRow], int8(g.burstRow)
	return true
}

// finishRequest is called once for each request, from any goroutine.
func (g *generator) finishRequest(r *request, isAcknowledged bool) {
	if r.contendedIndex != notContended {
		g.inFlight[r.contendedIndex].Add(-1)
	}
	if r.kind == placeRequest && isAcknowledged {
		raiseAtomically(&g.sellers[r.key.Seller].acknowledgedEnd, r.key.Sequence+1)
	}
}

func raiseAtomically(target *atomic.Uint32, value uint32) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}

// listContendedRows returns the rows that Porcupine can check.
func (g *generator) listContendedRows() []history.Key {
	if g.workload.SingleRow {
		return nil
	}
	return g.contended[:]
}
