package bench

import (
	"math/rand/v2"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	// MaxItemCount is the largest number of items in an order.
	MaxItemCount = 4
	// Notes are substrings of this much random text, so they hardly compress.
	noteSourceBytes = 1 << 20
	noteAlphabet    = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"
	firstCreatedAt  = 1_800_000_000
	// An order's first total is uniform below this.
	maxTotalCents = 1_000_000
)

// Random order ids permute the numbers below 2^idBits.
const (
	idBits       = 36
	idMultiplier = 0x9e3779b97
	idInverse    = 0x54e4c9427 // Of idMultiplier, modulo 2^idBits.
)

// rowFormat holds the parameters that determine the keys and contents of the rows.
type rowFormat struct {
	Seed                    uint64
	NoteBytes, MaxNoteBytes int
	WithoutItems, RandomIDs bool
}

// dataset defines every row as a function of the seed and its key, so any shard
// can verify any row.
//
// An order's serial number ascends with its sequence and interleaves the shards.
// It determines created_at, and is also the order id unless ids are random.
type dataset struct {
	rowFormat
	shard      Shard
	noteSource string
}

func newDataset(format rowFormat, shard Shard) *dataset {
	random := rand.New(rand.NewPCG(format.Seed, 0))
	text := make([]byte, noteSourceBytes+format.MaxNoteBytes)
	for index := range text {
		text[index] = noteAlphabet[random.IntN(len(noteAlphabet))]
	}
	return &dataset{rowFormat: format, shard: shard, noteSource: string(text)}
}

// permuteID maps a serial number to its order id with idMultiplier, and back with
// idInverse. It keeps the remainder that names the shard, and the bits above idBits.
func (d *dataset) permuteID(id int64, multiplier uint64) int64 {
	if !d.RandomIDs {
		return id
	}
	const mask = 1<<idBits - 1
	shardCount := int64(d.shard.Count)
	value := uint64(id/shardCount) * multiplier & mask
	value = (value ^ value>>(idBits/2)) * multiplier & mask
	return (id/shardCount&^mask|int64(value))*shardCount + id%shardCount
}

func (d *dataset) toSerial(sequence uint32) int64 {
	return (int64(sequence)+1)*int64(d.shard.Count) + int64(d.shard.Index)
}

func (d *dataset) toOrderKey(key history.Key) OrderKey {
	return OrderKey{int64(key.Seller), d.permuteID(d.toSerial(key.Sequence), idMultiplier)}
}

// isForeign reports whether another shard owns key.
func (d *dataset) isForeign(key OrderKey) bool {
	return key.OrderID > 0 && key.OrderID%int64(d.shard.Count) != int64(d.shard.Index)
}

// toSequence returns the sequence of the last own order that is not newer than
// orderID, which is negative if there is none.
func (d *dataset) toSequence(orderID int64) int64 {
	return (d.permuteID(orderID, idInverse)-int64(d.shard.Index))/int64(d.shard.Count) - 1
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (d *dataset) hashKey(key OrderKey) uint64 {
	return mixBits(mixBits(d.Seed<<32+uint64(key.SellerID)) + uint64(key.OrderID))
}

func (d *dataset) countItems(key OrderKey) int {
	if d.WithoutItems {
		return 0
	}
	return 1 + int(d.hashKey(key)%MaxItemCount)
}

func (d *dataset) getFirstTotal(key OrderKey) int64 {
	return int64(d.hashKey(key) >> 2 % maxTotalCents)
}

func (d *dataset) buildOrder(key OrderKey) Order {
	hash := d.hashKey(key)
	noteStart := int(hash >> 8 % noteSourceBytes)
	noteBytes := d.NoteBytes + int(hash>>40)%(d.MaxNoteBytes-d.NoteBytes+1)
	return Order{
		OrderKey:   key,
		BuyerID:    int64(hash >> 24),
		TotalCents: d.getFirstTotal(key),
		CreatedAt:  firstCreatedAt + d.permuteID(key.OrderID, idInverse),
		Note:       d.noteSource[noteStart : noteStart+noteBytes],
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

// countAmends returns the number of amend requests that order reflects.
func (d *dataset) countAmends(order *Order) int64 {
	return order.BuyerID - int64(d.hashKey(order.OrderKey)>>24)
}

// countItemAmends returns the number of amend requests that item reflects.
func (d *dataset) countItemAmends(item *Item) int64 {
	return item.Quantity - d.buildItem(item.OrderKey, item.Index).Quantity
}

// isValidOrder compares the columns that updates leave alone, and bounds the others.
func (d *dataset) isValidOrder(order *Order) bool {
	expected := d.buildOrder(order.OrderKey)
	amendCount := order.BuyerID - expected.BuyerID
	expected.Version, expected.Token, expected.BuyerID = order.Version, order.Token, order.BuyerID
	return *order == expected && amendCount >= 0 && amendCount <= order.Version &&
		order.Version <= maxOperationCount && order.Token == int64(uint32(order.Token))
}

// isValidItem compares item with its state after amendCount amend requests.
func (d *dataset) isValidItem(item *Item, amendCount int64) bool {
	expected := d.buildItem(item.OrderKey, item.Index)
	expected.Quantity += amendCount
	return item.Index >= 0 && item.Index < int64(d.countItems(item.OrderKey)) && *item == expected &&
		amendCount == int64(uint16(amendCount))
}
