package query

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// changedRow identifies a change that a statement makes once. alias is nil unless the target isAliased.
type changedRow struct {
	key   string
	alias *target
}

// aliasedUpdate is the update of a row that another alias of its table may update too.
type aliasedUpdate struct {
	changedRow
	oldRow, newRow []rowcodec.Value
	rowNumber      int
}

// markAliasedTargets sets isAliased, and refuses to assign the primary key of such a target.
func (c *change) markAliasedTargets() {
	for _, current := range c.targets {
		for _, other := range c.targets {
			if other == current || other.schema.Table.Id != current.schema.Table.Id {
				continue
			}
			if current.isAliased = true; slices.ContainsFunc(current.schema.Primary.Columns, current.assigns) {
				c.Fail(sqlerror.New(sqlerror.KeyUpdateThroughAliases,
					"Primary key update is not allowed since the table is updated both as '%s' and '%s'", current.source.Alias, other.source.Alias))
			}
		}
	}
}

// appendAliasedUpdate evaluates the assignments of changed.alias for the current joined row.
func appendAliasedUpdate(updates []aliasedUpdate, changed changedRow, rowNumber int) ([]aliasedUpdate, error) {
	oldRow := changed.alias.source.Row
	newRow, err := changed.alias.evaluateAssignments(oldRow, rowNumber)
	return append(updates, aliasedUpdate{changed, oldRow, newRow, rowNumber}), err
}

// mergeAliasedUpdates appends the mutations of updates and adds them to counts. As in MySQL,
// the aliases write their assigned columns in the order of FROM, and each counts its own rows.
func (c *change) mergeAliasedUpdates(mutations []kvclient.Mutation, updates []aliasedUpdate, counts *kvclient.Result) (_ []kvclient.Mutation, err error) {
	slices.SortStableFunc(updates, func(left, right aliasedUpdate) int {
		return cmp.Compare(slices.Index(c.from.tables, left.alias.table), slices.Index(c.from.tables, right.alias.table))
	})
	mergedRows := map[string][]rowcodec.Value{}
	for _, update := range updates {
		oldRow, isMerged := mergedRows[update.key]
		if !isMerged {
			oldRow = update.oldRow
		}
		newRow, previousCount := slices.Clone(oldRow), len(mutations)
		for _, assigned := range update.alias.assignments {
			newRow[assigned.columnIndex] = update.newRow[assigned.columnIndex]
		}
		if mutations, err = update.alias.appendReplacement(mutations, oldRow, newRow, update.rowNumber); err != nil {
			return nil, err
		}
		mergedRows[update.key] = newRow
		counts.Add(kvclient.Result{FoundRows: 1, AffectedRows: uint64(len(mutations) - previousCount)})
	}
	return mutations, nil
}
