//go:build linux

package peers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

const (
	etcdNodeCount    = 3
	etcdScanPageRows = 50_000
)

// etcdStore writes blind puts, which are cheaper than inserts, straight to the leader.
type etcdStore struct{ client *clientv3.Client }

func startEtcd(ctx context.Context, s *System) error {
	var members, endpoints []string
	for index := range etcdNodeCount {
		members = append(members, fmt.Sprintf("node%d=http://%s", index, s.getAddress(etcdNodeCount+index)))
		endpoints = append(endpoints, "http://"+s.getAddress(index))
	}
	for index, endpoint := range endpoints {
		name, peerURL, _ := strings.Cut(members[index], "=")
		err := s.startProcess("servers", index, "etcd", "--name", name, "--data-dir", s.getDataDirectory(index),
			"--listen-client-urls", endpoint, "--advertise-client-urls", endpoint, "--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", "8589934592", "--max-txn-ops", "10000", "--snapshot-count", "1000000", "--log-level", "error")
		if err != nil {
			return err
		}
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, func() { client.Close() })
	s.Driver = &insertClient{store: etcdStore{client}}
	return retryUntilSuccess(ctx, func() error {
		for _, endpoint := range endpoints {
			if status, err := client.Status(ctx, endpoint); err == nil && status.Leader == status.Header.MemberId {
				client.SetEndpoints(endpoint)
				return nil
			}
		}
		return errors.New("etcd has no leader")
	})
}

func (e etcdStore) insertOrders(ctx context.Context, orders []bench.Order) (err error) {
	puts := make([]clientv3.Op, len(orders))
	for index := range orders {
		value, err := json.Marshal(&orders[index])
		if err != nil {
			return err
		}
		puts[index] = clientv3.OpPut(formatKey(orders[index].OrderKey), string(value))
	}
	if len(puts) == 1 {
		_, err = e.client.Do(ctx, puts[0])
	} else {
		_, err = e.client.Txn(ctx).Then(puts...).Commit()
	}
	return err
}

func (e etcdStore) readOrders(ctx context.Context, key *bench.OrderKey, visit func(*bench.Order)) error {
	start, options := "\x00", []clientv3.OpOption{clientv3.WithFromKey(), clientv3.WithLimit(etcdScanPageRows)}
	if key != nil {
		start, options = formatKey(*key), nil
	}
	for {
		page, err := e.client.Get(ctx, start, options...)
		if err != nil {
			return err
		}
		for _, pair := range page.Kvs {
			var order bench.Order
			if err := json.Unmarshal(pair.Value, &order); err != nil {
				return fmt.Errorf("%w: %w", bench.ErrMalformed, err)
			}
			visit(&order)
			start = string(pair.Key) + "\x00"
		}
		if !page.More {
			return nil
		}
	}
}
