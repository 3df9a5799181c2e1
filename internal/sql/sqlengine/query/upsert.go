package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// upsert is a compiled ON DUPLICATE KEY UPDATE clause.
type upsert struct {
	*target
	inserted *table
	// selected is nil unless the assignments refer to the tables of INSERT ... SELECT.
	selected *insertSource
	// ignoresDuplicates is set for INSERT IGNORE, which skips an update that would cause a duplicate.
	ignoresDuplicates bool
	// readsAssignedInsertID is ast.Insert.ReadsAssignedInsertID.
	readsAssignedInsertID bool
}

// listUniqueIndexes returns the public keys in the order in which MySQL searches them for a duplicate:
// the primary key, the keys without a nullable column, and then the others.
func listUniqueIndexes(schema *rowcodec.Schema) []*rowcodec.Index {
	indexes, nullableIndexes := []*rowcodec.Index{schema.Primary}, []*rowcodec.Index(nil)
	for _, index := range schema.AllIndexes {
		switch {
		case !index.Unique || !index.Public:
		case slices.ContainsFunc(index.Columns, func(columnIndex int) bool { return schema.Columns[columnIndex].Nullable }):
			nullableIndexes = append(nullableIndexes, index)
		default:
			indexes = append(indexes, index)
		}
	}
	return append(indexes, nullableIndexes...)
}

// needsRouter reports whether package mutation would give another result. It searches the keys in
// their declared order, and fails if an update causes a duplicate.
func (u *upsert) needsRouter() bool {
	indexes := listUniqueIndexes(u.schema)[1:]
	return !slices.IsSortedFunc(indexes, func(left, right *rowcodec.Index) int {
		return slices.Index(u.schema.AllIndexes, left) - slices.Index(u.schema.AllIndexes, right)
	}) || u.ignoresDuplicates && slices.ContainsFunc(indexes, func(index *rowcodec.Index) bool {
		return slices.ContainsFunc(index.Columns, u.assigns)
	})
}

func (s *scope) compileUpsert(node *ast.Insert, schema *rowcodec.Schema) *upsert {
	existing := s.newStoredTable(node.Table.Name, schema)
	s.from = newSingleTableClause(existing)
	s.inserted = s.newStoredTable("", schema)
	s.inserted.source.IsProposedRow = true
	if node.RowAlias != "" {
		s.declareRowAlias(node)
	}
	previousCount := len(s.storedTables)
	targets := s.compileAssignments(node.OnDuplicate, []*table{existing})
	for _, read := range s.storedTables[previousCount:] {
		read.changesBetweenRuns = read.schema.Table.Id == schema.Table.Id
	}
	if s.Err() != nil {
		return nil
	}
	if slices.ContainsFunc(targets[0].assignments, func(current assignment) bool {
		return slices.Contains(current.value.Sources, existing.source) || slices.Contains(current.value.Sources, s.inserted.source)
	}) {
		// An error message, or the count of affected rows, would reveal a stored value. MySQL treats a proposed one alike.
		if _, err := s.resolveTable(node.Table, accounts.PrivilegeSelect); err != nil {
			s.Fail(err)
		}
	}
	compiled := &upsert{target: targets[0], inserted: s.inserted, ignoresDuplicates: node.IsIgnore, readsAssignedInsertID: node.ReadsAssignedInsertID}
	if s.insertSource != nil && s.insertSource.block.output.carriedCount > 0 {
		compiled.selected = s.insertSource
	}
	return compiled
}

// declareRowAlias names the proposed row. The alias has only the columns that the statement lists.
func (s *scope) declareRowAlias(node *ast.Insert) {
	if strings.EqualFold(node.RowAlias, node.Table.Name) {
		s.Fail(newDuplicateAliasError(node.RowAlias))
	}
	aliased := &table{source: s.inserted.source}
	for _, field := range s.inserted.getVisibleFields() {
		isListed := slices.ContainsFunc(node.Columns, func(name string) bool { return strings.EqualFold(name, field.Name) })
		if isListed || len(node.Columns) == 0 {
			aliased.fields = append(aliased.fields, field)
		}
	}
	aliased.source.Alias = node.RowAlias
	s.from.tables = append(s.from.tables, aliased)
}

// compileForStores returns nil if the stores cannot evaluate the assignments for rows.
func (u *upsert) compileForStores(rows [][]rowcodec.Value) []byte {
	if len(u.storedTables) > 0 || u.selected != nil || u.needsRouter() || slices.ContainsFunc(rows, u.schema.HasTypedJSON) {
		return nil
	}
	return u.compileStoreAssignments(u.inserted.source)
}

// applyRows applies the mutations of the buffered rows in the statement's transaction. The stores' code for
// the assignments, unless it is nil, covers all rows but the last, whose id only the router can learn.
func (u *upsert) applyRows(builder *rowBuilder, mutations []kvclient.Mutation) (total kvclient.Result, err error) {
	rows := builder.rows
	assertionCount, batchRowCount := len(mutations)-len(rows), 0
	if mutations[assertionCount].Assignments != nil && !u.assigns(builder.autoIncrementIndex) {
		batchRowCount = len(rows) - 1
	}
	builder.skippedUpdateCount = 0
	if total, err = u.Transaction.Mutate(u.Context, mutations[:assertionCount+batchRowCount]...); err != nil {
		return total, err
	}
	for index := batchRowCount; index < len(rows); index++ {
		if u.selected != nil {
			u.selected.carried.Row = u.selected.rows[index]
		}
		stored := rows[index]
		counts, err := u.Transaction.Mutate(u.Context, toInsertIgnore(mutations[assertionCount+index]))
		if err == nil && counts.AffectedRows == 0 {
			counts, stored, err = u.updateDuplicate(builder, rows[index], builder.rowCount-len(rows)+index+1)
			if err == nil && u.assigns(builder.autoIncrementIndex) {
				builder.recordAssignedID(stored)
				err = builder.checkAssignedID(stored, rows[index+1:])
			}
		} else if err == nil {
			builder.recordInsertedRow(stored)
		}
		if err != nil {
			return total, err
		}
		total.Add(counts)
		builder.recordLastRow(stored)
	}
	return total, nil
}

// checkAssignedID refuses an updated row with the generated value of one of pendingRows, which would then update it as its duplicate.
func (b *rowBuilder) checkAssignedID(updated []rowcodec.Value, pendingRows [][]rowcodec.Value) error {
	for _, run := range b.ids.runs {
		offset := updated[b.autoIncrementIndex].Uint() - run[0][b.autoIncrementIndex].Uint()
		if offset < uint64(len(run)) && slices.ContainsFunc(pendingRows, func(row []rowcodec.Value) bool { return &row[0] == &run[offset][0] }) {
			return sqlerror.New(sqlerror.AutoIncrementConflict, "Auto-increment value in UPDATE conflicts with internally generated values")
		}
	}
	return nil
}

func toInsertIgnore(mutation kvclient.Mutation) kvclient.Mutation {
	mutation.Kind, mutation.Assignments = kvclient.InsertIgnore, nil
	return mutation
}

func (t *target) assigns(columnIndex int) bool {
	return slices.ContainsFunc(t.assignments, func(a assignment) bool { return a.columnIndex == columnIndex })
}

// applyAtStores upserts one row with a read for the duplicate's id and a write that the stores
// evaluate, so that concurrent upserts of a hot row do not conflict. isApplied is false if the
// duplicate appeared or disappeared in between. mutations ends with the one of the buffered row.
func (u *upsert) applyAtStores(builder *rowBuilder, mutations []kvclient.Mutation) (counts kvclient.Result, isApplied bool, err error) {
	row, transaction := builder.rows[0], u.Transaction
	u.Transaction = nil
	existing, index, err := u.findDuplicate(row)
	if u.Transaction = transaction; err != nil {
		return counts, false, err
	}
	// The write checks only the key that matched. An earlier key could have got a duplicate since it was read.
	if existing != nil && index != builder.findFirstCollidingIndex(row) {
		return counts, false, nil
	}
	if last := len(mutations) - 1; existing == nil {
		counts, err = u.mutateBlindly(append(mutations[:last:last], toInsertIgnore(mutations[last])))
		return counts, counts.AffectedRows > 0, err
	}
	var conditions []*expression.Node
	for _, columnIndex := range append([]int{builder.autoIncrementIndex}, index.Columns...) {
		column, value := expression.NewColumn(columnIndex), expression.NewConstant(existing[columnIndex])
		conditions = append(conditions, expression.NewCall(expression.Equal, column, value))
	}
	update := kvclient.Mutation{Kind: kvclient.Update, Schema: u.schema, Key: u.schema.AppendKey(nil, existing)}
	u.inserted.source.Row = row
	update.Filter, err = expression.CompileFilter(nil, u.schema, expression.NewCall(expression.And, conditions...), nil)
	if update.Assignments = u.compileStoreAssignments(nil); update.Assignments == nil || err != nil {
		return counts, false, nil //nolint:nilerr // The transaction evaluates what the stores cannot.
	}
	if counts, err = u.mutateBlindly([]kvclient.Mutation{update}); err != nil || counts.FoundRows == 0 {
		return counts, false, err
	}
	builder.result.GeneratedID = 0
	builder.recordLastRow(existing)
	return kvclient.Result{AffectedRows: 2 * counts.AffectedRows, FoundRows: 1 + counts.AffectedRows}, true, nil
}

// findFirstCollidingIndex returns the first key in which the only buffered row can have a duplicate, or nil.
func (b *rowBuilder) findFirstCollidingIndex(row []rowcodec.Value) *rowcodec.Index {
	for _, index := range listUniqueIndexes(b.schema) {
		if !slices.ContainsFunc(index.Columns, func(columnIndex int) bool {
			return row[columnIndex].IsNull() || columnIndex == b.autoIncrementIndex && len(b.ids.runs) > 0
		}) {
			return index
		}
	}
	return nil
}

// findDuplicate returns the first stored row that has a unique key of row, or nil.
func (u *upsert) findDuplicate(row []rowcodec.Value) (existing []rowcodec.Value, _ *rowcodec.Index, err error) {
	for _, index := range listUniqueIndexes(u.schema) {
		var key alternative
		for _, columnIndex := range index.Columns {
			if point := (rowcodec.Bound{Value: row[columnIndex], Inclusive: true}); !point.Value.IsNull() {
				key = append(key, constraint{columnIndex: columnIndex, lower: point, upper: point})
			}
		}
		if len(key) < len(index.Columns) {
			continue
		}
		path, err := u.buildPath(index, []alternative{key}, 0)
		if err != nil {
			return nil, nil, err
		}
		err = u.readStoredRows(path, func() error {
			existing = slices.Clone(u.source.Row)
			return nil
		})
		if err != nil || existing != nil {
			return existing, index, err
		}
	}
	return nil, nil, nil
}

// updateDuplicate also returns the row as it is afterwards.
func (u *upsert) updateDuplicate(builder *rowBuilder, row []rowcodec.Value, rowNumber int) (kvclient.Result, []rowcodec.Value, error) {
	existing, _, err := u.findDuplicate(row)
	if err == nil && existing == nil {
		err = kvclient.ErrConflict
	}
	if err != nil {
		return kvclient.Result{}, nil, err
	}
	u.inserted.source.Row = row
	mutations, err := u.appendUpdate(nil, existing, rowNumber)
	if err != nil || len(mutations) == 0 {
		return kvclient.Result{FoundRows: 1}, existing, err
	}
	if u.ignoresDuplicates {
		u.Transaction.IgnoreDuplicates()
	}
	start := u.Transaction.GetSavepoint()
	if err = u.applyChanges(mutations, u.target); u.ignoresDuplicates && sqlerror.HasCode(err, sqlerror.DuplicateKey) {
		u.Transaction.RollbackTo(start)
		builder.skippedUpdateCount++
		return kvclient.Result{}, existing, nil
	}
	updated, decodeErr := u.schema.DecodeRow(nil, mutations[len(mutations)-1].Row)
	return kvclient.Result{AffectedRows: 2, FoundRows: 2}, updated, cmp.Or(err, decodeErr)
}

// insertSource is the query of INSERT ... SELECT. It carries the columns of its tables that
// ON DUPLICATE KEY UPDATE refers to along with each selected row.
type insertSource struct {
	block *scope
	// carried holds the columns for the row that is being applied, and rows those of all rows.
	carried *scalar.Source
	rows    [][]rowcodec.Value
}

func (i *insertSource) carryColumns(name *ast.Column) (references []*scalar.Expression) {
	for _, column := range i.block.findColumns(name) {
		i.block.retainColumn(column)
		output := i.block.output
		references = append(references, scalar.NewColumn(i.carried, output.carriedCount, column.GetDerivedType()))
		output.projections = append(output.projections, column)
		output.carriedCount++
	}
	return references
}

func (i *insertSource) saveRow(carried []rowcodec.Value, reservation *scalar.Reservation) (err error) {
	if len(carried) > 0 {
		i.rows, err = retainForWrite(reservation, i.rows, carried)
	}
	return err
}
