package conformance

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// checkRows returns a violation if hotsplit's rows for query differ from MySQL's.
func (c *comparison) checkRows(t *testing.T, query string, parameters ...any) error {
	var outcomes [3]string
	for index, current := range c.connections {
		rows, err := current.session.QueryContext(t.Context(), query, parameters...)
		if outcomes[index] = current.formatRows(rows, err); current.lastError != nil {
			return current.lastError
		}
	}
	if difference := c.describeDifference(outcomes); difference != "" {
		return knownissue.NewViolation("%s", difference)
	}
	return nil
}
