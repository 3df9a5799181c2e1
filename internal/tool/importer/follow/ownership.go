package follow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// OwnedTables has the cluster's id of each table that the import has created, by its name in the source. The import
// changes no other table, and a table with another id lacks the imported rows. A value is never modified once it is shared.
type OwnedTables map[string]uint32

// The values of OwnedTables that are not ids.
const (
	// ExcludedID marks a name whose changes an importer has left out.
	ExcludedID = math.MaxUint32 - iota
	viewID
	// pendingID marks a table that the operator has yet to create for a skipped statement.
	pendingID
)

// findObjectID returns the id of a table, viewID, or 0 if no usable object has name.
func findObjectID(snapshot *catalog.Snapshot, database, name string) uint32 {
	if schema := snapshot.GetTable(database, name); schema != nil && schema.Table.LoadId == 0 {
		return schema.Table.Id
	} else if snapshot.GetView(database, name) != nil {
		return viewID
	}
	return 0
}

// ReadOwnedTables returns the tables at the source's checkpoint, which are source.Tables if nothing is applied yet.
func (t *Target) ReadOwnedTables(ctx context.Context, source *Source) (OwnedTables, error) {
	saved, err := t.readCheckpoint(ctx, t.KV, source)
	return saved.Tables, err
}

// AreAllDropped reports whether database has neither an id nor a name of the tables.
func (o OwnedTables) AreAllDropped(snapshot *catalog.Snapshot, database string) bool {
	ids := map[uint32]bool{}
	for _, schema := range snapshot.ListTables(database) {
		ids[schema.Table.Id] = schema.Table.LoadId == 0
	}
	for name, id := range o {
		if id < pendingID && (ids[id] || findObjectID(snapshot, database, name) != 0) {
			return false
		}
	}
	return true
}

// CheckAll returns an error unless database has each table with its name and id.
func (o OwnedTables) CheckAll(snapshot *catalog.Snapshot, database string) error {
	for name, id := range o {
		if id < pendingID && findObjectID(snapshot, database, name) != id {
			return permanentError{newReplacedTableError(name)}
		}
	}
	return nil
}

func newReplacedTableError(name string) error {
	return fmt.Errorf("the cluster's table %s was dropped, truncated, renamed or created again outside the import, so it lacks the copied rows; "+
		"to copy again, drop all imported tables", name)
}

// ownership relates the names of a source to the cluster's tables.
type ownership struct {
	tableFilter
	tables   OwnedTables
	snapshot *catalog.Snapshot
	database string
}

// findEntry returns the key and the value of name in o.tables, or name and 0.
func (o *ownership) findEntry(name string) (key string, id uint32) {
	if id, exists := o.tables[name]; exists {
		return name, id
	}
	for key, id := range o.tables {
		if o.areNamesEqual(key, name) {
			return key, id
		}
	}
	return name, 0
}

// setEntry deletes the entry of name if id is 0.
func (o *ownership) setEntry(name string, id uint32) {
	key, previousID := o.findEntry(name)
	if id == previousID {
		return
	}
	tables := OwnedTables{}
	maps.Copy(tables, o.tables)
	if tables[key] = id; id == 0 {
		delete(tables, key)
	}
	o.tables = tables
}

// recordExclusions keeps a later importer from following a table that has missed changes.
func (o *ownership) recordExclusions() {
	for _, name := range o.source.ExcludedTables {
		o.setEntry(name, ExcludedID)
	}
}

func (o *ownership) isOwned(name string) bool {
	_, id := o.findEntry(name)
	return id != 0 && id != ExcludedID
}

// checkName returns an error unless the import owns the cluster's object of that name, or neither has one.
func (o *ownership) checkName(name string) error {
	_, id := o.findEntry(name)
	switch currentID := findObjectID(o.snapshot, o.database, name); {
	case id == ExcludedID:
		return fmt.Errorf("an earlier run has left %s out; pass --exclude %[1]s again", name)
	case id == pendingID && currentID != 0:
		o.setEntry(name, currentID)
	case id == 0 && currentID != 0:
		return fmt.Errorf("the import has not created the cluster's %s; to keep both apart, pass --exclude %[1]s", name)
	case id != currentID && id != pendingID:
		return newReplacedTableError(name)
	}
	return nil
}

// restrictStatement returns the part of statement, which changes the tables names, that concerns the owned ones, or "".
// A source also logs DROP ... IF EXISTS of an object that it lacks.
func (o *ownership) restrictStatement(statement string, node any, names []string) (string, error) {
	var dropPrefix string
	switch node := node.(type) {
	case *syntax.DropTables:
		dropPrefix = "DROP TABLE IF EXISTS "
	case *syntax.DropViews:
		dropPrefix = "DROP VIEW IF EXISTS "
	case *syntax.CreateTable:
		if !node.Like.IsEmpty() {
			names = append(slices.Clip(names), node.Like.Name)
		}
	}
	var quotedNames []string
	for _, name := range names {
		if dropPrefix != "" && !o.isOwned(name) {
			continue
		} else if err := o.checkName(name); err != nil {
			return "", err
		}
		quotedNames = append(quotedNames, ast.QuoteName(name))
	}
	if dropPrefix == "" {
		return statement, nil
	} else if len(quotedNames) == 0 {
		return "", nil
	}
	return dropPrefix + strings.Join(quotedNames, ", "), nil
}

// recordStatement gives the tables names of the applied statement node their present ids.
func (o *ownership) recordStatement(names []string, node any) {
	previousIDs := slices.Collect(maps.Values(o.tables))
	for _, name := range names {
		id := findObjectID(o.snapshot, o.database, name)
		switch node.(type) {
		case *syntax.CreateTable, *syntax.TruncateTable, *syntax.CreateView:
			o.setEntry(name, id)
		case *syntax.DropTables, *syntax.DropViews:
			if _, previousID := o.findEntry(name); id != previousID { // DROP VIEW IF EXISTS leaves a table, and the reverse.
				o.setEntry(name, 0)
			}
		default: // The tables keep their ids, so another one is not the statement's work.
			if id == 0 || slices.Contains(previousIDs, id) {
				o.setEntry(name, id)
			}
		}
	}
}

// recordSkippedStatement accepts the operator's equivalent of a statement, which the cluster may be unable to parse.
func (o *ownership) recordSkippedStatement(change *schemaChange) {
	tokens := listTokens(change.text)
	isCreation := len(tokens) > 0 && tokens[0].Is("CREATE") && !slices.ContainsFunc(tokens[:min(3, len(tokens))], func(token lexer.Lexer) bool { return token.Is("INDEX") })
	isRename := slices.ContainsFunc(tokens, func(token lexer.Lexer) bool { return token.Is("RENAME") })
	for index, name := range listMentionedTables(tokens) {
		if !o.isImportedTable(cmp.Or(name.Database, change.defaultDatabase), name.Name) {
			continue
		}
		_, id := o.findEntry(name.Name)
		currentID := findObjectID(o.snapshot, o.database, name.Name)
		switch {
		case id == ExcludedID && !isRename:
		case id == 0 && isCreation && index == 0:
			o.setEntry(name.Name, cmp.Or(currentID, pendingID))
		case id != 0 || isRename:
			o.setEntry(name.Name, currentID)
		}
	}
}

func decodeName(token *lexer.Lexer) string {
	if text := token.GetToken(); token.Kind == lexer.String && text[0] == '"' { // ANSI_QUOTES.
		return text[1 : len(text)-1]
	}
	return lexer.DecodeName(token.GetToken())
}

// listMentionedTables returns the names at the positions where DDL has the tables that it changes.
func listMentionedTables(tokens []lexer.Lexer) (names []ast.TableName) {
	for index := 1; index < len(tokens); index++ {
		token, previous := &tokens[index], &tokens[index-1]
		followsKeyword := isAnyKeyword(previous, "TABLE", "TABLES", "VIEW", "EXISTS", "TRUNCATE") || previous.Is(",") && isAnyKeyword(&tokens[0], "DROP", "RENAME") ||
			isAnyKeyword(previous, "TO", "AS") && (tokens[0].Is("RENAME") || index > 1 && tokens[index-2].Is("RENAME")) || previous.Is("RENAME")
		isName := token.Kind == lexer.Word || token.Kind == lexer.QuotedName || token.Kind == lexer.String
		if !followsKeyword || !isName || isAnyKeyword(token, "TABLE", "IF", "TO", "AS", "COLUMN", "INDEX", "KEY") {
			continue
		}
		name := ast.TableName{Name: decodeName(token)}
		if index+2 < len(tokens) && tokens[index+1].Is(".") && tokens[index+2].Kind != lexer.String {
			name = ast.TableName{Database: name.Name, Name: decodeName(&tokens[index+2])}
		}
		names = append(names, name)
	}
	return names
}
