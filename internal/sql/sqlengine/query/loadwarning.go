package query

import "github.com/hotsplit/hotsplit/internal/base/sqlerror"

// loadWarning is a part of a file that LOAD DATA could have read in another way.
type loadWarning int

const (
	skippedEmptyRecord loadWarning = iota
	storedEmptyRecord
	storedLineFeed
	skippedWrappedHeading
	droppedCarriageReturn
	keptCarriageReturn
	droppedByteOrderMark
	readEmptyFieldAsNull
)

var loadWarningMessages = [...]string{
	skippedEmptyRecord:    "A record has only empty fields, and lacks a required value; it was skipped as an empty row",
	storedEmptyRecord:     "A record has only empty fields; it was loaded",
	storedLineFeed:        `An unquoted field has an LF; it was loaded as text. If LF ends lines too, use LINES TERMINATED BY '\n'`,
	skippedWrappedHeading: "The last ignored line ends within a quoted field; the rest of that record was ignored too",
	droppedCarriageReturn: `A CR before an LF was read as part of the line end. If it is data, escape it as \r`,
	keptCarriageReturn:    `SET removes the end of the last field, so a CR before an LF was read as that end. If it is not, use LINES TERMINATED BY '\r\n'`,
	droppedByteOrderMark:  "The start of a binary field was read as a byte order mark. If it is data, add CHARACTER SET binary",
	readEmptyFieldAsNull:  "An empty field was read as NULL, because its column cannot hold an empty string",
}

func (l *Load) recordWarning(kind loadWarning) {
	warning := &l.warnings[kind]
	if warning.count++; warning.count == 1 {
		warning.firstLineNumber = l.lineNumber
	}
}

// reportWarnings adds the recorded warnings to the session, and returns their number.
func (l *Load) reportWarnings() (warningCount int) {
	for kind, warning := range l.warnings {
		if warningCount += warning.count; warning.count > 0 {
			l.Session.AddWarnings(warning.count, sqlerror.New(sqlerror.DataTruncated,
				"%s (first at line %d)", loadWarningMessages[kind], warning.firstLineNumber))
		}
	}
	return warningCount
}
