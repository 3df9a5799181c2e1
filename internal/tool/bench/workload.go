package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// FirstHotSeller is the id of the seller that holds the sale, unless Workload.HotSellerOffset
// is set. Further hot sellers have the following ids.
const FirstHotSeller = 88

// Limits on a workload.
const (
	maxSellerCount = 10_000_000
	maxNoteBytes   = 32 << 10
	maxListLimit   = 1000
	maxSurge       = 100
	// Sequences and tokens have 32 bits.
	maxOperationCount = 1 << 30
)

// requestKind is the type of a generated request.
type requestKind uint8

const (
	placeRequest requestKind = iota
	updateRequest
	readRequest
	itemsRequest
	listRequest
	amendRequest
	deleteRequest
	requestKindCount
)

var requestKindNames = []string{"place", "update", "read", "items", "list", "amend", "delete"}

func (k requestKind) isWrite() bool { return k <= updateRequest || k >= amendRequest }

// Mix holds the relative weights of placing an order, updating one, reading one,
// reading one's items, listing a seller's newest, amending one with its items, and
// deleting one. It is a flag value.
type Mix [requestKindCount]int

// Set parses weights such as "place=30,update=20,read=50".
func (m *Mix) Set(text string) error {
	var parsed Mix
	for part := range strings.SplitSeq(text, ",") {
		name, weightText, _ := strings.Cut(part, "=")
		kind := slices.Index(requestKindNames, name)
		weight, err := strconv.ParseUint(weightText, 10, 16)
		if kind < 0 || err != nil {
			return fmt.Errorf("expected weights such as place=30,update=20,read=50 for any of %s", strings.Join(requestKindNames, ", "))
		}
		parsed[kind] = int(weight)
	}
	*m = parsed
	return nil
}

func (m *Mix) String() string {
	var parts []string
	for kind, weight := range m {
		if weight > 0 {
			parts = append(parts, fmt.Sprintf("%s=%d", requestKindNames[kind], weight))
		}
	}
	return strings.Join(parts, ",")
}

// Type names the flag value in help text.
func (m *Mix) Type() string { return "weights" }

func (m *Mix) sumWrites() int {
	return m[placeRequest] + m[updateRequest] + m[amendRequest] + m[deleteRequest]
}

func (m *Mix) sumReads() int { return m[readRequest] + m[itemsRequest] + m[listRequest] }

// SetReadRatio rescales the weights so that reads are this fraction of all requests.
func (m *Mix) SetReadRatio(ratio float64) error {
	writeSum, readSum := float64(m.sumWrites()), float64(m.sumReads())
	if !(ratio >= 0 && ratio <= 1) || ratio > 0 && readSum == 0 || ratio < 1 && writeSum == 0 {
		return fmt.Errorf("invalid --read-ratio %v: expected 0 to 1, and a mix with both reads and writes", ratio)
	}
	for kind, weight := range m {
		if weight > 0 && requestKind(kind).isWrite() {
			m[kind] = int(10000*(1-ratio)*float64(weight)/writeSum + 0.5)
		} else if weight > 0 {
			m[kind] = int(10000*ratio*float64(weight)/readSum + 0.5)
		}
	}
	return nil
}

// SetListRatio rescales the weights so that lists are this fraction of all requests.
func (m *Mix) SetListRatio(ratio float64) error {
	otherSum := float64(m.sumWrites() + m.sumReads() - m[listRequest])
	if !(ratio >= 0 && ratio <= 1) || otherSum == 0 {
		return fmt.Errorf("invalid --list-ratio %v: expected 0 to 1, and a mix with other requests", ratio)
	}
	for kind, weight := range m {
		m[kind] = int(10000*(1-ratio)*float64(weight)/otherSum + 0.5)
	}
	m[listRequest] = int(10000*ratio + 0.5)
	return nil
}

// Shard is one of Count load generators. It owns the order ids that are congruent
// to Index modulo Count. It is a flag value.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// Set parses "i/n".
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 16)
	count, countErr := strconv.ParseUint(countText, 10, 16)
	if indexErr != nil || countErr != nil || index >= count {
		return errors.New("expected i/n with 0 <= i < n, such as 0/4")
	}
	*s = Shard{int(index), int(count)}
	return nil
}

func (s *Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// Type names the flag value in help text.
func (s *Shard) Type() string { return "i/n" }

// Workload describes the load of all shards together.
type Workload struct {
	Seed uint64 `json:"seed"`
	// Rate is in requests per second.
	Rate int `json:"rate"`
	// Surge, if above 1, divides Rate before the sale. The rate then climbs with the sale.
	Surge float64 `json:"surge,omitempty"`
	Mix   Mix     `json:"mix"`

	SellerCount  int     `json:"sellers"`
	ZipfExponent float64 `json:"zipf"`
	// PreloadCount orders are spread over all sellers as the load is, and each hot
	// seller gets HotPreloadCount more.
	PreloadCount    int `json:"preload"`
	HotPreloadCount int `json:"hot_preload"`

	// The hot sellers together reach these shares of the writes and of the reads.
	HotSellerCount int `json:"hot_sellers"`
	// HotSellerOffset lets a later run on the same data hold its sale on a seller that is not split yet.
	HotSellerOffset uint16  `json:"hot_seller_offset,omitempty"`
	HotWriteShare   float64 `json:"hot_share"`
	HotReadShare    float64 `json:"hot_read_share"`

	// The phases, in order. The gates do not apply to the warm-up.
	Warmup time.Duration `json:"warmup_ns"`
	Before time.Duration `json:"before_ns"`
	Ramp   time.Duration `json:"ramp_ns"`
	Hold   time.Duration `json:"hold_ns"`
	// ChangeEvery, if set, passes the sale to other sellers at this interval.
	ChangeEvery time.Duration `json:"change_every_ns"`
	// ToggleEvery, if set, switches the sale off and on at this interval.
	ToggleEvery time.Duration `json:"toggle_every_ns"`

	// The lengths of notes and of lists are uniform up to their maximum, if that is larger.
	NoteBytes    int `json:"note_bytes"`
	MaxNoteBytes int `json:"max_note_bytes,omitempty"`
	ListLimit    int `json:"list_limit"`
	MaxListLimit int `json:"max_list_limit,omitempty"`
	// The fractions of the lists that have a filter, use the secondary index, and read a later page.
	ListFilterShare float64 `json:"list_filter_share,omitempty"`
	ListIndexShare  float64 `json:"list_index_share,omitempty"`
	ListPageShare   float64 `json:"list_page_share,omitempty"`
	// MinSelectivity is the smallest fraction of the orders that a filter matches.
	MinSelectivity float64 `json:"min_selectivity,omitempty"`
	// NewestShare of the updates, amends and deletes go to the first page of the seller's list.
	NewestShare float64 `json:"newest_share,omitempty"`
	// UniformKeys spreads the other requests by key evenly over a seller's orders.
	UniformKeys bool `json:"uniform_keys,omitempty"`
	// RandomIDs replaces ascending order ids. All lists then use the secondary index.
	RandomIDs bool `json:"random_ids,omitempty"`
	// WithoutItems makes placing an order a single-row insert.
	WithoutItems bool `json:"without_items"`
	// SingleRow directs all updates and point reads to one order.
	SingleRow bool `json:"single_row"`
}

// NewSaleWorkload returns the default flash sale.
func NewSaleWorkload() Workload {
	return Workload{
		Seed: 1, Rate: 2000, Mix: Mix{30, 20, 48, 1, 1},
		SellerCount: 10_000, ZipfExponent: 0.8, PreloadCount: 200_000, HotPreloadCount: 20_000,
		HotSellerCount: 1, HotWriteShare: 0.35, HotReadShare: 0.35,
		Warmup: 5 * time.Second, Before: 10 * time.Second, Ramp: time.Minute, Hold: 20 * time.Second,
		NoteBytes: 64, ListLimit: 20, MinSelectivity: 0.02, Surge: 1,
	}
}

// NeedsIndex reports whether any list sorts by created_at.
func (w *Workload) NeedsIndex() bool {
	return w.ListIndexShare > 0 || w.RandomIDs && w.Mix[listRequest] > 0
}

func (w *Workload) getRowFormat() rowFormat {
	return rowFormat{w.Seed, w.NoteBytes, max(w.NoteBytes, w.MaxNoteBytes), w.WithoutItems, w.RandomIDs}
}

// getRateFraction returns the current rate as a fraction of Rate.
func (w *Workload) getRateFraction(elapsed time.Duration) float64 {
	intensity, _ := w.getSale(elapsed)
	return intensity + (1-intensity)/max(w.Surge, 1)
}

// GetDuration returns the length of all phases.
func (w *Workload) GetDuration() time.Duration {
	return w.Warmup + w.Before + w.Ramp + w.Hold
}

func (w *Workload) getFirstHotSeller() uint32 { return FirstHotSeller + uint32(w.HotSellerOffset) }

// countHotSellers returns the number of sellers that are hot at any time.
func (w *Workload) countHotSellers() int {
	if w.ChangeEvery == 0 {
		return w.HotSellerCount
	}
	return w.HotSellerCount * int((w.Ramp+w.Hold-1)/w.ChangeEvery+1)
}

// getSale returns the sale's intensity, from 0 to 1, and its first seller.
func (w *Workload) getSale(elapsed time.Duration) (intensity float64, firstSeller uint32) {
	saleTime := elapsed - w.Warmup - w.Before
	if saleTime < 0 {
		return 0, w.getFirstHotSeller()
	}
	firstSeller = w.getFirstHotSeller()
	if w.ChangeEvery > 0 {
		firstSeller += uint32(w.HotSellerCount) * uint32(saleTime/w.ChangeEvery)
	}
	switch {
	case w.ToggleEvery > 0 && saleTime/w.ToggleEvery%2 == 1:
		return 0, firstSeller
	case saleTime < w.Ramp:
		return float64(saleTime) / float64(w.Ramp), firstSeller
	}
	return 1, firstSeller
}

// Validate returns an error that names the flag with an invalid value.
func (w *Workload) Validate() error {
	isFraction := func(value float64) bool { return value >= 0 && value <= 1 }
	for _, duration := range []time.Duration{w.Warmup, w.Before, w.Ramp, w.Hold, w.ChangeEvery, w.ToggleEvery} {
		if duration < 0 || duration%time.Second != 0 || duration > 24*time.Hour {
			return fmt.Errorf("invalid duration %s: expected whole seconds from 0s to 24h", duration)
		}
	}
	switch {
	case w.GetDuration() == w.Warmup:
		return errors.New("--before, --ramp and --hold are all zero: expected at least 1s in total")
	case w.Rate < 1 || float64(w.Rate)*w.GetDuration().Seconds() > maxOperationCount:
		return fmt.Errorf("invalid --rate %d: expected at least 1, and at most %d requests in a run", w.Rate, maxOperationCount)
	case w.Mix.sumWrites()+w.Mix.sumReads() == 0:
		return errors.New("invalid --mix: all weights are zero")
	case w.HotSellerCount < 1 || w.HotSellerCount > maxSellerCount:
		return fmt.Errorf("invalid --hot-sellers %d: expected 1 to %d; --hot-share 0 disables the sale", w.HotSellerCount, maxSellerCount)
	case w.SellerCount < int(w.getFirstHotSeller())+w.countHotSellers() || w.SellerCount > maxSellerCount:
		return fmt.Errorf("invalid --sellers %d: expected %d to %d", w.SellerCount, int(w.getFirstHotSeller())+w.countHotSellers(), maxSellerCount)
	case !(w.ZipfExponent >= 0 && w.ZipfExponent <= 10):
		return fmt.Errorf("invalid --zipf %v: expected 0 (uniform) to 10", w.ZipfExponent)
	case !isFraction(w.HotWriteShare) || !isFraction(w.HotReadShare):
		return fmt.Errorf("invalid --hot-share %v or --hot-read-share %v: expected 0 to 1", w.HotWriteShare, w.HotReadShare)
	case min(w.PreloadCount, w.HotPreloadCount) < 0 || max(w.PreloadCount, w.HotPreloadCount) > maxOperationCount:
		return fmt.Errorf("invalid --preload %d or --hot-preload %d: expected 0 to %d", w.PreloadCount, w.HotPreloadCount, maxOperationCount)
	case w.NoteBytes < 0 || w.NoteBytes > maxNoteBytes:
		return fmt.Errorf("invalid --note-bytes %d: expected 0 to %d", w.NoteBytes, maxNoteBytes)
	case w.ListLimit < 1 || w.ListLimit > maxListLimit:
		return fmt.Errorf("invalid --list-limit %d: expected 1 to %d", w.ListLimit, maxListLimit)
	case w.MaxNoteBytes < 0 || w.MaxNoteBytes > maxNoteBytes:
		return fmt.Errorf("invalid --max-note-bytes %d: expected 0 to %d", w.MaxNoteBytes, maxNoteBytes)
	case w.MaxListLimit < 0 || w.MaxListLimit > maxListLimit:
		return fmt.Errorf("invalid --max-list-limit %d: expected 0 to %d", w.MaxListLimit, maxListLimit)
	case !isFraction(w.ListFilterShare) || !isFraction(w.ListIndexShare) || !isFraction(w.ListPageShare):
		return fmt.Errorf("invalid --list-filter-share %v, --list-index-share %v or --list-page-share %v: expected 0 to 1",
			w.ListFilterShare, w.ListIndexShare, w.ListPageShare)
	case w.ListFilterShare > 0 && !(w.MinSelectivity > 0 && w.MinSelectivity <= maxSelectivity):
		return fmt.Errorf("invalid --min-selectivity %v: expected above 0, up to %v", w.MinSelectivity, maxSelectivity)
	case !isFraction(w.NewestShare):
		return fmt.Errorf("invalid --newest-share %v: expected 0 to 1", w.NewestShare)
	case w.Surge != 0 && !(w.Surge >= 1 && w.Surge <= maxSurge):
		return fmt.Errorf("invalid --surge %v: expected 1 to %d", w.Surge, maxSurge)
	}
	return nil
}
