package follow

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// maxOtherTableBytes limits the names that addOtherTables adds to the checkpoints of all sources, which one transaction rewrites.
const maxOtherTableBytes = 256 << 10

// trackedColumns is the order of a table's columns in the source, derived from the statements of the binlog.
type trackedColumns struct {
	// Names are in lower case, and nil if the order is unknown.
	Names []string `json:",omitempty"`
	// SkippedID is the last skipped transaction that changed the table. It is empty if Names are the cluster's before the next statement.
	SkippedID string `json:",omitempty"`
}

// trackedTables has, by lower-case name, the tables that the operator may have changed and whose order is not yet checked.
// A value is never modified once it is shared.
type trackedTables map[string]trackedColumns

func (t trackedTables) isEqual(other trackedTables) bool {
	return maps.EqualFunc(t, other, func(a, b trackedColumns) bool { return a.SkippedID == b.SkippedID && slices.Equal(a.Names, b.Names) })
}

func (t trackedTables) clone() trackedTables {
	result := trackedTables{}
	maps.Copy(result, t)
	return result
}

// findTrackedName returns the key of name in trackedTables, or "" if that table is not imported.
func (c *schemaChange) findTrackedName(name ast.TableName) string {
	if !c.isSourceTable(name) {
		return ""
	}
	return strings.ToLower(name.Name)
}

// addTables returns t with the tables of change, in the order that listNames returns before the operator can change them.
func (t trackedTables) addTables(change *schemaChange, listNames func(table string) []string) trackedTables {
	result := t.clone()
	for _, name := range listMentionedTables(change.listStatementTokens()) {
		key := change.findTrackedName(name)
		if _, isTracked := t[key]; key != "" && !isTracked {
			if names := listNames(name.Name); names != nil {
				result[key] = trackedColumns{Names: names}
			}
		}
	}
	return result
}

// addOtherTables returns t with the owned tables, to which the operator may apply later statements ahead, up to about maxBytes.
func (t trackedTables) addOtherTables(owned OwnedTables, listNames func(table string) []string, maxBytes int) trackedTables {
	const entryOverheadBytes, nameOverheadBytes = 16, 3 // Of JSON.
	result := t.clone()
	for _, table := range slices.Sorted(maps.Keys(owned)) {
		key, names := strings.ToLower(table), listNames(table)
		if owned[table] >= pendingID || names == nil {
			continue
		}
		if maxBytes -= entryOverheadBytes + len(key) + len(strings.Join(names, "")) + nameOverheadBytes*len(names); maxBytes < 0 {
			break
		} else if _, isTracked := t[key]; !isTracked {
			result[key] = trackedColumns{Names: names}
		}
	}
	return result
}

// removeOtherTables returns t without the tables that change does not mention and whose columns the operator has not changed.
func (t trackedTables) removeOtherTables(change *schemaChange, listNames func(table string) []string) trackedTables {
	result, mentionedNames := t.clone(), listMentionedTables(change.listStatementTokens())
	maps.DeleteFunc(result, func(key string, entry trackedColumns) bool {
		isMentioned := slices.ContainsFunc(mentionedNames, func(name ast.TableName) bool { return change.findTrackedName(name) == key })
		return entry.SkippedID == "" && !isMentioned && slices.Equal(entry.Names, listNames(key))
	})
	return result
}

// removeSavedTables returns t without the entries that were saved for the next statement.
func (t trackedTables) removeSavedTables() trackedTables {
	for _, entry := range t {
		if entry.SkippedID == "" {
			result := t.clone()
			maps.DeleteFunc(result, func(_ string, entry trackedColumns) bool { return entry.SkippedID == "" })
			return result
		}
	}
	return t
}

// applyStatement returns the state after change, which the cluster may be unable to parse. skippedID is empty if the cluster has run it.
func (t trackedTables) applyStatement(change *schemaChange, skippedID string) trackedTables {
	result, tokens := t.clone(), tokenList(change.listStatementTokens())
	takeName := func(tokens *tokenList) string { return change.findTrackedName(tokens.takeTableName()) }
	setEntry := func(key string, entry trackedColumns) {
		if entry.SkippedID = cmp.Or(skippedID, entry.SkippedID); key != "" {
			result[key] = entry
		}
	}
	moveEntry := func(from, to string) {
		entry := result[from]
		delete(result, from)
		setEntry(to, entry)
	}
	for key, entry := range t {
		if entry.SkippedID == "" { // The operator may have created it again, whatever the statement.
			setEntry(key, entry)
		}
	}
	switch {
	case tokens.takePhrase("ALTER ONLINE IGNORE TABLE", "ALTER IGNORE ONLINE TABLE", "ALTER ONLINE TABLE", "ALTER IGNORE TABLE", "ALTER TABLE"):
		tokens.takePhrase("IF EXISTS")
		key := takeName(&tokens)
		tokens.skipWaitClause()
		clauses := tokens.splitItems()
		setEntry(key, trackedColumns{alterColumnNames(result[key].Names, clauses), result[key].SkippedID})
		for _, clause := range clauses {
			if !clause.takePhrase("RENAME COLUMN", "RENAME INDEX", "RENAME KEY") && clause.takePhrase("RENAME TO", "RENAME AS", "RENAME") {
				moveEntry(key, takeName(&clause))
			}
		}
	case tokens.takePhrase("RENAME TABLE", "RENAME TABLES"):
		tokens.takePhrase("IF EXISTS")
		for _, item := range tokens.splitItems() {
			from := takeName(&item)
			item.skipWaitClause()
			item.takePhrase("TO")
			moveEntry(from, takeName(&item))
		}
	case tokens.takePhrase("CREATE TABLE", "CREATE OR REPLACE TABLE"):
		isConditional, key := tokens.takePhrase("IF NOT EXISTS"), takeName(&tokens)
		if entry, exists := result[key]; exists && isConditional {
			setEntry(key, entry)
		} else if tokens.takePhrase("LIKE", "( LIKE") {
			setEntry(key, result[takeName(&tokens)])
		} else {
			setEntry(key, trackedColumns{Names: listDefinedNames(tokens)})
		}
	case tokens.takePhrase("DROP TABLE", "DROP TABLES"):
		tokens.takePhrase("IF EXISTS")
		for _, item := range tokens.splitItems() {
			delete(result, takeName(&item))
		}
	}
	return result.removeSavedTables()
}

// otherDefinitionPhrases start what a table has beside its columns.
var otherDefinitionPhrases = []string{
	"INDEX", "KEY", "PRIMARY", "UNIQUE", "FULLTEXT", "SPATIAL", "FOREIGN", "CONSTRAINT", "CHECK", "PARTITION",
	"PERIOD FOR", "PERIOD IF", "SYSTEM VERSIONING", "VECTOR INDEX", "VECTOR KEY",
}

// listDefinedNames returns the columns of the parenthesized definitions that start tokens.
func listDefinedNames(tokens tokenList) (names []string) {
	if !tokens.takePhrase("(") {
		return nil
	}
	for _, item := range tokens.splitItems() {
		if !item.takePhrase(otherDefinitionPhrases...) {
			names = append(names, item.takeColumnName())
		}
	}
	return names
}

// alterColumnNames returns the order after the clauses of an ALTER TABLE, or nil if they do not fit previousNames.
// As in the source, all columns are dropped and renamed first, and then added and moved clause by clause.
func alterColumnNames(previousNames []string, clauses []tokenList) []string {
	type placement struct {
		name       string
		isNew      bool
		definition tokenList
	}
	var placements []placement
	names := slices.Clone(previousNames)
	for _, clause := range clauses {
		var isRenamed, isDropped bool
		switch {
		case clause.takePhrase("ADD"):
			if clause.takePhrase(otherDefinitionPhrases...) {
				continue
			}
			clause.takePhrase("COLUMN")
			isConditional, addedNames := clause.takePhrase("IF NOT EXISTS"), listDefinedNames(clause)
			if addedNames == nil {
				addedNames = []string{clause.takeColumnName()}
			}
			for _, name := range addedNames {
				if !isConditional || !slices.Contains(previousNames, name) {
					placements = append(placements, placement{name, true, clause})
				}
			}
			continue
		case clause.takePhrase("DROP"):
			if isDropped = !clause.takePhrase(otherDefinitionPhrases...); !isDropped {
				continue
			}
		case clause.takePhrase("CHANGE", "RENAME COLUMN"):
			isRenamed = true
		case !clause.takePhrase("MODIFY"):
			continue
		}
		clause.takePhrase("COLUMN")
		isConditional := clause.takePhrase("IF EXISTS")
		switch index := slices.Index(previousNames, clause.takeColumnName()); {
		case index < 0 && isConditional:
		case index < 0:
			return nil
		case isDropped:
			names[index] = ""
		default:
			if isRenamed {
				clause.takePhrase("TO")
				names[index] = clause.takeColumnName()
			}
			placements = append(placements, placement{names[index], false, clause})
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	for _, current := range placements {
		index := slices.Index(names, current.name)
		if current.isNew != (index < 0) {
			return nil
		} else if current.isNew {
			index = len(names)
		} else {
			names = slices.Delete(names, index, index+1)
		}
		if predecessor, hasPosition := current.definition.findPosition(); hasPosition {
			if index = slices.Index(names, predecessor) + 1; index == 0 && predecessor != "" {
				return nil
			}
		}
		names = slices.Insert(names, index, current.name)
	}
	if previousNames == nil {
		return nil
	}
	return names
}

// tokenList has the unread tokens of a statement or of a part of it.
type tokenList []lexer.Lexer

// takePhrase consumes the first of phrases, which are keywords with spaces between them, that starts the list.
func (l *tokenList) takePhrase(phrases ...string) bool {
	for _, phrase := range phrases {
		keywords := strings.Fields(phrase)
		if len(*l) >= len(keywords) && slices.EqualFunc((*l)[:len(keywords)], keywords, func(token lexer.Lexer, keyword string) bool { return token.Is(keyword) }) {
			*l = (*l)[len(keywords):]
			return true
		}
	}
	return false
}

func (l *tokenList) takeName() (name string) {
	if len(*l) > 0 {
		name, *l = decodeName(&(*l)[0]), (*l)[1:]
	}
	return name
}

func (l *tokenList) takeColumnName() string { return strings.ToLower(l.takeName()) }

func (l *tokenList) takeTableName() ast.TableName {
	name := l.takeName()
	if l.takePhrase(".") {
		return ast.TableName{Database: name, Name: l.takeName()}
	}
	return ast.TableName{Name: name}
}

// skipWaitClause consumes MariaDB's lock timeout.
func (l *tokenList) skipWaitClause() {
	if !l.takePhrase("NOWAIT") && l.takePhrase("WAIT") {
		l.takeName()
	}
}

// splitItems divides the list at the commas outside parentheses. It ends at an unmatched parenthesis.
func (l *tokenList) splitItems() (items []tokenList) {
	tokens, start, depth := *l, 0, 0
	for index, token := range tokens {
		if token.Is("(") {
			depth++
		} else if token.Is(")") {
			depth--
		}
		if depth < 0 {
			return append(items, tokens[start:index])
		} else if depth == 0 && token.Is(",") {
			items, start = append(items, tokens[start:index]), index+1
		}
	}
	return append(items, tokens[start:])
}

// findPosition returns the column of the AFTER that ends a column's definition, or "" for FIRST.
func (l *tokenList) findPosition() (predecessor string, hasPosition bool) {
	for tokens := *l; len(tokens) > 0; tokens = tokens[1:] {
		rest := tokens
		if predecessor = ""; rest.takePhrase("AFTER") && len(rest) > 0 {
			predecessor = rest.takeColumnName()
		} else if !rest.takePhrase("FIRST") {
			continue
		}
		if len(rest) == 0 || rest.takePhrase("PARTITION BY", "REMOVE PARTITIONING", ";") {
			return predecessor, true
		}
	}
	return "", false
}
