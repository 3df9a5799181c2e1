package hashvector

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
)

// The hashes are part of the on-disk format.
func TestKeyPrefixIsPinned(t *testing.T) {
	layout := NewLayout(2)
	key := AppendGroupPrefix(nil, FirstUserGroupID)
	key = AppendHash(key, layout, 0, HashColumn(nil))
	key = AppendHash(key, layout, 1, HashColumn(nil))
	if encoded, expected := hex.EncodeToString(key), "00000010"+"2d06800538d394c2"+"2d"; encoded != expected || len(key) != GetVectorLength(layout) {
		t.Errorf("prefix is %s, expected %s", encoded, expected)
	}
}

func TestPrefixEndOfGroupIsTheNextGroup(t *testing.T) {
	for _, groupID := range []uint32{16, 255, 65535} {
		start, end := GetGroupSpan(groupID)
		if actual := GetPrefixEnd(start); !bytes.Equal(actual, end) {
			t.Errorf("group %d ends at %x, expected %x", groupID, actual, end)
		}
	}
}

func TestDividePrefixStopsAtTheHashWidth(t *testing.T) {
	layout := NewLayout(2)
	seller := AppendHash(AppendGroupPrefix(nil, FirstUserGroupID), layout, 0, 0x7a<<56)
	var quarters []string
	for _, boundary := range DividePrefix(layout, seller, 1, 4) {
		quarters = append(quarters, FormatBoundary(FirstUserGroupID, boundary))
	}
	if expected := []string{"7a00000000000000/40", "7a00000000000000/80", "7a00000000000000/c0"}; !slices.Equal(quarters, expected) {
		t.Errorf("boundaries are %q, expected %q", quarters, expected)
	}
	if count := len(slices.CompactFunc(DividePrefix(layout, seller, 1, 1000), bytes.Equal)); count != 255 {
		t.Errorf("an 8-bit hash has %d distinct boundaries, expected 255", count)
	}
}
