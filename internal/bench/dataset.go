package bench

import (
	"math/rand/v2"

	"github.com/hotsplit/hotsplit/internal/history"
)

const (
	// MaxItemCount is the largest number of items in an order.
	MaxItemCount = 4
	// Notes are substrings of this much random text, so they hardly compress.
	noteSourceBytes = 1 << 20
	noteAlphabet    = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"
	firstCreatedAt  = 1_800_000_000
)

// dataset defines every row as a function of the seed and its key, so any shard
// can verify any row.
type dataset struct {
	workload   *Workload
	shard      Shard
	noteSource string
}

func newDataset(workload *Workload, shard Shard) *dataset {
	random := rand.New(rand.NewPCG(workload.Seed, 0))
	text := make([]byte, noteSourceBytes+workload.NoteBytes)
	for index := range text {
		text[index] = noteAlphabet[random.IntN(len(noteAlphabet))]
	}
	return &dataset{workload: workload, shard: shard, noteSource: string(text)}
}

func (d *dataset) toOrderKey(key history.Key) OrderKey {
	return OrderKey{int64(key.Seller), (int64(key.Sequence)+1)*int64(d.shard.Count) + int64(d.shard.Index)}
}

// isForeign reports whether another shard owns key.
func (d *dataset) isForeign(key OrderKey) bool {
	return key.OrderID > 0 && key.OrderID%int64(d.shard.Count) != int64(d.shard.Index)
}

// toSequence returns the sequence of the last own order id that is at most
// orderID, which is negative if there is none.
func (d *dataset) toSequence(orderID int64) int64 {
	return (orderID-int64(d.shard.Index))/int64(d.shard.Count) - 1
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (d *dataset) hashKey(key OrderKey) uint64 {
	return mixBits(mixBits(d.workload.Seed<<32+uint64(key.SellerID)) + uint64(key.OrderID))
}

func (d *dataset) countItems(key OrderKey) int {
	if d.workload.WithoutItems {
		return 0
	}
	return 1 + int(d.hashKey(key)%MaxItemCount)
}

func (d *dataset) buildOrder(key OrderKey) Order {
	hash := d.hashKey(key)
	noteStart := int(hash >> 8 % noteSourceBytes)
	return Order{
		OrderKey:   key,
		BuyerID:    int64(hash >> 24),
		TotalCents: int64(hash >> 2 % 1_000_000),
		CreatedAt:  firstCreatedAt + key.OrderID%(1<<28),
		Note:       d.noteSource[noteStart : noteStart+d.workload.NoteBytes],
	}
}

func (d *dataset) buildItem(key OrderKey, index int64) Item {
	hash := mixBits(d.hashKey(key) + uint64(index) + 1)
	return Item{OrderKey: key, Index: index, ProductID: int64(hash >> 32), Quantity: 1 + int64(hash%5), PriceCents: int64(hash >> 8 % 100_000)}
}

func (d *dataset) appendItems(items []Item, key OrderKey) []Item {
	for index := range d.countItems(key) {
		items = append(items, d.buildItem(key, int64(index)))
	}
	return items
}

// isValidOrder compares the columns that updates leave alone.
func (d *dataset) isValidOrder(order *Order) bool {
	expected := d.buildOrder(order.OrderKey)
	expected.Version, expected.Token = order.Version, order.Token
	return *order == expected && order.Version >= 0 && order.Version <= maxOperationCount && order.Token == int64(uint32(order.Token))
}

func (d *dataset) isValidItem(item *Item) bool {
	return item.Index >= 0 && item.Index < int64(d.countItems(item.OrderKey)) && *item == d.buildItem(item.OrderKey, item.Index)
}
