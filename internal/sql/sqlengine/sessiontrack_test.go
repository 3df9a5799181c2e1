package sqlengine

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSessionStateIsReported(t *testing.T) {
	t.Parallel()
	c := startFixture(t).connectToNewDatabase(t, "tracked")
	var reports []string
	c.options.ReportVariable = func(name, value string) { reports = append(reports, name+"="+value) }
	c.options.ReportDatabase = func(name string) { reports = append(reports, "database="+name) }
	for _, step := range [][2]string{
		{"SET NAMES binary", "character_set_client=binary character_set_connection=binary character_set_results=binary"},
		{"SET character_set_results = NULL", "character_set_results="},
		{"SET autocommit = 1, time_zone = '+01:00', sql_mode = '', @time_zone = 1", "autocommit=ON time_zone=+01:00"},
		{"SET time_zone = '+02:00', autocommit = 7", ""},
		{"USE tracked", "database=tracked"},
		{"USE missing", ""},
		{"DROP DATABASE tracked", "database="},
		{"SET session_track_schema = 0", ""},
		{"USE information_schema", ""},
		// These two differ from MySQL.
		{"SET character_set_client = utf8mb3", "character_set_client=utf8"},
		{"SET character_set_client = latin1", ""},

		{"SET session_track_system_variables = 'Transaction_Isolation, transaction_read_only', autocommit = 1", ""},
		{"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "transaction_isolation=READ-COMMITTED"},
		{"SET SESSION TRANSACTION READ ONLY", "transaction_read_only=ON"},
		{"SET TRANSACTION READ WRITE", ""},
		{"SET @@transaction_read_only = 0", ""},
		{"SET SESSION tx_read_only = 0", "transaction_read_only=OFF"},
		{"SET session_track_system_variables = '*'", "session_track_system_variables=*"},
	} {
		reports = nil
		_, _ = c.run(step[0]) // A failed statement must report nothing.
		slices.Sort(reports)
		assert.Equal(t, step[1], strings.Join(reports, " "), step[0])
	}
}
