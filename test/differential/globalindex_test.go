package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// Each $name is replaced by one of the alternatives of indexTerms.
var (
	indexStatements = []string{
		"INSERT INTO orders VALUES $row", "INSERT INTO orders VALUES $row", "INSERT INTO orders VALUES $row, $row",
		"INSERT IGNORE INTO orders VALUES $row, $row, $row", "REPLACE INTO orders VALUES $row, $row",
		"INSERT INTO orders VALUES $row, $row ON DUPLICATE KEY UPDATE $assignment",
		"UPDATE orders SET $assignment WHERE $condition", "UPDATE orders SET $assignment WHERE $key",
		"UPDATE orders SET id = $id WHERE $key", "DELETE FROM orders WHERE $key",
		"DELETE FROM orders WHERE $condition ORDER BY seller, id LIMIT 2",
		"SELECT $columns FROM orders WHERE $condition $lock", "SELECT $columns FROM orders WHERE $condition",
		"SELECT * FROM orders WHERE buyer = $small AND total > $small ORDER BY day DESC, seller DESC, id DESC LIMIT 2 $lock",
		"SELECT day, id, total FROM orders WHERE buyer IN (1, $small) ORDER BY buyer, day, seller, id LIMIT 4",
		"SELECT a.id, b.note FROM orders a JOIN orders b ON b.buyer = a.seller WHERE a.seller = $small",
	}
	indexTerms = map[string]string{
		"$row":      "($small, $id, $nullable, $nullable, $ref, $nullable, $small, $id)",
		"$small":    "1|2|3|4",
		"$id":       "$small$small",
		"$nullable": "$small|$small|$small|NULL",
		"$ref":      "'r$id'|'R$id'|'s$id'|NULL",
		"$key":      "seller = $small AND id = $id",
		"$columns":  "*|COUNT(*)|id, total|ref, seller|note",
		"$lock":     "|FOR UPDATE|FOR SHARE|FOR UPDATE SKIP LOCKED",
		"$assignment": "ref = $ref|buyer = $nullable|day = $nullable, token = $nullable|total = total + 1|" +
			"note = note + 1|buyer = buyer + 1|ref = UPPER(ref)",
		"$condition": "ref = $ref|ref IN ($ref, $ref, $ref)|buyer = $small|buyer = $small AND day >= $small|" +
			"seller = $small AND token = $small|ref IS NULL|buyer > 3|buyer = $small AND day IS NULL|" +
			"seller = 1 OR seller = $small AND token = $small",
	}
	termPattern = regexp.MustCompile(`\$[a-z]+`)
)

func (g *generator) expandTerms(text string) string {
	return termPattern.ReplaceAllStringFunc(text, func(name string) string {
		return g.expandTerms(g.pickFrom(indexTerms[name]))
	})
}

func TestGlobalIndexesMatchMySQL(t *testing.T) {
	referenceAddress := testmysql.StartMySQL(t)
	hotsplit := clustertest.Start(t, cluster.Options{RouterCount: 2})
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, fmt.Sprint(seed), referenceAddress, hotsplit)
			s.generator = &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
			defer s.saveScript(seed)
			s.runIndexStatements()
		})
	}
}

func (s *scenario) runIndexStatements() {
	s.tables = []*table{{name: "orders"}}
	s.check(statement{text: `CREATE TABLE orders (seller INT, id INT, buyer INT, day INT, ref VARCHAR(9) UNIQUE,
		token INT, total INT, note INT, PRIMARY KEY (seller, id), UNIQUE KEY by_token (seller, token),
		/*!99999 GLOBAL */ KEY by_buyer (buyer, day) /*!99999 COVERING (total) */)`})
	for range *stepCount {
		switch choice := s.IntN(200); {
		case choice < 4 && !s.isInTransaction:
			s.check(statement{table: s.tables[0], text: s.pickFrom("TRUNCATE orders|ALTER TABLE orders DROP KEY by_token|" +
				"ALTER TABLE orders ADD UNIQUE by_token (seller, token)|ALTER TABLE orders MODIFY buyer BIGINT FIRST|" +
				"ALTER TABLE orders DROP KEY by_buyer, ADD KEY by_buyer (buyer, day) /*!99999 COVERING (total) */")})
			s.check(statement{text: "ALTER TABLE orders MODIFY buyer BIGINT AFTER id"})
		case choice < 10 || s.isInTransaction && choice < 40:
			s.changeTransaction()
		default:
			text := s.expandTerms(pick(s.generator, indexStatements))
			if strings.HasPrefix(text, "SELECT") {
				s.check(statement{text: text, isQuery: true, isOrdered: strings.Contains(text, "ORDER BY")})
			} else {
				s.check(statement{text: text, table: s.tables[0]})
			}
		}
	}
}
