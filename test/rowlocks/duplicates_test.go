package rowlocks

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// After error 1062, a transaction must not commit two results of a join that differ by rows other than the duplicate.
func TestDuplicateKeepsCheckOfEmptyJoin(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	testmysql.Execute(t, testmysql.Open(t, c.FormatDSN(0, "")), "CREATE DATABASE shop")
	s := newScript(t, func(byte) string { return c.FormatDSN(0, "shop") })
	s.runLines(`
		a> CREATE TABLE orders (seller INT, id INT, amount INT, PRIMARY KEY (seller, id))
		a> CREATE TABLE items (seller INT, id INT, line INT, PRIMARY KEY (seller, id, line))
		a> INSERT INTO orders VALUES (1, 10, 1)
		a> INSERT INTO items VALUES (2, 20, 1), (2, 20, 2)`)
	for query, laterResult := range map[string]string{
		"SELECT a.id FROM orders a JOIN orders b ON b.amount > a.amount WHERE a.seller IN (1, 2) AND b.seller IN (1, 2)": "10",
		"SELECT i.line FROM orders o JOIN items i USING (seller, id) WHERE o.seller = 2 ORDER BY i.line":                 "1, 2",
	} {
		s.runLines(fmt.Sprintf(`
			b> DELETE FROM orders WHERE seller = 2
			a> BEGIN
			a> %[1]s => none
			b> INSERT INTO orders VALUES (2, 20, 2)
			a> INSERT INTO orders VALUES (2, 20, 2) => error 1062
			a> %[1]s => %[2]s`, query, laterResult))
		knownissue.Expect(t, "duplicate_drops_check_of_empty_join", func() error {
			result := runStatement(t.Context(), s.getSession('a').connection, "COMMIT")
			if !strings.HasPrefix(result, "error") {
				return knownissue.NewViolation("%s returned no row and then %s, and COMMIT succeeded", query, laterResult)
			}
			if !strings.HasPrefix(result, "error 1213") {
				return fmt.Errorf("COMMIT returned %s, expected error 1213", result)
			}
			return nil
		})
	}
}

// Django sends these statements for update_or_create on a queryset with a subquery.
func TestUpdateOrCreateWithSubquery(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	testmysql.Execute(t, testmysql.Open(t, c.FormatDSN(0, "")), "CREATE DATABASE shop")
	s := newScript(t, func(byte) string { return c.FormatDSN(0, "shop") })
	s.runLines(fmt.Sprintf(`
		a> CREATE TABLE sellers (id INT PRIMARY KEY, active INT)
		a> CREATE TABLE carts (id INT PRIMARY KEY, seller INT, buyer INT, total INT, UNIQUE (seller, buyer), KEY (seller))
		a> INSERT INTO sellers VALUES (1, 1)
		a> SET TRANSACTION ISOLATION LEVEL READ COMMITTED
		a> BEGIN
		a> %[1]s => none
		b> INSERT INTO carts VALUES (1, 1, 7, 1)
		a> INSERT INTO carts VALUES (2, 1, 7, 2) => error 1062`,
		"SELECT total FROM carts WHERE seller IN (SELECT id FROM sellers WHERE active = 1) AND seller = 1 AND buyer = 7 LIMIT 21 FOR UPDATE"))
	knownissue.Expect(t, "update_or_create_with_subquery_gets_1213", func() error {
		for _, statement := range []string{"UPDATE carts SET total = 2 WHERE seller = 1 AND buyer = 7", "COMMIT"} {
			result := runStatement(t.Context(), s.getSession('a').connection, statement)
			if strings.HasPrefix(result, "error 1213") {
				return knownissue.NewViolation("%s returned %s", statement, result)
			} else if strings.HasPrefix(result, "error") {
				return fmt.Errorf("%s returned %s", statement, result)
			}
		}
		return nil
	})
}
