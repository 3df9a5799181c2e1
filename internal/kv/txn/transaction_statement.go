package txn

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// statementReads describes the reads between BeginStatement and EndStatement.
type statementReads struct {
	isOpen          bool
	firstRangeIndex int // In Transaction.rangeChecks.
	// hasFoundRow covers the rows that were read by key and the transaction's own writes, which no range check has.
	hasFoundRow bool
	// isDuplicateFirstRow says that hasFoundRow was false when an insert found its duplicate.
	isDuplicateFirstRow bool
	// ignoresDuplicates says that the client does not see error 1062.
	ignoresDuplicates bool
	absentRows        map[*protocol.RowCheck]bool
	// requiredRows and requiredRanges were read while areReadsRequired was set.
	areReadsRequired bool
	requiredRows     map[*protocol.RowCheck]bool
	requiredRanges   map[*protocol.RangeCheck]bool
}

// addKeyRead records a read by key. value is nil if the row is absent, and check is nil if the read has none.
func (s *statementReads) addKeyRead(check *protocol.RowCheck, value []byte) {
	if s.hasFoundRow = s.hasFoundRow || value != nil; s.isOpen && value == nil && check != nil {
		s.absentRows = addToSet(s.absentRows, check)
		if s.areReadsRequired {
			s.requiredRows = addToSet(s.requiredRows, check)
		}
	}
}

// addRangeRead records a check that was added to Transaction.rangeChecks.
func (s *statementReads) addRangeRead(check *protocol.RangeCheck) {
	if s.isOpen && s.areReadsRequired {
		s.requiredRanges = addToSet(s.requiredRanges, check)
	}
}

// SetReadsRequired sets whether the statement's following reads stay checked after error 1062,
// whatever its outcome. It returns the previous setting.
func (t *Transaction) SetReadsRequired(areRequired bool) (wereRequired bool) {
	wereRequired, t.statement.areReadsRequired = t.statement.areReadsRequired, areRequired
	return wereRequired
}

// BeginStatement starts a statement that may read several keys or ranges. Outside one, each read counts as a statement.
func (t *Transaction) BeginStatement() {
	t.statement = statementReads{isOpen: true, firstRangeIndex: len(t.rangeChecks)}
}

// IgnoreDuplicates says that the statement hides error 1062 from the client, so that it outdates no scan.
func (t *Transaction) IgnoreDuplicates() { t.statement.ignoresDuplicates = true }

// AssumeRowFound makes EndStatement treat the statement as one that has read a row.
func (t *Transaction) AssumeRowFound() { t.statement.hasFoundRow = true }

// ExcludeDuplicateFromStatement follows error 1062. EndStatement then does not count the duplicate as a row that the statement has read.
func (t *Transaction) ExcludeDuplicateFromStatement() {
	t.statement.hasFoundRow = t.statement.hasFoundRow && !t.statement.isDuplicateFirstRow
}

// EndStatement ends that statement. If it has read a row and hasResult says that its outcome can show one,
// error 1062 outdates none of its reads. Otherwise the commit could accept a result with only some of the rows of one state.
func (t *Transaction) EndStatement(hasResult bool) {
	statement := t.statement
	if t.statement = (statementReads{}); !hasResult && statement.requiredRows == nil && statement.requiredRanges == nil {
		return
	}
	var emptyRanges []*protocol.RangeCheck
	for _, check := range t.rangeChecks[min(statement.firstRangeIndex, len(t.rangeChecks)):] {
		if check.Digest.Equals(nil) {
			emptyRanges = append(emptyRanges, check)
		} else {
			statement.hasFoundRow = true
		}
	}
	areAllRequired := hasResult && statement.hasFoundRow
	for _, check := range emptyRanges {
		if areAllRequired || statement.requiredRanges[check] {
			t.outdated.requiredRanges = addToSet(t.outdated.requiredRanges, check)
		}
	}
	for check := range statement.absentRows {
		if areAllRequired || statement.requiredRows[check] {
			t.outdated.requiredRows = addToSet(t.outdated.requiredRows, check)
		}
	}
}

// addToSet allocates set if it is nil, and returns it.
func addToSet[Element comparable](set map[Element]bool, element Element) map[Element]bool {
	if set == nil {
		set = map[Element]bool{}
	}
	set[element] = true
	return set
}
