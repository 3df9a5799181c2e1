package simulation

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
)

// readBackup returns the values of all rows of the backup in directory.
func readBackup(directory string) map[rowID]int64 {
	manifest, err := backup.Verify(context.Background(), directory)
	requireSuccess("verify a backup", err)
	schemas, rows := map[uint32]*rowcodec.Schema{}, map[rowID]int64{}
	for _, table := range manifest.Catalog.Tables {
		schemas[table.Id], err = rowcodec.NewSchema(table)
		requireSuccess("compile a table of a backup", err)
	}
	for _, file := range manifest.Files {
		requireSuccess(
			"read a backup",
			backup.ReadDataFile(directory, file, func(tableID uint32, encoded []byte) error {
				row, err := schemas[tableID].DecodeRow(nil, encoded)
				if err == nil {
					id := rowID{schemas[tableID].Table.Name, row[0].Int(), row[1].Int(), row[2].Int()}
					rows[id] = row[valueColumn].Int()
				}
				return err
			}),
		)
	}
	return rows
}

// checkBackup takes a backup, which faults may prevent. It must have every transfer that
// was acknowledged before it began, and the balances that its ledger implies.
func (c *cluster) checkBackup() error {
	directory, err := os.MkdirTemp("", "hotsplit-simulation-backup")
	requireSuccess("create a directory", err)
	defer os.RemoveAll(directory)
	isRequired := map[*transfer]bool{}
	for _, t := range c.workloads.bank.transfers {
		isRequired[t] = t.outcome == acknowledged
	}
	ctx, cancel := context.WithTimeout(context.Background(), protocol.MaxBackupPause/2)
	defer cancel()
	if _, err := backup.Create(
		ctx,
		backup.Config{Pool: c.pool, Controller: c.control, Directory: directory},
	); err != nil {
		return err
	}
	rows, changes := readBackup(directory), map[rowID]int64{}
	for _, t := range c.workloads.bank.transfers {
		if _, isIncluded := rows[t.ledgerID]; isIncluded {
			changes[t.from] -= t.amount
			changes[t.to] += t.amount
		} else if isRequired[t] {
			failf("a backup lacks the acknowledged transfer %+v", *t)
		}
	}
	for index := range int64(accountCount) {
		if id := getAccountID(index); rows[id] != initialBalance+changes[id] {
			failf("account %v has %d in a backup, whose ledger implies %d", id, rows[id], initialBalance+changes[id])
		}
	}
	c.counts["backups"]++
	return nil
}

func TestBackupsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		c := startCluster(drawOptions())
		c.workloads.start(100 * time.Millisecond)
		j := &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		repeatFor(8*time.Second, map[time.Duration]func(){
			400 * time.Millisecond: c.reshapeRandomly,
			2 * time.Second:        func() { chooseOne(allFaults...).inject(j) },
			300 * time.Millisecond: func() { logf("backup: %v", c.checkBackup()) },
		})
		j.forgetLostDisksIfBlocked()
		waitUntil("take a backup", recoveryTimeout, c.checkBackup)
		c.verifyAndReport()
	})
}
