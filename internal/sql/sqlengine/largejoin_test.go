package sqlengine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// A snapshot waits for the prepared writes in its spans. Each query returns more rows than the router holds back.
func TestLargeJoinDoesNotWaitForOtherSellers(t *testing.T) {
	const rowCount, batchRowCount, otherSeller = 21_000, 3000, 9
	f, network := startFixture(t), &hookedNetwork{}
	setup := f.connectToNewDatabase(t, "joins")
	setup.mustRun("CREATE TABLEGROUP joins")
	for _, name := range []string{"orders", "items"} {
		setup.mustRun("CREATE TABLE " + name + " (seller_id INT, id INT, code INT, PRIMARY KEY (seller_id, id)) PARTITION BY KEY (seller_id, id) TABLEGROUP = joins")
		for first := 0; first < rowCount; first += batchRowCount {
			setup.mustRun("INSERT INTO " + name + " (seller_id, id) VALUES " + formatList(batchRowCount, func(index int) string { return fmt.Sprintf("(1, %d)", first+index) }))
		}
		setup.mustRun(fmt.Sprintf("INSERT INTO %s (seller_id, id) VALUES (2, 0), (%d, 0)", name, otherSeller))
	}
	setup.mustRun("CREATE GLOBAL INDEX by_code ON items (code)")
	engine := f.startEngineWith(t, network, time.Minute)
	engine.statementMemoryBytes = DefaultStatementMemoryBytes
	c := f.connectToEngine(t, engine, "root")
	c.mustRun("USE joins")
	otherPrefix := string(c.listExtents("SELECT * FROM items")[0].Scan.Schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(otherSeller)}))
	isPinOfOtherSeller := func(read *protocol.ReadRequest, _ *protocol.WriteRequest) bool {
		for bounds := range slices.Chunk(read.GetPin().GetSpanBounds(), 2) {
			if string(bounds[0]) <= otherPrefix && otherPrefix < string(bounds[1]) {
				return true
			}
		}
		return false
	}
	pinsOtherSeller := func(text string, expectedRowCount int, parameters ...rowcodec.Value) bool {
		network.replaceHooks(requestHook{isPinOfOtherSeller, func() {}})
		output := c.mustRun(text, parameters...)
		require.Equal(t, expectedRowCount, strings.Count(output, "\n")+1, text)
		require.NotContains(t, output, "NULL", text)
		return network.replaceHooks() == 0
	}
	const join = "SELECT i.id FROM orders o LEFT JOIN items i USING (seller_id, id) "
	for text, expectedRowCount := range map[string]int{
		"SELECT i.id FROM orders o JOIN items i USING (seller_id, id) WHERE o.seller_id = 1":                                rowCount,
		join + "WHERE o.seller_id IN (1, 2)":                                                                                rowCount + 1,
		join + "LEFT JOIN orders p ON p.seller_id = i.seller_id AND p.id = i.id WHERE o.seller_id = 1":                      rowCount,
		"SELECT i.id FROM orders o LEFT JOIN items i ON i.seller_id = 1 AND i.id = o.id WHERE o.seller_id = 1":              rowCount,
		"SELECT (SELECT id FROM items i WHERE i.seller_id = o.seller_id AND i.id = o.id) FROM orders o WHERE seller_id = 1": rowCount,
	} {
		require.False(t, pinsOtherSeller(text, expectedRowCount), text)
	}
	for _, seller := range []rowcodec.Value{rowcodec.NewDouble(1), rowcodec.NewString("1")} {
		require.False(t, pinsOtherSeller(join+"WHERE o.seller_id = ?", rowCount, seller), "seller_id = %v", seller)
	}
	require.True(t, pinsOtherSeller(join+"WHERE o.seller_id = 1 OR o.id = 0", rowCount+2))
	require.Nil(t, c.listExtents(join + "WHERE o.seller_id = 1 AND o.code IS NULL AND EXISTS (SELECT 1 FROM items j WHERE j.seller_id = o.seller_id AND j.code = o.id)")[2].Ranges,
		"a lookup through a global index reads other sellers")

	const derivedJoin = "SELECT i.id FROM (SELECT * FROM %s) o LEFT JOIN items i USING (seller_id, id)"
	require.False(t, pinsOtherSeller(fmt.Sprintf(derivedJoin, "orders WHERE seller_id = 1"), rowCount))
	require.False(t, pinsOtherSeller(fmt.Sprintf(derivedJoin, "(SELECT id, seller_id FROM orders WHERE seller_id IN (1, 2)) p"), rowCount+1))
	require.True(t, pinsOtherSeller(fmt.Sprintf(derivedJoin, "orders WHERE seller_id = 1 UNION ALL SELECT * FROM orders WHERE id = 0 AND seller_id > 1"), rowCount+2))

	c.mustRun("DROP INDEX by_code ON items")
	for first := 0; first < rowCount; first += batchRowCount {
		c.mustRun(fmt.Sprintf("UPDATE items SET code = id WHERE seller_id = 1 AND id BETWEEN %d AND %d", first, first+batchRowCount-1))
	}
	c.mustRun("CREATE UNIQUE INDEX by_seller_code ON items (seller_id, code)")
	require.False(t, pinsOtherSeller(join+"WHERE o.seller_id = 1", rowCount))
	require.False(t, pinsOtherSeller("SELECT i.id FROM orders o LEFT JOIN items i ON i.seller_id = o.seller_id AND i.code = o.id WHERE o.seller_id = 1", rowCount))
}

// Each seller has more rows than a join looks up before it caches the table.
func TestJoinCacheOfPredictedSellersHasEveryMatch(t *testing.T) {
	const rowsPerSeller = 1100
	c := startFixture(t).connectToNewDatabase(t, "predictions")
	for index, test := range []struct {
		outerType, innerType string
		outerSellers         []string
		innerSellers         []string
		condition            string
		matchingSellerCount  int
	}{
		{"INT", "INT", []string{"1", "2", "3"}, []string{"1", "2", "3"}, "o.s BETWEEN 1 AND 2", 2},
		{"BIGINT", "INT UNSIGNED", []string{"-1", "1", "5000000000"}, []string{"1", "4294967295"}, "o.s IN (-1, 1, 5000000000)", 1},
		{"DECIMAL(3,1)", "INT", []string{"1", "1.5"}, []string{"1", "2"}, "o.s IN (1, 1.5)", 1},
		{"INT", "VARCHAR(9)", []string{"1"}, []string{"'1'", "'01'"}, "o.s = 1", 2},
		{"VARCHAR(9)", "INT", []string{"'1'", "'01'", "'2'"}, []string{"1", "2"}, "o.s = 1 OR o.s = '2'", 3},
		{"VARCHAR(9)", "VARCHAR(9)", []string{"'A'", "'b'"}, []string{"'a'", "'b'"}, "o.s = 'á'", 1},
		// A double equals several BIGINT values, so the lookups leave the predicted sellers.
		{"DOUBLE", "BIGINT", []string{"1", "9007199254740992"}, []string{"1", "9007199254740992"}, "o.s IN (1, 9007199254740992)", 2},
		// The condition has 'a', and the matching rows have 'A'.
		{"VARCHAR(9)", "VARCHAR(9) COLLATE utf8mb4_bin", []string{"'A'"}, []string{"'A'", "'a'"}, "o.s = 'a'", 1},
		{"VARCHAR(9)", "VARBINARY(9)", []string{"'A'"}, []string{"'A'", "'a'"}, "o.s = 'a'", 1},
	} {
		createTable := func(name, columnType string, sellers []string) {
			c.mustRun(fmt.Sprintf("CREATE TABLE %s%d (s %s, id INT, PRIMARY KEY (s, id)) PARTITION BY KEY (s, id) PARTITIONS 1", name, index, columnType))
			c.mustRun(fmt.Sprintf("INSERT INTO %s%d VALUES ", name, index) + formatList(rowsPerSeller*len(sellers), func(row int) string {
				return fmt.Sprintf("(%s, %d)", sellers[row/rowsPerSeller], row%rowsPerSeller)
			}))
		}
		createTable("o", test.outerType, test.outerSellers)
		createTable("i", test.innerType, test.innerSellers)
		text := fmt.Sprintf("SELECT COUNT(i.id) FROM o%d o LEFT JOIN i%[1]d i ON i.s = o.s AND i.id = o.id WHERE %s", index, test.condition)
		c.expect(text, fmt.Sprint(test.matchingSellerCount*rowsPerSeller))
	}
}
