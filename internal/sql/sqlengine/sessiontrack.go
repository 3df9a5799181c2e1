package sqlengine

import (
	"slices"
	"strings"
)

// reportDatabase sends the current database to a client that tracks the session's state.
func (s *Session) reportDatabase() {
	if s.options.ReportDatabase != nil && s.getNumericVariable("session_track_schema") != 0 {
		s.options.ReportDatabase(s.database)
	}
}

// reportVariable follows an assignment, even of the previous value. It sends the value of the
// system variable name to such a client, if @@session_track_system_variables lists it.
func (s *Session) reportVariable(name string) {
	if s.options.ReportVariable == nil {
		return
	}
	name = resolveVariableAlias(name)
	list, _ := s.getSystemVariable("session_track_system_variables")
	if !slices.ContainsFunc(strings.Split(formatVariable(list), ","), func(item string) bool {
		item = strings.TrimSpace(item)
		return item == "*" || strings.EqualFold(item, name)
	}) {
		return
	}
	native, _ := s.getSystemVariable(name)
	text := formatVariable(native)
	if name == "character_set_client" { // Node's mysql2 encodes its later statements in the reported one.
		if s.settings.isSingleByteClient {
			return // It would alter non-ASCII text, which CheckClientText otherwise refuses.
		} else if text == "utf8mb3" {
			text = "utf8" // For the other name it sends an emoji as two surrogates, which are invalid UTF-8.
		}
	}
	s.options.ReportVariable(name, text)
}
