package mysqlserver

import (
	"maps"
	"slices"
)

// The types of session state changes in an OK packet.
const (
	stateTypeVariable = 0
	stateTypeDatabase = 1
)

// stateChanges holds the reports for the next OK packet of a client with CLIENT_SESSION_TRACK.
type stateChanges struct {
	variables map[string]string
	database  *string
}

func (s *stateChanges) isEmpty() bool { return s.variables == nil && s.database == nil }

// reportVariable implements Client.ReportVariable.
func (s *stateChanges) reportVariable(name, value string) {
	if s.variables == nil {
		s.variables = map[string]string{}
	}
	s.variables[name] = value
}

// reportDatabase implements Client.ReportDatabase.
func (s *stateChanges) reportDatabase(name string) { s.database = &name }

func (s *stateChanges) encode() (entries []byte) {
	for _, name := range slices.Sorted(maps.Keys(s.variables)) {
		entries = appendString(append(entries, stateTypeVariable), appendString(appendString(nil, name), s.variables[name]))
	}
	if s.database != nil {
		entries = appendString(append(entries, stateTypeDatabase), appendString(nil, *s.database))
	}
	return entries
}
