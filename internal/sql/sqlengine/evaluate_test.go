package sqlengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testSetReadsOneSnapshot commits a transfer while a SET sleeps between its two subqueries.
func testSetReadsOneSnapshot(t *testing.T, f *fixture, c *client) {
	other := c.connectToOtherEngine(f)
	c.mustRun("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)")
	c.mustRun("INSERT INTO accounts VALUES (1, 100), (2, 0)")
	other.getTable("accounts")
	output := make(chan string)
	go func() {
		other.runUntilApplied("SET @a = (SELECT balance FROM accounts WHERE id = 1), @wait = SLEEP(0.4), " +
			"@b = (SELECT balance FROM accounts WHERE id = 2)")
		output <- other.runUntilApplied("SELECT @a + @b")
	}()
	time.Sleep(100 * time.Millisecond) // Any other timing must give the same total.
	c.runUntilApplied("UPDATE accounts SET balance = 50")
	require.Equal(t, "100", <-output)
}
