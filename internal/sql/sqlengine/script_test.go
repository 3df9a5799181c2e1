package sqlengine

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var rewritesScripts = flag.Bool("rewrite", false, "replace the expected output in testdata by the actual output")

const outputSeparator = "----"

// TestScripts runs each file of testdata in a database of its own.
//
// A line is a comment or one statement, which must succeed. A statement that is
// followed by "----" must instead produce the lines up to the next empty line.
// The prefix "user> " runs a statement as that user on the second engine.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	f := startFixture(t)
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".txt")
		t.Run(name, func(t *testing.T) { runScript(t, f, path, "test_"+name) })
	}
}

func runScript(t *testing.T, f *fixture, path, database string) {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	clients := map[string]*client{"": f.connectToNewDatabase(t, database)}
	var rewritten []string
	for block := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
		input, expected, hasOutput := strings.Cut(block, "\n"+outputSeparator)
		lines := strings.Split(input, "\n")
		for index, line := range lines {
			user, statement, hasUser := strings.Cut(line, "> ")
			if !hasUser || strings.Contains(user, " ") {
				user, statement = "", line
			}
			if clients[user] == nil {
				clients[user] = f.connect(t, 1, user)
				clients[user].mustRun("USE " + database)
			}
			if engine := f.engines[1]; user != "" { // As on a router that has learned of each change in time.
				engine.enforcedVersion.Store(engine.getAccounts().version)
			}
			switch {
			case strings.HasPrefix(line, "#"):
			case !hasOutput || index < len(lines)-1:
				clients[user].mustRun(statement)
			case *rewritesScripts:
				actual, _ := clients[user].run(statement)
				input += "\n" + outputSeparator + "\n" + actual
			default:
				clients[user].expect(statement, strings.TrimPrefix(expected, "\n"))
			}
		}
		rewritten = append(rewritten, input)
	}
	if *rewritesScripts {
		if err := os.WriteFile(path, []byte(strings.Join(rewritten, "\n\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
