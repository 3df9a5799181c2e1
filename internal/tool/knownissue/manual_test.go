package knownissue

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var scriptPattern = regexp.MustCompile(`^test/knownissues/testdata/(?:limits/)?(\w+)\.py$`)

func TestManualListsTheMarkedIssues(t *testing.T) {
	root := os.DirFS("../../..")
	findNames := func(pattern, path string) (names []string) {
		text, err := fs.ReadFile(root, path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
			names = append(names, string(match[1]))
		}
		return names
	}
	markedNames, listedNames := map[string]bool{}, map[string]bool{}
	for _, directory := range []string{"cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(root, directory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "node_modules" {
				return fs.SkipDir
			} else if match := scriptPattern.FindStringSubmatch(path); match != nil {
				markedNames[match[1]] = true
			} else if strings.HasSuffix(path, "_test.go") {
				for _, name := range findNames(`(?:knownissue\.Expect|expectSymptom)\([\w.]+, "(\w+)"`, path) {
					markedNames[name] = true
				}
			}
			return err
		}))
	}
	for _, name := range findNames("(?m)^\\| `(\\w+)` \\|", "README.md") {
		listedNames[name] = true
	}
	require.Equal(t, markedNames, listedNames)
}
