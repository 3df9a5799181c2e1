package store

import (
	"slices"
	"testing"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

func TestSplitKeysCutOnlyAnOversizedSeller(t *testing.T) {
	const groupID = hashvector.FirstUserGroupID
	layout := hashvector.NewLayout(2)
	chooser := splitKeyChooser{layout: layout, pieceBytes: 100}
	for seller, bucketCount := range []int{6, 6, 3, 25, 9, 9} {
		for bucket := range bucketCount {
			key := hashvector.AppendHash(hashvector.AppendGroupPrefix(nil, groupID), layout, 0, uint64(seller+1)<<56)
			chooser.addRow(append(hashvector.AppendHash(key, layout, 1, uint64(bucket)<<56), "row"...), 10)
		}
	}
	var boundaries []string
	for _, key := range chooser.finish() {
		boundaries = append(boundaries, hashvector.FormatBoundary(groupID, key))
	}
	expected := []string{"03", "04", "0400000000000000/0a", "0400000000000000/14", "05"}
	if !slices.Equal(boundaries, expected) {
		t.Errorf("boundaries are %q, expected %q", boundaries, expected)
	}
}
