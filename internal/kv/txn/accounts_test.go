package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func TestConfirmAccounts(t *testing.T) {
	snapshot := must(catalog.NewSnapshot(&protocol.Catalog{Tables: []*protocol.Table{newTestTable(20, 1).Table, newTestTable(21, 1).Table}}, nil))
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"a client without cached routes looks one up": func(f *shortcutFixture) {
			require.NoError(f, f.store.newClient(kvclient.Config{}).ConfirmAccounts(f.Context(), snapshot))
		},
		"the probes use every table of a group": func(f *shortcutFixture) {
			tableIDs := map[uint32]bool{}
			for _, probe := range f.client.ChooseAccountsProbes(snapshot) {
				tableIDs[probe.Schema.Table.Id] = true
			}
			require.Len(f, tableIDs, 2)
		},
	})
}
