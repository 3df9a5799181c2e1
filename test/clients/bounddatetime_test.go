package clients

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// The expected values are those of MySQL 8.4.
func TestBoundDateTimeBesideTimeIsReadAsTime(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE shifts (id INT PRIMARY KEY, opens TIME)")
	for statement, expected := range map[string]string{
		"DELETE FROM shifts WHERE opens NOT BETWEEN ? AND ?":        "09:30:00 10:30:00 NULL",
		"DELETE FROM shifts WHERE (id, opens) IN ((1, ?), (2, ?))":  "30:00:00 -01:00:00 NULL",
		"DELETE FROM shifts WHERE (opens, id) > (?, 1)":             "09:30:00 -01:00:00 NULL",
		"DELETE FROM shifts WHERE opens NOT IN (?, TIME(id))":       "09:30:00 NULL",
		"DELETE FROM shifts WHERE NULLIF(opens, ?) IS NULL":         "10:30:00 30:00:00 -01:00:00",
		"DELETE FROM shifts WHERE opens = COALESCE(?, opens)":       "10:30:00 30:00:00 -01:00:00 NULL",
		"UPDATE shifts SET opens = COALESCE(opens, ?)":              "09:30:00 10:30:00 30:00:00 -01:00:00 09:30:00",
		"UPDATE shifts SET opens = COALESCE(opens, COALESCE(?, ?))": "09:30:00 10:30:00 30:00:00 -01:00:00 09:30:00",
		"UPDATE shifts SET opens = IF(id = 2, ?, opens)":            "09:30:00 09:30:00 30:00:00 -01:00:00 NULL",
		"UPDATE shifts SET opens = GREATEST(opens, ?)":              "09:30:00 10:30:00 30:00:00 09:30:00 NULL",
	} {
		output := runProgram(t, "", "node", "testdata/node/bound_time.js", f.host, f.port, statement)
		assert.Equal(t, strings.Repeat(expected+"\n", 2), output, statement)
	}
}
