package history

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var testKey = Key{Seller: 0, Sequence: 0}

func newPlace(start, end time.Duration, outcome Outcome) Operation {
	return Operation{Start: start, End: end, Kind: Place, Outcome: outcome}
}

func newUpdate(start, end time.Duration, token uint32, outcome Outcome) Operation {
	return Operation{Start: start, End: end, Kind: Update, Token: token, Outcome: outcome}
}

func newRead(start, end time.Duration, version int32, token uint32) Operation {
	return Operation{Start: start, End: end, Kind: Read, Version: version, Token: token}
}

func newScannedOrder(version int32, token uint32) ScannedOrder {
	return ScannedOrder{Version: version, Token: token, RowCount: 1, ItemRowCount: 2, ItemMask: 0b11, ExpectedItemCount: 2}
}

func buildHistory(preloadCount uint32, scanned ScannedOrder, operations ...Operation) *Orders {
	return &Orders{PreloadCounts: []uint32{preloadCount}, Operations: [][]Operation{operations}, Scan: [][]ScannedOrder{{scanned}}, ScanStart: time.Hour}
}

func expectCategories(t *testing.T, report Report, expected ...Category) {
	t.Helper()
	expected = slices.DeleteFunc(expected, func(category Category) bool { return category == "" })
	slices.Sort(expected)
	if actual := slices.Sorted(maps.Keys(report.Counts)); !slices.Equal(actual, expected) {
		t.Errorf("got %q, expected the categories %q", report.FormatLines(), expected)
	}
}

func TestOrderHistories(t *testing.T) {
	placed, initial, none := newPlace(1, 2, Acknowledged), newScannedOrder(0, 0), ScannedOrder{}
	for name, test := range map[string]struct {
		history  *Orders
		expected Category
	}{
		"valid":                       {buildHistory(0, newScannedOrder(1, 7), newRead(0, 1, Absent, 0), placed, newUpdate(3, 6, 7, Acknowledged), newRead(4, 5, 0, 0), newRead(7, 8, 1, 7)), ""},
		"refused place absent":        {buildHistory(0, none, newPlace(1, 2, Refused)), ""},
		"unknown place absent":        {buildHistory(0, none, newPlace(1, 2, Unknown)), ""},
		"unknown place applied late":  {buildHistory(0, initial, newPlace(1, 2, Unknown), newRead(3, 4, Absent, 0)), ""},
		"unknown update applied late": {buildHistory(1, newScannedOrder(2, 7), newUpdate(1, 2, 7, Unknown), newUpdate(3, 4, 8, Acknowledged), newRead(5, 6, 1, 8)), ""},
		"update races with place":     {buildHistory(0, initial, placed, Operation{Start: 1, End: 3, Kind: Update, Token: 7, Version: Absent}), ""},

		"lost order":                  {buildHistory(0, none, placed), Lost},
		"lost preloaded order":        {buildHistory(1, none), Lost},
		"lost observed unknown place": {buildHistory(0, none, newPlace(1, 2, Unknown), newRead(3, 4, 0, 0)), Lost},
		"lost update":                 {buildHistory(1, newScannedOrder(1, 8), newUpdate(1, 4, 7, Acknowledged), newUpdate(2, 3, 8, Acknowledged)), Lost},
		"reordered updates":           {buildHistory(1, newScannedOrder(2, 7), newUpdate(1, 2, 7, Acknowledged), newUpdate(3, 4, 8, Acknowledged)), Lost},
		"two tokens for one version":  {buildHistory(1, newScannedOrder(1, 8), newUpdate(1, 2, 7, Unknown), newUpdate(1, 2, 8, Unknown), newRead(3, 4, 1, 7)), Lost},

		"doubled row":            {buildHistory(1, ScannedOrder{RowCount: 2}), Doubled},
		"doubled item":           {buildHistory(1, ScannedOrder{RowCount: 1, ItemRowCount: 2, ItemMask: 1, ExpectedItemCount: 1}), Doubled},
		"doubled update":         {buildHistory(1, newScannedOrder(2, 7), newUpdate(1, 2, 7, Acknowledged)), Doubled},
		"doubled unknown update": {buildHistory(1, newScannedOrder(2, 7), newUpdate(1, 2, 7, Unknown), newUpdate(1, 2, 8, Unknown), newRead(3, 4, 1, 7)), Doubled},

		"refused place present":  {buildHistory(0, initial, newPlace(1, 2, Refused)), RefusedButPresent},
		"refused update present": {buildHistory(1, newScannedOrder(1, 7), newUpdate(1, 2, 7, Refused)), RefusedButPresent},

		"order without an item": {buildHistory(1, ScannedOrder{RowCount: 1, ItemRowCount: 1, ItemMask: 0b10, ExpectedItemCount: 2}), IncompleteOrder},
		"items without order":   {buildHistory(0, ScannedOrder{ItemRowCount: 1, ItemMask: 1}, newPlace(1, 2, Unknown)), IncompleteOrder},

		"scanned but not found by key": {buildHistory(1, initial, Operation{Start: 2 * time.Hour, End: 3 * time.Hour, Kind: Lookup, Version: Absent}), Misplaced},

		"read misses place":        {buildHistory(0, initial, placed, newRead(3, 4, Absent, 0)), StaleRead},
		"items read misses place":  {buildHistory(0, initial, placed, Operation{Start: 3, End: 4, Kind: ReadItems, Version: Absent}), StaleRead},
		"update misses place":      {buildHistory(0, initial, placed, Operation{Start: 3, End: 4, Kind: Update, Token: 7, Version: Absent}), StaleRead},
		"read misses update":       {buildHistory(1, newScannedOrder(1, 7), newUpdate(1, 2, 7, Acknowledged), newRead(3, 4, 0, 0)), StaleRead},
		"read goes back in time":   {buildHistory(1, newScannedOrder(1, 7), newUpdate(1, 9, 7, Acknowledged), newRead(2, 3, 1, 7), newRead(4, 5, 0, 0)), StaleRead},
		"read precedes its update": {buildHistory(1, newScannedOrder(1, 7), newRead(1, 2, 1, 7), newUpdate(3, 4, 7, Acknowledged)), WrongValue},
		"read precedes its place":  {buildHistory(0, initial, newRead(1, 2, 0, 0), newPlace(3, 4, Acknowledged)), WrongValue},
	} {
		t.Run(name, func(t *testing.T) { expectCategories(t, test.history.Check(), test.expected) })
	}
}

// Only Porcupine finds this: update 8 precedes the read, so the later update 9
// follows it, yet 9 is read first.
func TestPorcupineFindsWhatBoundsMiss(t *testing.T) {
	h := buildHistory(1, newScannedOrder(3, 7),
		newUpdate(1, 20, 7, Acknowledged), newUpdate(1, 3, 8, Acknowledged), newUpdate(4, 20, 9, Acknowledged),
		newRead(2, 6, 1, 9), newRead(7, 8, 2, 8))
	expectCategories(t, h.Check())
	h.Contended = []Key{testKey}
	expectCategories(t, h.Check(), NotLinearizable)
}

// simulateRegister returns a linearizable history with all three outcomes.
func simulateRegister(random *rand.Rand, operationCount int) *Orders {
	var operations []Operation
	var version int32
	var token uint32
	for index := range operationCount {
		point := time.Duration(100 + 10*index)
		start, end := point-time.Duration(random.IntN(15)), point+time.Duration(random.IntN(15))
		if random.IntN(2) == 0 {
			operations = append(operations, newRead(start, end, version, token))
			continue
		}
		update := newUpdate(start, end, uint32(index+1), []Outcome{Acknowledged, Acknowledged, Refused, Unknown}[random.IntN(4)])
		if update.Outcome == Unknown {
			update.Start, update.End = start-50, start-40 // The client gave up before it took effect.
		}
		if update.Outcome == Acknowledged || update.Outcome == Unknown && random.IntN(2) == 0 {
			version, token = version+1, update.Token
		}
		operations = append(operations, update)
	}
	h := buildHistory(1, newScannedOrder(version, token), operations...)
	h.Contended = []Key{testKey}
	return h
}

func TestSimulatedRegister(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := simulateRegister(random, 3000)
		expectCategories(t, h.Check())

		// A late read returns what a much earlier one did.
		var reads []*Operation
		for index := range h.Operations[0] {
			if operation := &h.Operations[0][index]; operation.Kind == Read {
				reads = append(reads, operation)
			}
		}
		slices.SortFunc(reads, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
		index := 50 + random.IntN(len(reads)-50)
		reads[index].Version, reads[index].Token = reads[index-50].Version, reads[index-50].Token
		expectCategories(t, h.Check(), StaleRead, NotLinearizable)
	}
}
