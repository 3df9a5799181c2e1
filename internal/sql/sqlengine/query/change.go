package query

import (
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// change is a compiled UPDATE or DELETE.
type change struct {
	*scope
	targets  []*target
	isDelete bool
	// matches produces the columns of all tables for each matching row.
	matches *output
	// conditions are those of WHERE, before the plan has assigned them to tables.
	conditions []*scalar.Expression
	// correlatedColumns are the columns that the subqueries in the conditions of an UPDATE refer to.
	correlatedColumns []termID
	// firstTable is that of the plan of MySQL that deferTargets has chosen, or nil.
	firstTable *table
	// insertIDs holds the argument of LAST_INSERT_ID(expression) by row key, during a search that may need a watch.
	insertIDs map[string]uint64
}

func (s *scope) compileUpdate(node *ast.Update) Write {
	s.beginBlock()
	s.declareCommonTables(node.Clauses.With)
	c := &change{scope: s}
	s.subqueryBlocks = map[ast.Query]*scope{}
	s.observeColumn = c.recordCorrelatedColumn
	s.from = s.compileFrom(node.From, 0)
	c.targets = s.compileAssignments(node.Assignments, s.from.tables)
	s.observeColumn = c.recordCorrelatedColumn
	return c.compileMatches(&node.Matches, accounts.PrivilegeUpdate)
}

func (s *scope) compileDelete(node *ast.Delete) Write {
	s.beginBlock()
	s.declareCommonTables(node.Clauses.With)
	s.from = s.compileFrom(node.From, 0)
	c := &change{scope: s, isDelete: true}
	tables := s.from.tables
	if len(node.Targets) > 0 {
		tables = nil
	}
	for _, name := range node.Targets {
		switch found := s.findDeleteTargets(name); {
		case len(found) == 0:
			s.Fail(sqlerror.New(sqlerror.UnknownTargetTable, "Unknown table '%s' in MULTI DELETE", name.Name))
		case len(found) > 1 || slices.Contains(tables, found[0]):
			s.Fail(newDuplicateAliasError(name.Name))
		default:
			tables = append(tables, found[0])
		}
	}
	for _, deleted := range tables {
		if deleted.schema == nil {
			s.Fail(newNotUpdatableError(deleted.source.Alias))
		}
		c.targets = append(c.targets, &target{table: deleted})
	}
	if len(tables) == 0 {
		s.Fail(sqlerror.New(sqlerror.NoTablesUsed, "No tables used"))
	}
	return c.compileMatches(&node.Matches, accounts.PrivilegeDelete)
}

// findDeleteTargets returns the tables of FROM that a target of DELETE matches. An unqualified target
// is an alias or a table of the current database, never a table of that name in another database.
func (s *scope) findDeleteTargets(name ast.TableName) []*table {
	return slices.DeleteFunc(s.from.findTables(name), func(candidate *table) bool {
		if candidate.hasAlias || candidate.schema == nil {
			return name.Database != ""
		}
		schema, err := s.resolveTable(name, 0)
		return err != nil || schema.Table.Id != candidate.schema.Table.Id
	})
}

func (c *change) compileMatches(node *ast.Matches, privilege accounts.Privilege) Write {
	if c.Err() != nil {
		return nil
	}
	hasOrderOrLimit := node.Clauses.OrderBy != nil || node.Clauses.Limit != nil
	c.checkPrivileges(privilege, node.Where != nil || node.Clauses.OrderBy != nil)
	c.compileWhere(node.Where)
	c.conditions = slices.Clone(c.from.group.Conditions)
	for _, changed := range c.targets {
		changed.readOptions.Lock = txn.ForUpdate
	}
	for _, joined := range c.from.tables {
		for index, field := range joined.fields {
			// Unnamed, so that ORDER BY resolves to the tables, and unconverted.
			c.selectList = append(c.selectList, scalar.Field{Expression: scalar.NewColumn(joined.source, index, field.Type)})
		}
	}
	if len(c.from.tables) > 1 && hasOrderOrLimit {
		c.Fail(sqlerror.New(sqlerror.WrongUsage, "Incorrect usage of a multiple-table write and ORDER BY or LIMIT"))
	}
	for _, item := range node.Clauses.OrderBy {
		c.FindPosition(item.Expr, 0, "order clause") // A write has no select list.
	}
	if !c.isDelete && len(c.from.tables) > 1 && c.Err() == nil {
		c.markAliasedTargets()
		c.refuseCascadeIntoTarget()
		c.deferTargets(node.Where)
	}
	if c.Batch != nil && c.Err() == nil {
		c.restrictToBatch(hasOrderOrLimit)
	}
	c.markUnchangedTables()
	c.matches = c.compileOutput(&node.Clauses)
	c.output, c.hasLimit = c.matches, node.Clauses.Limit != nil
	c.endBlock()
	c.buildTemplate = func(b *templateBuilder) { b.buildChange(c, hasOrderOrLimit) }
	c.compiledChange = c
	return c.run
}

// checkPrivileges requires privilege on the targets, and SELECT on the tables that are read.
func (c *change) checkPrivileges(privilege accounts.Privilege, hasConditions bool) {
	for _, joined := range c.from.tables {
		if joined.schema == nil {
			continue
		}
		var required accounts.Privilege
		isRead := hasConditions || len(c.from.tables) > 1
		for _, current := range c.targets {
			if current.table == joined {
				required = privilege
			}
			isRead = isRead || slices.ContainsFunc(current.assignments, func(a assignment) bool { return len(a.value.Sources) > 0 })
		}
		if isRead {
			required |= accounts.PrivilegeSelect
		}
		name := ast.TableName{Database: joined.schema.Table.Database, Name: joined.schema.Table.Name}
		if _, err := c.resolveTable(name, required); err != nil {
			c.Fail(err)
		}
	}
}

func (c *change) run() (WriteResult, error) {
	mutations, isBlind, err := c.buildBlindMutations()
	var counts kvclient.Result
	if isBlind {
		counts, err = c.mutateBlindly(mutations)
	}
	if err == nil && (!isBlind || counts.FoundRows == 0 && !c.isDelete && c.targets[0].changesRuleInput()) { // See translateChecks.
		counts, err = c.readAndChangeRows()
	}
	result := WriteResult{Result: counts}
	if !c.isDelete {
		result.Info = fmt.Sprintf("Rows matched: %d  Changed: %d  Warnings: 0", counts.FoundRows, counts.AffectedRows)
	}
	return result, err
}

// buildBlindMutations handles a statement that names its rows by primary key
// and that the stores can evaluate.
func (c *change) buildBlindMutations() (mutations []kvclient.Mutation, ok bool, err error) {
	only := c.targets[0]
	if len(c.storedTables) != 1 || len(c.from.tables) != 1 || len(only.joinConditions) > 0 {
		return nil, false, nil
	}
	path, err := only.planAccess(only.localConditions, false)
	only.hasScatteredRange = err == nil && path.hasScatteredRange
	if err != nil || !path.isLookup || len(path.ranges) > c.matches.limit || len(path.ranges) > 1 && c.listDetachingKeys() != nil {
		return nil, false, err
	}
	mutation := kvclient.Mutation{Kind: kvclient.Delete, Schema: only.schema}
	var checks []*expression.Node
	if !c.isDelete {
		if only.changesRuleInput() {
			if checks = only.translateChecks(); checks == nil || len(path.ranges) != 1 {
				return nil, false, nil
			}
		}
		if mutation.Kind, mutation.Assignments = kvclient.Update, only.compileUncheckedAssignments(nil); mutation.Assignments == nil {
			return nil, false, nil
		}
		mutation.ClockColumns = only.getClockColumns()
	}
	filter, conditions, residual, err := only.compileFilterNodes(path)
	if err != nil || len(residual) > 0 || len(path.ranges) > 1 && (len(c.matches.order) > 0 || len(filter)*len(path.ranges) > maxTotalFilterBytes) {
		return nil, false, err
	}
	if checks != nil {
		if filter, err = expression.CompileFilter(nil, only.schema, expression.NewCall(expression.And, append(conditions, checks...)...), nil); err != nil {
			return nil, false, nil //nolint:nilerr // The router evaluates what the stores cannot.
		}
	}
	for _, current := range path.ranges {
		mutation.Key, mutation.Filter = current.rowKey, filter
		mutations = append(mutations, mutation)
	}
	return mutations, true, nil
}

// readAndChangeRows reads all matching rows before it changes any, so that the
// statement never sees its own changes.
func (c *change) readAndChangeRows() (counts kvclient.Result, err error) {
	rows, err := c.findMatches()
	if err == nil {
		rows, err = c.excludeDetachedRows(rows)
	}
	if err != nil {
		return counts, err
	}
	var mutations []kvclient.Mutation
	var aliasedUpdates []aliasedUpdate
	isChanged, keys := map[changedRow]bool{}, make([][]byte, len(c.targets))
	// newRows holds, by key, the updated rows that the assignments of other targets read.
	newRows := map[string][]rowcodec.Value{}
	for rowIndex, row := range rows {
		for _, joined := range c.from.tables {
			joined.source.Row, row = row[:len(joined.fields)], row[len(joined.fields):]
		}
		for index, current := range c.targets {
			if keys[index] = current.encodeCurrentKey(); current.isReadByOthers && newRows[string(keys[index])] != nil {
				current.source.Row = newRows[string(keys[index])]
			}
		}
		for index, current := range c.targets {
			key := keys[index]
			changed := changedRow{key: string(key)}
			if current.isAliased {
				changed.alias = current
			}
			if key == nil || isChanged[changed] {
				continue
			}
			if isChanged[changed] = true; current.isAliased {
				if aliasedUpdates, err = appendAliasedUpdate(aliasedUpdates, changed, rowIndex+1); err != nil {
					return counts, err
				}
				continue
			}
			previousCount := len(mutations)
			if c.isDelete {
				mutations = append(mutations, kvclient.Mutation{Kind: kvclient.Delete, Schema: current.schema, Key: key})
			} else if mutations, err = current.appendUpdate(mutations, current.source.Row, rowIndex+1); err != nil {
				return counts, err
			}
			if current.isReadByOthers {
				newRows[string(key)] = current.source.Row
			}
			counts.Add(kvclient.Result{FoundRows: 1, AffectedRows: uint64(min(1, len(mutations)-previousCount))})
		}
	}
	if mutations, err = c.mergeAliasedUpdates(mutations, aliasedUpdates, &counts); err != nil {
		return counts, err
	}
	if c.isDelete && len(c.from.tables) == 1 && len(mutations) > 0 { // An action may delete a later match first.
		return c.Transaction.Mutate(c.Context, mutations...)
	}
	return counts, c.applyChanges(mutations, c.targets...)
}

// encodeCurrentKey returns nil for the unmatched side of an outer join.
func (t *target) encodeCurrentKey() []byte {
	if t.source.Row[t.schema.Primary.Columns[0]].IsNull() {
		return nil
	}
	return t.schema.AppendKey(nil, t.source.Row)
}

// collectRows returns the rows of matches. Without ORDER BY they are in index
// order, because that decides in MySQL whether a key update meets a duplicate,
// and which of several matches supplies the values of a row.
func (c *change) collectRows(matches *output, reservation *scalar.Reservation) (rows [][]rowcodec.Value, err error) {
	err = matches.run(func(row []rowcodec.Value) (err error) {
		if matches == c.matches { // A watchedSearch only merges rows, without evaluating the conditions.
			c.recordInsertID(row)
		}
		rows, err = retainForWrite(reservation, rows, row)
		return err
	})
	if err == nil && len(c.matches.order) == 0 {
		order := append(c.listAssignedIndexOrder(), c.listPrimaryKeyOrder()...)
		slices.SortStableFunc(rows, func(left, right []rowcodec.Value) int { return compareRows(order, left, right) })
	}
	return rows, err
}

// listAssignedIndexOrder returns the columns of a unique index that an UPDATE of one table assigns, if its conditions
// restrict that index beyond the primary key. MySQL then scans it, so that "position = position - 1" meets no duplicate.
func (c *change) listAssignedIndexOrder() []sortKey {
	if len(c.from.tables) > 1 {
		return nil
	}
	only := c.targets[0]
	for _, index := range listUniqueIndexes(only.schema) {
		position := slices.IndexFunc(index.Columns, func(columnIndex int) bool { return !slices.Contains(only.schema.Primary.Columns, columnIndex) })
		if position >= 0 && slices.ContainsFunc(index.Columns, only.assigns) &&
			isComparedWithConstant(termID{source: only.source, columnIndex: index.Columns[position]}, c.conditions) {
			return only.listSortKeys(index, 0)
		}
	}
	return nil
}

// listPrimaryKeyOrder returns the primary key columns of firstTable, and
// then of the tables before the first derived one, which keeps its own order.
func (c *change) listPrimaryKeyOrder() (order []sortKey) {
	offset, followsDerivedTable := 0, false
	for _, joined := range c.from.tables {
		if joined.schema == nil {
			followsDerivedTable = true
		} else if joined == c.firstTable {
			order = append(joined.listPrimarySortKeys(offset), order...)
		} else if !followsDerivedTable {
			order = append(order, joined.listPrimarySortKeys(offset)...)
		}
		offset += len(joined.fields)
	}
	return order
}

// listPrimarySortKeys takes the position of the table's first column in a joined row.
func (t *table) listPrimarySortKeys(offset int) []sortKey {
	return t.listSortKeys(t.schema.Primary, offset)
}

func (t *table) listSortKeys(index *rowcodec.Index, offset int) (keys []sortKey) {
	for _, columnIndex := range index.Columns {
		keys = append(keys, sortKey{Expression: t.fields[columnIndex].Expression, position: offset + columnIndex})
	}
	return keys
}
