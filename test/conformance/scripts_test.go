package conformance

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// insertIDPattern matches the reported id, which differs between servers because both leave gaps.
var insertIDPattern = regexp.MustCompile(`, id \d+$`)

var unpreparablePattern = regexp.MustCompile(`^((UN)?LOCK|LOAD|BEGIN$|ALTER VIEW)`)

// TestScriptsMatchMySQL runs each file of testdata, as text and as prepared statements.
//
// A line is a comment or one statement, in which "~" is the current database. `FILE "text"` sets the content of
// the file 'f' of LOAD DATA. A statement must succeed in MySQL, unless it ends with the comment "-- error".
func TestScriptsMatchMySQL(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	f := startFixture(t)
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".sql")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			runScript(t, f, name+"_text", string(content), false)
			runScript(t, f, name+"_prepared", string(content), true)
		})
	}
}

func runScript(t *testing.T, f *fixture, name, script string, isPrepared bool) {
	c := f.startComparison(t, name, "CREATE DATABASE ~; USE ~")
	var fileContent string
	mysql.RegisterReaderHandler(name, func() io.Reader { return strings.NewReader(fileContent) })
	defer mysql.DeregisterReaderHandler(name)
	for line := range strings.SplitSeq(script, "\n") {
		if quoted, isFile := strings.CutPrefix(line, "FILE "); isFile {
			var err error
			fileContent, err = strconv.Unquote(quoted)
			require.NoError(t, err, line)
			continue
		} else if line == "" || strings.HasPrefix(line, "--") {
			continue
		}
		statement, expectsError := strings.CutSuffix(line, " -- error")
		statement = strings.ReplaceAll(strings.TrimSuffix(statement, ";"), "INFILE 'f'", "INFILE 'Reader::"+name+"'")
		outcomes := c.run(statement, isPrepared && !unpreparablePattern.MatchString(statement))
		for index, outcome := range outcomes {
			outcomes[index] = insertIDPattern.ReplaceAllString(outcome, "")
			if strings.HasPrefix(statement, "ALTER TABLE") && strings.HasPrefix(outcome, "affected") {
				outcomes[index] = "" // MySQL counts the rows that it copies.
			}
		}
		require.Equal(t, expectsError, c.connections[0].lastError != nil, "%s: %v", line, c.connections[0].lastError)
		if difference := c.describeDifference(outcomes); difference != "" {
			t.Errorf("%s\n%s", line, difference)
		}
	}
}
