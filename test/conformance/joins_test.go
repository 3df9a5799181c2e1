package conformance

import (
	"strconv"
	"testing"
)

// joinGrammar mixes inner and outer joins whose conditions name any earlier table, so that the planner reorders them.
var joinGrammar = map[string][]string{
	"query": {"SELECT w.id, x.id, y.id, z.id FROM $from$where ORDER BY 1, 2, 3, 4"},
	"from": {
		"t w $join u x ON $wx $join t y ON $xy $join u z ON $yz",
		"t w LEFT JOIN u x ON $wx JOIN t y ON y.$column = x.$column $join u z ON $yz",
		"t w $join (u x $join t y ON y.$column = x.$column) ON $wx $join u z ON $yz",
		"u z JOIN (t w $join u x ON $wx $join t y ON $xy) ON $yz",
		"(t w $join u x ON $wx) $join (t y $join u z ON z.$column = y.$column) ON $yz",
	},
	"join": {"JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"},
	"wx":   {"x.$column = w.$column", "x.$column = w.$column", "x.id = 2", "x.a < w.id"},
	"xy":   {"y.$column = x.$column", "y.$column = w.$column", "y.id = COALESCE(x.a, 1)", "x.a IN (SELECT v.a FROM u v WHERE v.id = y.id)"},
	"yz": {
		"z.$column = x.$column", "z.$column = y.$column", "z.$column = w.$column", "z.a <=> x.a", "z.id = x.a AND z.a > w.a",
		"EXISTS (SELECT 1 FROM u v WHERE v.id = z.id AND v.a = x.a)",
	},
	"where":  {"", "", " WHERE x.id IS NULL", " WHERE z.id > 1", " WHERE y.id = 2", " WHERE w.a = x.a OR x.a IS NULL"},
	"column": {"id", "a"},
}

func TestJoinOrdersMatchMySQL(t *testing.T) {
	const queryCount = 300
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c := f.startComparison(t, strconv.Itoa(g.seed), querySetup)
		for range queryCount {
			query := g.expand(joinGrammar, "query")
			if outcomes := c.run(query, g.IntN(2) == 0); !isAnswer(outcomes[0]) || c.describeDifference(outcomes) != "" {
				t.Errorf("%s\n%q", query, outcomes)
			}
		}
	})
}
