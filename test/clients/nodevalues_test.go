package clients

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// The expected values in this file are those of MySQL 8.4.

func TestQuotientOfJavaScriptNumbers(t *testing.T) {
	f := startShop(t, cluster.Options{})
	output := runProgram(t, "", "node", "testdata/node/execute.js", f.host, f.port, `[
		["CREATE TABLE t (id INT PRIMARY KEY, half INT, product INT, quantity INT UNSIGNED)"], ["INSERT INTO t VALUES (1, 0, 0, 10)"],
		["UPDATE t SET half = ? / ?, product = quantity * (? / ?)", [5, 2, -6, 2]], ["SELECT half, product FROM t"]]`)
	requireEqual(t, output, "3|-30\n")
}

func TestNodeMySQL2AfterSetNamesBinary(t *testing.T) {
	f := startShop(t, cluster.Options{})
	output := runProgram(t, "", "node", "testdata/node/execute.js", f.host, f.port, `[
		["CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) CHARACTER SET latin1)"], ["SET NAMES binary"],
		["INSERT INTO t VALUES (1, 'é')"], ["SELECT HEX(name) FROM t"]]`)
	requireEqual(t, output, "E9\n")
}

// mysql2 would encode the emoji as two surrogates after a report of utf8mb3.
func TestNodeMySQL2KeepsEmojiAfterSetNamesUTF8(t *testing.T) {
	f := startShop(t, cluster.Options{})
	output := runProgram(t, "", "node", "testdata/node/execute.js", f.host, f.port, `[
		["CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9))"], ["SET NAMES binary"], ["SET NAMES utf8"],
		["INSERT INTO t VALUES (1, '😀')"], ["SELECT HEX(name) FROM t"]]`)
	requireEqual(t, output, "F09F9880\n")
}
