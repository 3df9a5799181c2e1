package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/client"
)

// tableIDs has the lower-case name and the id of each InnoDB table and partition of a database, in the order of the ids.
// A snapshot resolves names like any other transaction, so only the ids show that RENAME TABLE has given a name to another table.
type tableIDs [][2]string

var encodedCharacterPattern = regexp.MustCompile(`[^0-9a-zA-Z_]`)

// formatFileNamePattern returns a regular expression for name in InnoDB's encoding, which no SQL function of MySQL produces.
func formatFileNamePattern(name string) string {
	return strings.ToLower(encodedCharacterPattern.ReplaceAllLiteralString(name, "@..(..)?")) + "(@@@)?"
}

// readTableIDs can wait for the metadata lock of any table. If the caller holds one, connection
// must be its owner, or the server could not detect a deadlock.
func (s *server) readTableIDs(connection *client.Conn) (ids tableIDs, _ error) {
	view := "innodb_tables"
	if s.IsMariaDB {
		view = "innodb_sys_tables"
	}
	result, err := connection.Execute(fmt.Sprintf("SELECT LOWER(name), CAST(table_id AS CHAR) FROM information_schema.%s WHERE LOWER(name) REGEXP '^%s/' ORDER BY table_id",
		view, formatFileNamePattern(s.Database)))
	if err != nil {
		return nil, fmt.Errorf("read the ids of the tables: %w", err)
	}
	for _, fields := range result.Values {
		ids = append(ids, [2]string{string(fields[0].AsString()), string(fields[1].AsString())})
	}
	return ids, nil
}

// compareTable returns an error unless the table name has the same ids in current.
func (ids tableIDs) compareTable(current tableIDs, name string) error {
	pattern := regexp.MustCompile("^[^/]+/" + formatFileNamePattern(name) + "(#p#|$)")
	selectTable := func(all tableIDs) tableIDs {
		return slices.DeleteFunc(slices.Clone(all), func(entry [2]string) bool { return !pattern.MatchString(entry[0]) })
	}
	if expected := selectTable(ids); len(expected) == 0 {
		return fmt.Errorf("InnoDB does not list table %s", name)
	} else if !slices.Equal(expected, selectTable(current)) {
		return fmt.Errorf("table %s was replaced during the copy", name)
	}
	return nil
}
