package catalog

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// A session table belongs to the session that holds the named lock in its name, and the controller drops it
// once that lock is free. See journal/session-tables.md.
const (
	// TemporaryPrefix starts the name of a temporary table. Only its session sees it, and the change feed omits it.
	TemporaryPrefix = "#tmp-"
	// StagingPrefix starts the name of a table that CREATE TABLE ... SELECT fills and then renames.
	StagingPrefix = "#new-"
)

const sessionTableSyntax = `#(?:tmp|new)-(session-[0-9a-f]{32})-\d+`

var (
	sessionTablePattern         = regexp.MustCompile(`(?i)^` + sessionTableSyntax + `$`)
	embeddedSessionTablePattern = regexp.MustCompile(sessionTableSyntax)
)

// ReplaceSessionTableNames replaces each name of a session table in text by the result of replace.
func ReplaceSessionTableNames(text string, replace func(tableName string) string) string {
	return embeddedSessionTablePattern.ReplaceAllStringFunc(text, replace)
}

// NewSessionLockName returns the name of a lock for the session tables of one session.
func NewSessionLockName() string {
	return fmt.Sprintf("session-%016x%016x", rand.Uint64(), rand.Uint64())
}

// FormatSessionTableName takes one of the prefixes, and a number that is unique for lockName.
func FormatSessionTableName(prefix, lockName string, number int) string {
	return fmt.Sprintf("%s%s-%d", prefix, lockName, number)
}

// FindSessionLockName returns "" unless tableName is that of a session table.
func FindSessionLockName(tableName string) string {
	if strings.HasPrefix(tableName, "#") {
		if match := sessionTablePattern.FindStringSubmatch(tableName); match != nil {
			return strings.ToLower(match[1])
		}
	}
	return ""
}

// IsTemporaryName reports whether tableName is the name of a temporary table in the catalog.
func IsTemporaryName(tableName string) bool {
	return FindSessionLockName(tableName) != "" && strings.EqualFold(tableName[:len(TemporaryPrefix)], TemporaryPrefix)
}
