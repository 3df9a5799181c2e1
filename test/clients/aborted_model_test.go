package clients

import (
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var abortSeedCount = flag.Int("abort-seeds", 800, "number of sessions in TestRandomSessionsAfterConflict")

// intendedTransaction is a transaction that the client would get if none of its statements failed.
type intendedTransaction struct {
	// entryIDs excludes the inserts that ROLLBACK TO has undone.
	entryIDs    []int
	isCommitted bool
	// hasError says that one of its statements has failed or was skipped.
	hasError bool
}

// modelStatement is a statement and the transactions that it starts, continues or ends.
type modelStatement struct {
	text         string
	transactions []*intendedTransaction
}

// sessionModel generates statements, and follows MySQL's rules for the transactions that they form.
type sessionModel struct {
	*rand.Rand
	seed, entryCount int
	isAutocommit     bool
	open             *intendedTransaction
	// savepoint is an index of open.entryIDs, or -1.
	savepoint    int
	transactions []*intendedTransaction
	statements   []modelStatement
}

var preparedControlStatements = []string{"BEGIN", "COMMIT", "ROLLBACK", "SET autocommit = 0", "SET autocommit = 1", "SET autocommit = ?"}

func (m *sessionModel) startTransaction() {
	m.open, m.savepoint = &intendedTransaction{}, -1
	m.transactions = append(m.transactions, m.open)
}

func (m *sessionModel) endTransaction(isCommitted bool) {
	if m.open != nil {
		m.open.isCommitted, m.open = isCommitted, nil
	}
}

// addStatement appends text, whose effect is that of the plain statement effect.
func (m *sessionModel) addStatement(text, effect string) {
	statement := modelStatement{text: text, transactions: []*intendedTransaction{m.open}}
	switch effect {
	case "BEGIN", "COMMIT AND CHAIN", "ROLLBACK AND CHAIN":
		m.endTransaction(effect != "ROLLBACK AND CHAIN")
		m.startTransaction()
	case "COMMIT", "ROLLBACK":
		m.endTransaction(effect == "COMMIT")
	case "SET autocommit = 0":
		m.isAutocommit = false
	case "SET autocommit = 1":
		if !m.isAutocommit {
			m.endTransaction(true)
		}
		m.isAutocommit = true
	case "ROLLBACK TO s":
		m.open.entryIDs = m.open.entryIDs[:m.savepoint]
	case "INSERT", "SAVEPOINT s", "access":
		isAlone := m.open == nil && m.isAutocommit
		if m.open == nil {
			m.startTransaction()
		}
		switch effect {
		case "INSERT":
			m.open.entryIDs = append(m.open.entryIDs, m.entryCount)
		case "SAVEPOINT s":
			m.savepoint = len(m.open.entryIDs)
		}
		if statement.transactions = append(statement.transactions, m.open); isAlone {
			m.endTransaction(true)
		}
	}
	statement.transactions = append(statement.transactions, m.open)
	m.statements = append(m.statements, statement)
}

func (m *sessionModel) formatInsert() string {
	m.entryCount++
	return fmt.Sprintf("INSERT INTO entries VALUES (%d, %d)", m.seed, m.entryCount)
}

func (m *sessionModel) addRandomStatement() {
	switch choice := m.IntN(24); {
	case choice < 7:
		m.addStatement(m.formatInsert(), "INSERT")
	case choice < 17:
		index := m.IntN(len(preparedControlStatements) - 1)
		effect := preparedControlStatements[index]
		forms := []string{effect, effect, effect, fmt.Sprint("EXECUTE p", index)}
		if value, isSet := strings.CutPrefix(effect, "SET autocommit = "); isSet {
			forms = append(forms, "SET autocommit = @v"+value, "EXECUTE p5 USING @v"+value)
		}
		form := m.IntN(len(forms) + 1)
		if form == len(forms) {
			name := fmt.Sprint("q", len(m.statements)%3)
			m.addStatement("PREPARE "+name+" FROM '"+effect+"'", "")
			m.addStatement("EXECUTE "+name, effect)
		} else {
			m.addStatement(forms[form], effect)
		}
	case choice < 18:
		text := []string{"COMMIT AND CHAIN", "ROLLBACK AND CHAIN"}[m.IntN(2)]
		m.addStatement(text, text)
	case choice < 19:
		m.addStatement("DROP TABLE IF EXISTS missing", "COMMIT")
	case choice < 20:
		m.addStatement("LOCK TABLES counters READ", "COMMIT")
		m.addStatement("UNLOCK TABLES", "COMMIT")
	case choice < 22 && m.open != nil && m.savepoint >= 0:
		m.addStatement("ROLLBACK TO s", "ROLLBACK TO s")
	case choice < 22:
		m.addStatement("SAVEPOINT s", "SAVEPOINT s")
	default:
		m.addStatement(fmt.Sprint("UPDATE counters SET total = 0 WHERE id = ", m.seed), "access")
	}
}

// modelClient runs a sessionModel's statements on one connection.
type modelClient struct {
	*sessionModel
	t          *testing.T
	connection *sql.Conn
	log        []string
}

// runQuery sends text, at random as a prepared statement of the binary protocol.
func (c *modelClient) runQuery(text string) error {
	var err error
	if strings.Contains(text, ";") || strings.HasPrefix(text, "EXECUTE") || strings.HasPrefix(text, "PREPARE") || c.IntN(3) > 0 {
		_, err = c.connection.ExecContext(c.t.Context(), text)
	} else if prepared, prepareErr := c.connection.PrepareContext(c.t.Context(), text); prepareErr != nil {
		err = prepareErr
	} else {
		defer prepared.Close()
		_, err = prepared.ExecContext(c.t.Context())
	}
	c.log = append(c.log, fmt.Sprintf("%s -- %.60s", text, fmt.Sprint(err)))
	return err
}

// runStatements sends the pending statements in random groups, and reports whether all have succeeded.
func (c *modelClient) runStatements(stopsAtError bool) bool {
	hasError := false
	for len(c.statements) > 0 {
		group := c.statements[:min(len(c.statements), []int{1, 1, 2, 3, 5}[c.IntN(5)])]
		c.statements = c.statements[len(group):]
		var texts []string
		for _, statement := range group {
			texts = append(texts, statement.text)
		}
		if (!hasError || !stopsAtError) && c.runQuery(strings.Join(texts, "; ")) == nil {
			continue
		}
		hasError = true
		for _, statement := range group {
			for _, transaction := range statement.transactions {
				if transaction != nil {
					transaction.hasError = true
				}
			}
		}
	}
	return !hasError
}

// retryTransaction repeats a transaction without ROLLBACK, until it commits or the router closes the connection.
func (c *modelClient) retryTransaction() {
	const maxAttemptCount = 5
	format := []string{"BEGIN; %s; COMMIT", "SET autocommit = 0; %s; COMMIT; SET autocommit = 1", "SET autocommit = 1; %s; COMMIT", "%s; COMMIT"}[c.IntN(4)]
	for range maxAttemptCount {
		err := c.runQuery(fmt.Sprintf(format, c.formatInsert()))
		c.transactions = append(c.transactions, &intendedTransaction{entryIDs: []int{c.entryCount}, isCommitted: true, hasError: err != nil})
		if _, isRefusal := errors.AsType[*mysql.MySQLError](err); !isRefusal {
			return
		}
	}
	c.t.Errorf("%d retries have failed:\n%s", maxAttemptCount, strings.Join(c.log, "\n"))
}

// checkEntries requires that each transaction is stored whole or not at all, and whole if it was acknowledged.
func (m *sessionModel) checkEntries(storedIDs []string) error {
	for _, transaction := range m.transactions {
		previousCount := len(storedIDs)
		for _, id := range transaction.entryIDs {
			storedIDs = slices.DeleteFunc(storedIDs, func(stored string) bool { return stored == fmt.Sprint(id) })
		}
		storedCount := previousCount - len(storedIDs)
		isWhole := storedCount == len(transaction.entryIDs) && transaction.isCommitted
		if !isWhole && (storedCount > 0 || transaction.isCommitted && !transaction.hasError) {
			return fmt.Errorf("%d entries of %+v are stored", storedCount, *transaction)
		}
	}
	if len(storedIDs) > 0 {
		return fmt.Errorf("entries %v are stored despite ROLLBACK TO", storedIDs)
	}
	return nil
}

// TestRandomSessionsAfterConflict gives the first transaction of each session error 1213. Three of four clients
// have queued their remaining statements. The others stop at the error and retry without ROLLBACK.
func TestRandomSessionsAfterConflict(t *testing.T) {
	const workerCount = 16
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE counters (id INT PRIMARY KEY, total INT)", "CREATE TABLE entries (seed INT, id INT, PRIMARY KEY (seed, id))")
	for worker := range workerCount {
		t.Run(fmt.Sprint("worker ", worker), func(t *testing.T) {
			t.Parallel()
			db := testmysql.Open(t, "root@tcp("+f.Routers[0].Address+")/shop?multiStatements=true")
			db.SetMaxIdleConns(0)
			for seed := worker; seed < *abortSeedCount && !t.Failed(); seed += workerCount {
				runRandomSession(t, f.db, db, seed)
			}
		})
	}
}

func runRandomSession(t *testing.T, other, db *sql.DB, seed int) {
	connection, err := db.Conn(t.Context())
	requireNoError(t, err)
	defer connection.Close()
	c := &modelClient{t: t, connection: connection}
	c.sessionModel = &sessionModel{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), seed: seed, isAutocommit: true}
	c.addStatement("SET @v0 = 0, @v1 = 1", "")
	for index, text := range preparedControlStatements {
		c.addStatement(fmt.Sprintf("PREPARE p%d FROM '%s'", index, text), "")
	}
	for _, text := range [][]string{{"BEGIN"}, {"SET autocommit = 0"}, {"SET autocommit = 0", "BEGIN"}}[c.IntN(3)] {
		c.addStatement(text, text)
	}
	c.addStatement(fmt.Sprint("SELECT total FROM counters WHERE id = ", seed), "access")
	c.addStatement(c.formatInsert(), "INSERT")
	if !c.runStatements(true) {
		t.Fatalf("seed %d: the setup has failed:\n%s", seed, strings.Join(c.log, "\n"))
	}
	testmysql.Execute(t, other, fmt.Sprintf("INSERT INTO counters VALUES (%d, 1)", seed))
	for range 12 {
		c.addRandomStatement()
	}
	if stopsAtError := c.IntN(4) == 0; !c.runStatements(stopsAtError) && stopsAtError {
		c.retryTransaction()
	}
	storedIDs := strings.Fields(queryText(t, other, fmt.Sprint("SELECT id FROM entries WHERE seed = ", seed)))
	if err := c.checkEntries(slices.Clone(storedIDs)); err != nil {
		t.Errorf("seed %d: %v; stored %v\n%s", seed, err, storedIDs, strings.Join(c.log, "\n"))
	}
}
