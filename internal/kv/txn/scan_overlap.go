package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// maxGroupedKeys is below MaxScannedKeys, so that a transaction does not group its checks again after every scan.
const maxGroupedKeys = 200_000

// maxMergeComparisons limits the sum, over all groups, of their keys times their checks.
const maxMergeComparisons = 50_000_000

// checkGroup is range checks that canJoinGroup puts together. A transaction that would otherwise exceed MaxScannedKeys
// counts and validates each group as one range. That range has no filter, so any change in it is a conflict.
type checkGroup struct {
	schema    *rowcodec.Schema
	selection *protocol.Selection // Contains the keys of all checks.
	checks    []*protocol.RangeCheck
}

func compareSpanStarts(left, right *protocol.Selection) int {
	return cmp.Or(
		cmp.Compare(left.TableId, right.TableId), cmp.Compare(left.TableVersion, right.TableVersion), bytes.Compare(left.Start, right.Start),
	)
}

// selectsOneKey reports whether selection is that of a read by key, which needs no request to be counted.
func selectsOneKey(selection *protocol.Selection) bool {
	return len(selection.Start) == int(selection.VectorLength) && bytes.Equal(selection.End, hashvector.GetPrefixEnd(selection.Start)) &&
		bytes.Equal(selection.Upper, protocol.GetNextKey(selection.Lower))
}

// canJoinGroup reports whether next, which sorts after grouped, overlaps it. With groupsDisjointChecks, it suffices
// that both pass the same hash vectors in one index, because each check pays for those vectors however few keys it selects.
func (t *Transaction) canJoinGroup(grouped, next *protocol.Selection) bool {
	if compareSpanStarts(grouped, next) != 0 {
		return false
	}
	return bytes.Compare(next.Lower, grouped.Upper) < 0 || t.size.groupsDisjointChecks &&
		len(next.Start) < int(next.VectorLength) && bytes.HasPrefix(grouped.Lower, next.Lower[:min(len(next.Lower), rowcodec.IndexIDLength)])
}

// groupRangeChecks puts each element of t.rangeChecks into exactly one group.
func (t *Transaction) groupRangeChecks() (groups []*checkGroup) {
	var group *checkGroup
	for _, check := range slices.SortedFunc(slices.Values(t.rangeChecks), func(left, right *protocol.RangeCheck) int {
		return cmp.Or(compareSpanStarts(left.Selection, right.Selection), bytes.Compare(left.Selection.Lower, right.Selection.Lower))
	}) {
		next := check.Selection
		if group == nil || !t.canJoinGroup(group.selection, next) {
			index := slices.IndexFunc(t.schemas, func(schema *rowcodec.Schema) bool { return schema.Table.Id == next.TableId })
			group = &checkGroup{schema: t.schemas[index], selection: next.WithRange(&protocol.ListRange{Lower: next.Lower, Upper: next.Upper})}
			groups = append(groups, group)
		}
		if bytes.Compare(next.Upper, group.selection.Upper) > 0 {
			group.selection.Upper = next.Upper
		}
		if bytes.Compare(next.End, group.selection.End) > 0 {
			group.selection.End = next.End
		}
		group.checks = append(group.checks, check)
	}
	return groups
}

// countGroupedKeys replaces t.size.scannedKeyCount by the validation cost of groups, unless each has one check.
// A cost above maxKeyCount counts as exceeding MaxScannedKeys.
func (t *Transaction) countGroupedKeys(ctx context.Context, groups []*checkGroup, maxKeyCount uint64) error {
	if len(groups) == len(t.rangeChecks) {
		return nil
	}
	costs, keyCount, comparisonCount := map[string]uint64{}, uint64(0), uint64(0)
	for _, group := range groups {
		encoded, err := group.selection.MarshalVT()
		cost, isCached := t.groupCosts[string(encoded)]
		if selectsOneKey(group.selection) {
			cost = 1
		} else if err == nil && !isCached {
			cost, err = t.client.ReadValidationCost(ctx, group.schema, group.selection, scan.MaxScannedKeys)
		}
		if err != nil {
			t.size.scannedKeyCount, t.size.hasFailedCount = 0, true
			return err
		}
		costs[string(encoded)] = cost
		keyCount, comparisonCount = keyCount+cost, comparisonCount+cost*uint64(len(group.checks))
		if keyCount > maxKeyCount || comparisonCount > maxMergeComparisons {
			keyCount = scan.MaxScannedKeys + 1
			break
		}
	}
	t.groupCosts, t.size.scannedKeyCount, t.size.hasGroupedChecks = costs, keyCount, true
	return nil
}

// mergeRangeChecks follows planCommit. It leaves one range check for each group in t.work.
func (t *Transaction) mergeRangeChecks(ctx context.Context) error {
	groups := t.groupRangeChecks()
	err := t.countGroupedKeys(ctx, groups, scan.MaxScannedKeys) // A later scan may have joined two groups.
	if err == nil {
		err = t.size.check()
	}
	t.work.rangeChecks = make([]*protocol.RangeCheck, len(groups))
	for index := 0; index < len(groups) && err == nil; index++ {
		t.work.rangeChecks[index], err = t.client.mergeChecks(ctx, groups[index])
	}
	return err
}

// mergeChecks reads the rows of group.selection and returns their check, or ErrConflict if they fail one of group.checks.
//
// Invariant: the result holds only for exactly those rows, so it implies every element of group.checks.
func (c *Client) mergeChecks(ctx context.Context, group *checkGroup) (*protocol.RangeCheck, error) {
	if len(group.checks) == 1 {
		return group.checks[0], nil
	} else if group.schema.Table.Version != group.selection.TableVersion {
		return nil, kvclient.ErrStaleSchema
	}
	merged := &protocol.RangeCheck{Selection: group.selection, Digest: &protocol.Digest{HashKey: c.HashKey}}
	digests := make([]protocol.Digest, len(group.checks))
	for index, check := range group.checks {
		digests[index].HashKey = check.Digest.GetHashKey()
	}
	scanner := c.ScanSelection(scan.DetachReadSet(ctx), group.schema, group.selection.CloneVT())
	defer scanner.Close()
	var evaluator expression.Evaluator
	for row, hasRow := scanner.Next(); hasRow; row, hasRow = scanner.Next() {
		if ctx.Err() != nil {
			return nil, sqlerror.ErrInterrupted
		}
		merged.Digest.AddRow(row.Key, row.Value)
		if err := group.addToDigests(digests, &evaluator, row); err != nil {
			return nil, err
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, err
	}
	for index, check := range group.checks {
		if !check.Digest.Equals(&digests[index]) {
			return nil, kvclient.ErrConflict
		}
	}
	return merged, nil
}

// addToDigests adds row to the digest of each element of g.checks that selects it.
func (g *checkGroup) addToDigests(digests []protocol.Digest, evaluator *expression.Evaluator, row scan.Row) error {
	scannedKey, err := scan.GetScannedKey(g.schema, g.selection, row)
	if err != nil {
		return err
	}
	for index, check := range g.checks {
		if !check.Selection.ContainsKey(scannedKey) {
			continue
		}
		if isMatch, err := evaluator.Match(g.schema, check.Selection.Filter, row.Value); err != nil {
			return kvclient.ErrConflict // The scan evaluated the filter without an error, so row has changed.
		} else if isMatch {
			digests[index].AddRow(row.Key, row.Value)
		}
	}
	return nil
}
