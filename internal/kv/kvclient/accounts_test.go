package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

func TestConfirmAccounts(t *testing.T) {
	snapshot := must(catalog.NewSnapshot(&protocol.Catalog{Tables: []*protocol.Table{newTestTable(20, 1).Table, newTestTable(21, 1).Table}}, nil))
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"a client without cached routes looks one up": func(f *shortcutFixture) {
			require.NoError(f, f.store.newClient(Config{}).ConfirmAccounts(f.Context(), snapshot))
		},
		"the probes use every table of a group": func(f *shortcutFixture) {
			tableIDs := map[uint32]bool{}
			for _, probe := range f.client.chooseAccountsProbes(snapshot) {
				tableIDs[probe.schema.Table.Id] = true
			}
			require.Len(f, tableIDs, 2)
		},
	})
}
