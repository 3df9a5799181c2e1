//go:build linux

package peers

import (
	"context"
	"errors"
	"fmt"
	"os"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

const (
	mongoShardCount  = 2
	mongoMemberCount = 3
)

// mongoStore is a collection sharded by the hash of its id, with majority and
// journaled writes.
type mongoStore struct{ collection *mongo.Collection }

type mongoOrder struct {
	ID    string      `bson:"_id"`
	Order bench.Order `bson:",inline"`
}

// startMongoDB starts one configuration server, two shards of three members and mongos.
func startMongoDB(ctx context.Context, s *System) error {
	const routerIndex = 0
	configuration, err := s.startReplicaSet(ctx, "configuration", "--configsvr", 1, 1)
	if err != nil {
		return err
	}
	if err := s.startProcess("routers", routerIndex, "mongos", "--configdb", configuration, "--port", fmt.Sprint(s.FirstPort), "--nounixsocket", "--quiet"); err != nil {
		return err
	}
	var commands []bson.D
	for shard := range mongoShardCount {
		members, err := s.startReplicaSet(ctx, fmt.Sprint("shard", shard), "--shardsvr", 2+shard*mongoMemberCount, mongoMemberCount)
		if err != nil {
			return err
		}
		commands = append(commands, bson.D{{Key: "addShard", Value: members}})
	}
	commands = append(commands, bson.D{{Key: "shardCollection", Value: "bench.orders"}, {Key: "key", Value: bson.M{"_id": "hashed"}}})
	client, err := s.runMongoCommands(ctx, routerIndex, commands...)
	if err != nil {
		return err
	}
	durable := options.Collection().SetWriteConcern(&writeconcern.WriteConcern{W: "majority", Journal: new(true)})
	s.Driver = &insertClient{store: mongoStore{client.Database("bench").Collection("orders", durable)}}
	return nil
}

// startReplicaSet starts servers from firstIndex on and returns the set's address.
func (s *System) startReplicaSet(ctx context.Context, name, roleFlag string, firstIndex, memberCount int) (string, error) {
	var members []bson.M
	for index := firstIndex; index < firstIndex+memberCount; index++ {
		directory := s.getDataDirectory(index)
		err := errors.Join(os.Mkdir(directory, 0o700), s.startProcess("servers", index, "mongod", roleFlag, "--replSet", name, "--dbpath", directory,
			"--port", fmt.Sprint(s.FirstPort+index), "--nounixsocket", "--quiet", "--wiredTigerCacheSizeGB", "2", "--oplogSize", "1024"))
		if err != nil {
			return "", err
		}
		members = append(members, bson.M{"_id": index, "host": s.getAddress(index)})
	}
	_, err := s.runMongoCommands(ctx, firstIndex, bson.D{{Key: "replSetInitiate", Value: bson.M{"_id": name, "members": members}}})
	return name + "/" + s.getAddress(firstIndex), err
}

// runMongoCommands retries each command on one server until it succeeds.
func (s *System) runMongoCommands(ctx context.Context, index int, commands ...bson.D) (*mongo.Client, error) {
	// Retryable writes would add a record to each insert.
	client, err := mongo.Connect(options.Client().SetHosts([]string{s.getAddress(index)}).SetDirect(true).SetRetryWrites(false).SetMaxPoolSize(0))
	if err != nil {
		return nil, err
	}
	s.cleanups = append(s.cleanups, func() { _ = client.Disconnect(context.Background()) }) // The servers are killed next.
	for _, command := range commands {
		if err := retryUntilSuccess(ctx, func() error { return client.Database("admin").RunCommand(ctx, command).Err() }); err != nil {
			return nil, fmt.Errorf("%s: %w", command[0].Key, err)
		}
	}
	return client, nil
}

func (m mongoStore) insertOrders(ctx context.Context, orders []bench.Order) error {
	documents := make([]mongoOrder, len(orders))
	for index, order := range orders {
		documents[index] = mongoOrder{formatKey(order.OrderKey), order}
	}
	_, err := m.collection.InsertMany(ctx, documents, options.InsertMany().SetOrdered(false))
	return err
}

func (m mongoStore) readOrders(ctx context.Context, key *bench.OrderKey, visit func(*bench.Order)) error {
	filter := bson.M{}
	if key != nil {
		filter["_id"] = formatKey(*key)
	}
	cursor, err := m.collection.Find(ctx, filter)
	if err != nil {
		return err
	}
	defer cursor.Close(ctx)
	for cursor.Next(ctx) {
		var document mongoOrder
		if err := cursor.Decode(&document); err != nil {
			return fmt.Errorf("%w: %w", bench.ErrMalformed, err)
		}
		visit(&document.Order)
	}
	return cursor.Err()
}
