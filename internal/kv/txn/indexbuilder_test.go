package txn_test

import (
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

func init() {
	txn.NewIndexBuilder = func(client *txn.Client) txn.IndexBuilder { return globalindex.NewBuilder(client, nil) }
}
