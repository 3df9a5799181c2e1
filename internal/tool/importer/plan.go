package importer

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const tableKind = "table"

// definitions describe the database of one input.
type definitions struct {
	databaseName, collation string
	objects                 []*sourceObject
}

// sourceObject is a table, or anything else that a database can contain. Only a table has more than a kind and a name.
type sourceObject struct {
	kind, name          string
	statement           string // CREATE TABLE, unless err is set.
	err                 error
	isTransactional     bool
	fingerprint         uint64 // Changes with the files of a dump.
	rowCount, sizeBytes uint64 // Estimates.
}

func (d *definitions) findTable(name string) *sourceObject {
	if index := slices.IndexFunc(d.objects, func(object *sourceObject) bool { return object.kind == tableKind && object.name == name }); index >= 0 {
		return d.objects[index]
	}
	return nil
}

var (
	// SHOW CREATE TABLE starts a line with the table's options, and another with its partitioning.
	autoIncrementPattern = regexp.MustCompile(`(?m)^(\) ENGINE=\w+) AUTO_INCREMENT=(\d+)`)
	partitioningPattern  = regexp.MustCompile(`(?s)\n ?(/\*!\d+ )?PARTITION BY .*`)
)

// cutAutoIncrement returns a CREATE TABLE without its counter, and that counter or 0.
func cutAutoIncrement(statement string) (_ string, nextValue uint64) {
	if match := autoIncrementPattern.FindStringSubmatch(statement); match != nil {
		nextValue, _ = strconv.ParseUint(match[2], 10, 64)
	}
	return autoIncrementPattern.ReplaceAllString(statement, "$1"), nextValue
}

// Problem prevents an import.
type Problem struct {
	Object string `json:"object"`
	Reason string `json:"reason"`
	Remedy string `json:"remedy"`
}

// Plan is what an import would do.
type Plan struct {
	Database string          `json:"database"`
	Tables   []*PlannedTable `json:"tables"`
	Problems []Problem       `json:"problems"`
	// Notes have what is excluded or altered, and the proposed table groups.
	Notes []string `json:"notes"`

	database *protocol.Database
}

// PlannedTable is a table that an import creates.
type PlannedTable struct {
	Name          string   `json:"name"`
	PartitionKey  []string `json:"partition_key"` // Empty for a hidden row id.
	TableGroup    string   `json:"table_group,omitempty"`
	GlobalIndexes []string `json:"global_indexes,omitempty"`
	// SizeBytes is the estimate of all sources.
	SizeBytes uint64 `json:"size_bytes"`

	request *protocol.CreateTable
}

func (p *Plan) addNote(format string, arguments ...any) {
	if note := fmt.Sprintf(format, arguments...); !slices.Contains(p.Notes, note) {
		p.Notes = append(p.Notes, note)
	}
}

func (p *Plan) addProblem(object, reason, remedy string) {
	if problem := (Problem{object, reason, remedy}); !slices.Contains(p.Problems, problem) {
		p.Problems = append(p.Problems, problem)
	}
}

func (p *Plan) findTable(name string) *PlannedTable {
	if index := slices.IndexFunc(p.Tables, func(table *PlannedTable) bool { return strings.EqualFold(table.Name, name) }); index >= 0 {
		return p.Tables[index]
	}
	return nil
}

// planner builds a Plan from the definitions of all inputs.
type planner struct {
	*job
	session targetSession
	// statements has the first input's CREATE TABLE for each name, without its counter.
	statements map[string]string
}

func (j *job) planTables(session targetSession) {
	p := &planner{job: j, session: session, statements: map[string]string{}}
	collation, err := ddl.ResolveCollation("", j.inputs[0].definitions.collation, rowcodec.DefaultCollationName)
	if err != nil {
		collation = rowcodec.DefaultCollationName
		j.plan.addNote("the database's default collation %s becomes %s; its tables keep their own", j.inputs[0].definitions.collation, collation)
	}
	j.plan.database = cmp.Or(j.target.watcher.Get().GetDatabase(j.Database), &protocol.Database{Name: j.Database, Collation: collation})
	if err := catalog.ValidateName(j.Database, sqlerror.WrongDatabaseName); err != nil || slices.Contains(reservedDatabases, strings.ToLower(j.Database)) {
		j.plan.addProblem("database "+j.Database, "the name is invalid or reserved", "choose another with --into")
	}
	names := map[string]bool{}
	for _, input := range j.inputs {
		slices.SortFunc(input.definitions.objects, func(left, right *sourceObject) int { return strings.Compare(left.name, right.name) })
		for _, object := range input.definitions.objects {
			names[object.name] = true
			p.addObject(input, object)
		}
	}
	for _, name := range slices.Concat(j.ExcludedNames, slices.Sorted(maps.Keys(j.PartitionKeys)), slices.Sorted(maps.Keys(j.TableGroups))) {
		if !names[name] {
			j.plan.addProblem(name, "a flag names it, but no source has it", "correct the flag")
		}
	}
	if len(j.plan.Tables) == 0 && len(j.plan.Problems) == 0 {
		j.plan.addProblem(j.inputs[0].getName(), "it has no table to import", "check the database's name and the account's privileges")
	}
	p.checkForeignKeys()
	p.checkTableGroups()
	p.proposeTableGroups()
	j.plan.addNote("accounts and grants are not imported")
}

var reservedDatabases = []string{stateDatabase, "information_schema", "performance_schema", "mysql", "sys"}

func (p *planner) addObject(input *openInput, object *sourceObject) {
	label, excludeRemedy := object.kind+" "+object.name, "pass --exclude "+object.name
	statement, _ := cutAutoIncrement(object.statement)
	firstStatement, isKnown := p.statements[object.name]
	switch {
	case slices.Contains(p.ExcludedNames, object.name):
		p.plan.addNote("%s is excluded", label)
	case object.kind == "view":
		p.plan.addProblem(label, "views are not imported", excludeRemedy+", and create it after the import")
	case object.kind != tableKind:
		p.plan.addProblem(label, "hotsplit has no such objects", "move its work into the application, and "+excludeRemedy)
	case object.err != nil:
		p.plan.addProblem(label, fmt.Sprintf("%s: %v", input.getName(), object.err), "correct that, or "+excludeRemedy)
	case !object.isTransactional:
		p.plan.addProblem(label, "only InnoDB has consistent snapshots", "run ALTER TABLE ... ENGINE = InnoDB, or "+excludeRemedy)
	case isKnown && statement != firstStatement && p.inputs[0].definitions.findTable(object.name) != nil:
		p.plan.addProblem(label, fmt.Sprintf("its definitions in %s and %s differ", p.inputs[0].getName(), input.getName()), "make them equal, or "+excludeRemedy)
	case !isKnown:
		p.statements[object.name] = statement
		p.addTable(object.name, statement)
	}
	if table := p.plan.findTable(object.name); table != nil {
		table.SizeBytes += object.sizeBytes
	}
}

func (p *planner) addTable(name, statement string) {
	label, excludeRemedy := "table "+name, "pass --exclude "+name
	var fingerprint uint64
	for _, input := range p.inputs {
		if object := input.definitions.findTable(name); object == nil {
			p.plan.addProblem(label, input.getName()+" lacks it", "create it there, or "+excludeRemedy)
		} else {
			fingerprint += object.fingerprint
		}
	}
	if other := p.plan.findTable(name); other != nil {
		p.plan.addProblem(label, "its name differs from "+other.Name+" only in case", "rename one, or "+excludeRemedy)
		return
	}
	if partitioningPattern.MatchString(statement) {
		p.plan.addNote("%s: its partition key replaces the source's PARTITION BY", label)
	}
	request, err := defineTable(p.session, statement, p.PartitionKeys[name], p.plan.database)
	if err != nil {
		if !p.addLineProblems(name, statement) {
			p.plan.addProblem(label, sqlerror.From(err).Message, "change its definition or its --partition-key, or "+excludeRemedy)
		}
		return
	}
	table := request.Table
	table.Name, request.GroupName = name, p.TableGroups[name]
	table.LoadId = xxh3.HashString(fmt.Sprint(p.importID, fingerprint, statement, p.PartitionKeys[name], request.GroupName)) | 1
	planned := &PlannedTable{Name: name, TableGroup: request.GroupName, PartitionKey: listColumnNames(table, table.PartitionColumnIds), request: request}
	for _, index := range table.Indexes {
		if index.Global != nil {
			planned.GlobalIndexes = append(planned.GlobalIndexes, index.Name)
		}
	}
	for _, column := range table.Columns {
		if fingerprint != 0 && column.Type.Kind == protocol.TypeKind_TYPE_FLOAT {
			p.plan.addNote("%s: a dump has only six digits of the FLOAT column %s; an import from the server keeps all", label, column.Name)
		}
	}
	if table.HasRowID() && p.Follows {
		p.plan.addProblem(label, "--follow needs a primary key, or a NOT NULL unique key", "add one, or "+excludeRemedy)
	}
	p.plan.Tables = append(p.plan.Tables, planned)
}

// parseTable reads the text of SHOW CREATE TABLE without its PARTITION BY.
func parseTable(statement string) (*syntax.CreateTable, error) {
	parsed, err := syntax.Parse(partitioningPattern.ReplaceAllString(statement, ""), syntax.Options{})
	if err != nil {
		return nil, err
	}
	node, isTable := parsed.Node.(*syntax.CreateTable)
	if !isTable || !node.Like.IsEmpty() || node.Insert != nil || node.IsTemporary {
		return nil, syntax.NewUnsupportedError("a definition other than CREATE TABLE with a column list")
	}
	return node, nil
}

func defineTable(session targetSession, statement string, partitionKey []string, database *protocol.Database) (*protocol.CreateTable, error) {
	node, err := parseTable(statement)
	if err != nil {
		return nil, err
	}
	node.Partitioning = syntax.Partitioning{PartitionColumns: partitionKey}
	for _, key := range node.ForeignKeys {
		if key.Parent.Database != "" { // SHOW CREATE TABLE omits the table's own database.
			return nil, syntax.NewUnsupportedError("importing the foreign key %s, whose parent is in the database %s", key.Name, key.Parent.Database)
		}
	}
	return session.DefineTable(session.ctx, node, database)
}

// addLineProblems names each column and key of a refused table that is unsupported by itself.
func (p *planner) addLineProblems(name, statement string) (isFound bool) {
	for line := range strings.Lines(partitioningPattern.ReplaceAllString(statement, "")) {
		if !strings.HasPrefix(line, "  ") {
			continue
		}
		line = strings.Trim(line, " ,\r\n")
		_, err := defineTable(p.session, "CREATE TABLE t (`any column` INT, "+line+")", nil, p.plan.database)
		if err != nil && (sqlerror.HasCode(err, sqlerror.NotSupported) || sqlerror.HasCode(err, sqlerror.Syntax) || sqlerror.HasCode(err, sqlerror.InvalidDefault) ||
			sqlerror.HasCode(err, sqlerror.UnknownCollation) || sqlerror.HasCode(err, sqlerror.UnknownCharacterSet)) {
			p.plan.addProblem("table "+name, fmt.Sprintf("%.100s: %s", line, sqlerror.From(err).Message), "change or drop that in the source, or pass --exclude "+name)
			isFound = true
		}
	}
	return isFound
}

func listColumnNames(table *protocol.Table, columnIDs []uint32) (names []string) {
	for _, id := range columnIDs {
		if column := table.FindColumnByID(id); !column.IsRowId {
			names = append(names, column.Name)
		}
	}
	return names
}

func (p *planner) checkForeignKeys() {
	empty, _ := catalog.NewSnapshot(&protocol.Catalog{}, nil)
	for _, child := range p.plan.Tables {
		for _, key := range child.request.Table.ForeignKeys {
			tables := []*protocol.Table{child.request.Table.CloneVT()}
			tables[0].ForeignKeys = []*protocol.ForeignKey{key}
			if parent := p.plan.findTable(key.ParentTable); parent != nil && parent != child {
				tables = append(tables, parent.request.Table.CloneVT())
				tables[1].ForeignKeys = nil
			}
			if err := catalog.ValidateForeignKeys(empty, tables, false); err != nil {
				p.plan.addProblem("table "+child.Name, fmt.Sprintf("foreign key %s: %s", key.Name, sqlerror.From(err).Message),
					"import its parent too, or drop the foreign key in the source")
			}
		}
	}
}

func (p *planner) checkTableGroups() {
	groups := map[string]*protocol.TableGroup{}
	for _, table := range p.plan.Tables {
		name := strings.ToLower(table.TableGroup)
		if name == "" {
			continue
		}
		groups[name] = cmp.Or(groups[name], p.target.watcher.Get().GetGroup(name), newTableGroup(table.TableGroup, table.request.Table))
		if err := catalog.ValidateGroupMember(groups[name], table.request.Table); err != nil {
			p.plan.addProblem("table "+table.Name, sqlerror.From(err).Message, "change its --partition-key or --table-group")
		}
	}
}

func newTableGroup(name string, member *protocol.Table) *protocol.TableGroup {
	return &protocol.TableGroup{Name: name, PartitionColumnTypes: catalog.GetPartitionColumnTypes(member)}
}

// proposeTableGroups finds the tables whose primary key starts with another's partition key, as that of an order's items does.
func (p *planner) proposeTableGroups() {
	for _, child := range p.plan.Tables {
		table := child.request.Table
		primaryKey := listColumnNames(table, table.PrimaryKeyColumnIds)
		var best *PlannedTable
		for _, parent := range p.plan.Tables {
			length := len(parent.PartitionKey)
			if length == 0 || length >= len(primaryKey) || child.TableGroup != "" || best != nil && length <= len(best.PartitionKey) {
				continue
			}
			isReference := func(key *protocol.ForeignKey) bool {
				return strings.EqualFold(key.ParentTable, parent.Name) && slices.Equal(key.ParentColumns, parent.PartitionKey) &&
					slices.Equal(key.ColumnIds, table.PrimaryKeyColumnIds[:length])
			}
			draft := &protocol.Table{Columns: table.Columns, PartitionColumnIds: table.PrimaryKeyColumnIds[:length]}
			if parent != child && (length > 1 && slices.Equal(primaryKey[:length], parent.PartitionKey) || slices.ContainsFunc(table.ForeignKeys, isReference)) &&
				catalog.ValidateGroupMember(newTableGroup("", parent.request.Table), draft) == nil {
				best = parent
			}
		}
		if best != nil {
			p.plan.addNote("to store %[1]s with %[2]s, pass --partition-key %[1]s=%[3]s --table-group %[1]s=%[4]s --table-group %[2]s=%[4]s",
				child.Name, best.Name, strings.Join(primaryKey[:len(best.PartitionKey)], ","), cmp.Or(best.TableGroup, best.Name))
		}
	}
}
