package clients

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestGlobalIndexStaysUniqueAndSurvivesRestore(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, cluster.Options{RouterCount: 2})
	db := source.OpenDatabase(0, "")
	source.Execute(db, "CREATE DATABASE d", "CREATE TABLE d.users (id INT PRIMARY KEY, email VARCHAR(20) UNIQUE, n INT)")
	var writers sync.WaitGroup
	for worker := range 8 {
		connection, random := source.OpenDatabase(worker%2, "d"), rand.New(rand.NewPCG(uint64(worker), 0))
		writers.Go(func() {
			for step := range 100 {
				text := fmt.Sprintf([]string{
					"INSERT INTO users VALUES (%d, 'e%d', 0)", "REPLACE INTO users VALUES (%d, 'e%d', 1)",
					"DELETE FROM users WHERE id < %d AND email = 'e%d'", "UPDATE users SET id = %d WHERE email = 'e%d'",
					"INSERT INTO users VALUES (%d, 'e%d', 0) ON DUPLICATE KEY UPDATE n = n + 1",
				}[step%5], random.IntN(50), random.IntN(10))
				_, err := connection.Exec(text)
				refusal, _ := errors.AsType[*mysql.MySQLError](err)
				mayBeDuplicate := step%5 == 0 || step%5 == 3
				if err != nil && (refusal == nil || refusal.Number != 1213 && (refusal.Number != 1062 || !mayBeDuplicate)) {
					t.Errorf("%s: %v", text, err)
				}
			}
		})
	}
	source.Execute(db, "CREATE GLOBAL INDEX by_n ON d.users (n) COVERING (email)", "CREATE LOCAL INDEX l ON d.users (n)")
	writers.Wait()
	restored, directory := clustertest.Start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	for _, arguments := range [][]string{
		{"check", "--dir", source.Directory}, {"backup", "--dir", source.Directory, directory},
		{"restore", "--dir", restored.Directory, directory}, {"check", "--dir", restored.Directory},
	} {
		if output, err := clustertest.RunCommand(t, arguments...); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	db = restored.OpenDatabase(0, "d")
	var duplicateCount int
	var email, name, definition string
	if err := errors.Join(db.QueryRow("SHOW CREATE TABLE users").Scan(&name, &definition),
		db.QueryRow("SELECT COUNT(*) - COUNT(DISTINCT email), MIN(email) FROM users").Scan(&duplicateCount, &email),
	); err != nil || duplicateCount != 0 {
		t.Fatalf("%d duplicate emails, error %v", duplicateCount, err)
	}
	for _, expected := range []string{"(`email`) /*!99999 GLOBAL */", "COVERING (`email`)", " /*!99999 LOCAL */"} {
		if !strings.Contains(definition, expected) {
			t.Errorf("expected %s in\n%s", expected, definition)
		}
	}
	var notes string
	plan := db.QueryRow("EXPLAIN SELECT email FROM users WHERE n = 1")
	if err := plan.Scan(&name, &name, &name, &name, &name, &name, &notes); !strings.Contains(notes, "Covering") {
		t.Errorf("EXPLAIN has notes %q and error %v, expected Covering", notes, err)
	}
	_, err := db.Exec("INSERT INTO users VALUES (100, ?, 0)", email)
	if expected := "Duplicate entry '" + email + "' for key 'users.email'"; !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error %v, expected %s", err, expected)
	}
}

func TestLookupByUniqueGlobalIndexIsValidated(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE users (id INT PRIMARY KEY, email VARCHAR(20) UNIQUE, n INT)")
	for condition, concurrentChange := range map[string]string{
		"email = 'a'":           "REPLACE INTO users VALUES (2, 'a', 0)",
		"email = 'b'":           "INSERT INTO users VALUES (2, 'b', 0)",
		"email = 'a' AND n = 1": "UPDATE users SET n = 1 WHERE id = 1",
		"email IN ('A', 'b')":   "INSERT INTO users VALUES (2, 'B', 0)",
		"email IN ('0', 'a')":   "INSERT INTO users VALUES (2, '0', 0)",
	} {
		f.Execute(f.db, "DELETE FROM users", "INSERT INTO users VALUES (1, 'a', 0)")
		transaction, err := f.db.Begin()
		requireNoError(t, err)
		requireNoError(t, getError(transaction.Exec("SELECT * FROM users WHERE "+condition)))
		f.Execute(f.db, concurrentChange)
		requireNoError(t, getError(transaction.Exec("INSERT INTO order_items VALUES (1, 1, 1, 1)")))
		requireErrorCode(t, transaction.Commit(), sqlerror.Retryable)
	}
}
