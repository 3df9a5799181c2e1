package query

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

type assignment struct {
	columnIndex int
	value       *scalar.Expression
	// readColumns are the columns of the statement's tables that value refers to, also in subqueries.
	readColumns []termID
	// isClock says that value is NOW(), and that the column stores it unchanged.
	isClock bool
}

// target is a table whose rows a statement updates or deletes.
type target struct {
	*table
	assignments []assignment
	rules       *rowRules
	// isDeferred says that all assignments of the statement read the table's old row; see deferTargets.
	isDeferred bool
	// isAliased says that another target of an UPDATE has the same stored table.
	isAliased bool
	// isReadByOthers says that the assignments of another target read the table's new row.
	isReadByOthers bool
	// renumberedRows are the updated rows whose new AUTO_INCREMENT values applyChanges has yet to observe.
	renumberedRows [][]rowcodec.Value
}

// compileAssignments returns the tables, among candidates, that nodes assign to.
func (s *scope) compileAssignments(nodes []ast.Assignment, candidates []*table) []*target {
	s.clause = "field list"
	var targets []*target
	for _, node := range nodes {
		column := s.resolveAssignedColumn(node.Column)
		tableIndex := slices.IndexFunc(candidates, func(candidate *table) bool { return candidate.source == column.Source })
		if tableIndex < 0 || candidates[tableIndex].schema == nil {
			s.Fail(newNotUpdatableError(node.Column.Table.Name))
			return nil
		}
		owner := candidates[tableIndex]
		targetIndex := slices.IndexFunc(targets, func(existing *target) bool { return existing.table == owner })
		if targetIndex < 0 {
			targetIndex, targets = len(targets), append(targets, &target{table: owner, rules: s.compileRules(owner.schema)})
		}
		added := assignment{columnIndex: column.ColumnIndex}
		s.observeColumn = func(read termID, _ bool) { added.readColumns = append(added.readColumns, read) }
		if isDefaultKeyword(node.Value) && owner.schema.Columns[column.ColumnIndex].Definition.Generation != nil {
			added.value = column
		} else if isDefaultKeyword(node.Value) {
			added.value = s.compileDefault(owner.schema.Columns[column.ColumnIndex])
		} else {
			s.refuseGeneratedValue(owner.schema, column.ColumnIndex)
			stored := owner.schema.Columns[column.ColumnIndex]
			scale, isClock := scalar.GetClockScale(node.Value)
			added.value, added.isClock = s.compileForColumn(node.Value, stored), isClock && stored.ValueKind == rowcodec.KindDateTime && scale == stored.Scale
		}
		s.observeColumn = nil
		targets[targetIndex].assignments = append(targets[targetIndex].assignments, added)
	}
	return targets
}

// resolveAssignedColumn ignores the tables that an INSERT ... SELECT only reads.
func (s *scope) resolveAssignedColumn(name *ast.Column) *scalar.Expression {
	withoutSource := *s
	withoutSource.insertSource = nil
	return withoutSource.ResolveColumn(name)
}

func newNotUpdatableError(name string) error {
	return sqlerror.New(sqlerror.NotUpdatable, "The target table %s of the statement is not updatable", name)
}

// compileStoreAssignments returns nil if the stores cannot evaluate the
// assignments. An error in a constant is also left to the row-by-row path,
// which reports it only if a row matches.
func (t *target) compileStoreAssignments(inserted *scalar.Source) []byte {
	if t.changesRuleInput() {
		return nil
	}
	return t.compileUncheckedAssignments(inserted)
}

// compileUncheckedAssignments is compileStoreAssignments without regard for the table's rules.
func (t *target) compileUncheckedAssignments(inserted *scalar.Source) []byte {
	nodes := make([]expression.Assignment, len(t.assignments))
	for index, current := range t.assignments {
		node, err := current.value.ToStoreNode(t.source, inserted)
		column := t.fields[current.columnIndex]
		// A string can have a UTC offset, which package expression would convert to UTC.
		dependsOnZone := !t.IsUTC() && current.value.Kind.IsString() &&
			(column.Kind.HasDate() || column.Kind == rowcodec.KindTime)
		if err != nil || node == nil || dependsOnZone || !column.IsStoredColumnOf(t.source) {
			return nil
		}
		nodes[index] = expression.Assignment{ColumnIndex: current.columnIndex, Value: node}
	}
	if !t.IsUTC() && slices.ContainsFunc(t.schema.Columns, hasOnUpdate) {
		return nil
	}
	code, err := expression.CompileAssignments(nil, t.schema, nodes, nil, t.Now)
	if err != nil {
		return nil
	}
	return code
}

// getClockColumns returns kvclient.Mutation.ClockColumns.
func (t *target) getClockColumns() (columns rowcodec.ColumnSet) {
	for _, current := range t.assignments {
		if current.isClock && t.IsUTC() && !rowcodec.ColumnSet(0).With(current.columnIndex).Contains(current.columnIndex+1) { // Later columns share a bit.
			columns = columns.With(current.columnIndex)
		}
	}
	return columns
}

func hasOnUpdate(column *rowcodec.Column) bool { return column.Definition.OnUpdateSql != "" }

// appendUpdate appends the mutations that apply the assignments to oldRow: none if they change nothing,
// and two if they change the primary key. Unless t is deferred, its source has the new row afterwards.
func (t *target) appendUpdate(mutations []kvclient.Mutation, oldRow []rowcodec.Value, rowNumber int) ([]kvclient.Mutation, error) {
	newRow, err := t.evaluateAssignments(oldRow, rowNumber)
	if err != nil {
		return nil, err
	}
	return t.appendReplacement(mutations, oldRow, newRow, rowNumber)
}

// evaluateAssignments returns a copy of oldRow with the assigned values.
func (t *target) evaluateAssignments(oldRow []rowcodec.Value, rowNumber int) ([]rowcodec.Value, error) {
	newRow := slices.Clone(oldRow)
	if t.source.Row = oldRow; !t.isDeferred {
		t.source.Row = newRow // Each assignment reads the results of those before it.
	}
	for _, current := range t.assignments {
		value, err := current.value.Evaluate()
		if err == nil {
			newRow[current.columnIndex], err = t.ConvertForStorage(t.schema.Columns[current.columnIndex], value, rowNumber)
		}
		if err != nil {
			return nil, err
		}
	}
	return newRow, nil
}

// appendReplacement is appendUpdate for a result of evaluateAssignments, which it completes by the table's rules.
func (t *target) appendReplacement(mutations []kvclient.Mutation, oldRow, newRow []rowcodec.Value, rowNumber int) ([]kvclient.Mutation, error) {
	if slices.Equal(oldRow, newRow) {
		return mutations, nil
	}
	if err := t.applyColumnRules(oldRow, newRow, rowNumber); err != nil {
		return nil, err
	}
	if err := t.rules.apply(newRow, rowNumber); err != nil {
		return nil, err
	}
	encoded, err := t.schema.AppendRow(nil, newRow)
	if err == nil {
		err = cmp.Or(t.NewReservation("UPDATE").AddEntry(len(encoded)), t.CheckContext())
	}
	if err != nil {
		return nil, err
	}
	oldKey, newKey := t.schema.AppendKey(nil, oldRow), t.schema.AppendKey(nil, newRow)
	if bytes.Equal(oldKey, newKey) {
		return append(mutations, kvclient.Mutation{Kind: kvclient.Put, Schema: t.schema, Key: newKey, Row: encoded}), nil
	}
	for index, column := range t.schema.Columns {
		// The row could move behind the scan of an ALTER TABLE that searches for NULL.
		if column.Definition.RejectsNewNulls && newRow[index].IsNull() {
			return nil, sqlerror.New(sqlerror.NullNotAllowed, "Column '%s' cannot be null", column.Name)
		}
	}
	return append(mutations,
		kvclient.Mutation{Kind: kvclient.Delete, Schema: t.schema, Key: oldKey, ChangesKey: true},
		kvclient.Mutation{Kind: kvclient.Insert, Schema: t.schema, Key: newKey, Row: encoded}), nil
}

// applyColumnRules applies ON UPDATE CURRENT_TIMESTAMP to a changed row and
// records it if its AUTO_INCREMENT value is new.
func (t *target) applyColumnRules(oldRow, newRow []rowcodec.Value, rowNumber int) (err error) {
	for index, column := range t.schema.Columns {
		value := newRow[index]
		switch {
		case hasOnUpdate(column) && !t.assigns(index):
			newRow[index], err = t.chooseUpdateTime(column, value, rowNumber)
		case column.Definition.AutoIncrement && value != oldRow[index]:
			t.renumberedRows = append(t.renumberedRows, newRow)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *target) chooseUpdateTime(column *rowcodec.Column, stored rowcodec.Value, rowNumber int) (rowcodec.Value, error) {
	var limiter expression.UpdateTimeLimiter = t.Client
	if !t.IsUTC() && column.Kind == protocol.TypeKind_TYPE_DATETIME {
		limiter = localTimeLimiter{limiter, t.Location}
	}
	now, err := t.ConvertForStorage(column, t.GetNow(column.Scale), rowNumber)
	return expression.ChooseUpdateTime(limiter, now, stored), err
}

// localTimeLimiter is for a DATETIME column, which stores the local time in location.
type localTimeLimiter struct {
	instants expression.UpdateTimeLimiter
	location *time.Location
}

// GetUpdateTimeLimits implements expression.UpdateTimeLimiter.
func (l localTimeLimiter) GetUpdateTimeLimits() expression.UpdateTimeLimits {
	limits := l.instants.GetUpdateTimeLimits()
	return expression.UpdateTimeLimits{
		Kept: temporal.ToWallClock(limits.Kept, l.location), Advanced: temporal.ToWallClock(limits.Advanced, l.location),
	}
}

// applyChanges applies mutations that depend on the transaction's reads. It
// reports a duplicate of a changed primary key now rather than at commit.
// Only accepted rows of targets raise the AUTO_INCREMENT counter.
func (s *Statement) applyChanges(mutations []kvclient.Mutation, targets ...*target) error {
	if len(mutations) == 0 {
		return nil
	}
	_, err := s.Transaction.Mutate(s.Context, mutations...)
	if err == nil && slices.ContainsFunc(mutations, func(mutation kvclient.Mutation) bool { return mutation.Kind == kvclient.Insert }) {
		err = s.Transaction.CheckInserts(s.Context)
	}
	for _, current := range targets {
		if err == nil && len(current.renumberedRows) > 0 {
			columnIndex := slices.IndexFunc(current.schema.Table.Columns, (*protocol.Column).GetAutoIncrement)
			err = s.AutoIncrement.ObserveAutoIncrement(s.Context, current.schema, columnIndex, current.renumberedRows...)
		}
		current.renumberedRows = nil
	}
	return err
}

// compileForColumn compiles a value that is assigned to column.
func (s *scope) compileForColumn(node ast.Expr, column *rowcodec.Column) *scalar.Expression {
	s.getTypePass().ResolveAssignment(node, column)
	return s.compile(node).PrepareForColumn(column)
}
