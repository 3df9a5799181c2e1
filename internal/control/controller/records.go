package controller

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// A record's key is the controller's group prefix, a tag and a suffix. Tags are
// part of the on-disk format. Records load in key order, and routes need groups.
const (
	autoIncrementTag = 'a' // Table id: AutoIncrementRecord.
	barrierTag       = 'b' // Written before each load.
	clusterTag       = 'c' // ClusterRecord.
	feedTag          = 'd' // FeedRecord.
	eventTag         = 'e' // Event id: ClusterEvent.
	accessFenceTag   = 'f' // CatalogCopy with only catalogCopier.minPrivilegesVersion.
	groupTag         = 'g' // Group id: GroupRecord.
	catalogChangeTag = 'h' // Catalog version: CatalogChange.
	jobTag           = 'j' // Job id: JobRecord.
	catalogTag       = 'k' // Catalog.
	namedLockTag     = 'n' // Name: NamedLock.
	operatorTag      = 'o' // Operator id: OperatorRecord.
	pinTag           = 'p' // Start and end key: KeySpan.
	routeTag         = 'r' // Start key: Route.
	storeTag         = 's' // Store id: StoreRecord.
	downtimeTag      = 't' // Store id: StoreDowntime.
	substitutionTag  = 'u' // Partition id: WitnessQuery with a granted substitution.
	sharedStoreTag   = 'w' // NodeAddress with catalogCopier.sharedStoreID.
	// The monitor loads the records from livenessTag on.
	livenessTag = 'x' // Name: NodeLiveness.
	sampleTag   = 'y' // Start time: LoadSample.
)

const (
	writeTimeout = 10 * time.Second
	readTimeout  = 2 * time.Second
)

func newKey(tag byte, suffix ...byte) []byte {
	return append(append(hashvector.AppendGroupPrefix(nil, hashvector.ControllerGroupID), tag), suffix...)
}

func newIDKey(tag byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(newKey(tag), id)
}

// writeRecords persists writes atomically, in this term or not at all. It ends
// the service if the write may have failed.
func (t *leaderTerm) writeRecords(writes []recordWrite) error {
	pairs := make([]statemachine.RawPair, len(writes))
	for index, write := range writes {
		pairs[index].Key = write.key
		if write.message != nil {
			value, err := write.message.MarshalVT()
			if err != nil {
				return err
			}
			pairs[index].Value = value
		}
	}
	request := statemachine.NewRawWrite(pairs)
	request.RequiredTerm = t.term
	if size := request.SizeVT(); size > protocol.MaxWriteRequestBytes {
		return sqlerror.New(sqlerror.CapacityExceeded, "the change needs %d bytes of metadata, above the limit of %d; not applied", size, protocol.MaxWriteRequestBytes)
	}
	ctx, cancel := context.WithTimeout(t.ctx, writeTimeout)
	defer cancel()
	if failure := retryWhileOverloaded(ctx, func() *protocol.Failure { return t.store.Write(ctx, request).Failure }); failure != nil {
		err := fmt.Errorf("write the controller's records: %s: %s", failure.Code, failure.Message)
		t.cancel(err)
		return err
	}
	return nil
}

// retryWhileOverloaded keeps the refusals that follow a large write from ending the service.
func retryWhileOverloaded(ctx context.Context, attempt func() *protocol.Failure) *protocol.Failure {
	for {
		if failure := attempt(); failure.GetCode() != protocol.FailureCode_OVERLOADED || wait.Sleep(ctx, busyRetryInterval) != nil {
			return failure
		}
	}
}

// loadState reads all records but the monitor's. It runs before the service is shared.
func (s *service) loadState() (err error) {
	// The barrier follows, in the log, any write whose outcome an earlier
	// service of this term did not learn.
	if err := s.state.writeRecords([]recordWrite{{newKey(barrierTag), &protocol.ControllerAck{}}}); err != nil {
		return err
	}
	if s.state.catalog, err = catalog.NewSnapshot(&protocol.Catalog{}, nil); err != nil {
		return err
	}
	start, _ := hashvector.GetGroupSpan(hashvector.ControllerGroupID)
	return s.state.scanRecords(start, newKey(livenessTag), s.loadRecord)
}

// scanRecords calls load for each record in [start, end), in key order.
func (t *leaderTerm) scanRecords(start, end []byte, load func(tag byte, value []byte) error) error {
	for !bytes.Equal(start, end) {
		ctx, cancel := context.WithTimeout(t.ctx, writeTimeout)
		response := t.store.Read(ctx, statemachine.NewRawScan(start, end))
		cancel()
		if failure := response.Failure; failure != nil {
			return fmt.Errorf("read the controller's records: %s: %s", failure.Code, failure.Message)
		}
		pairs, err := statemachine.DecodeRawPairs(response)
		if err != nil {
			return err
		}
		for _, pair := range pairs {
			if err := load(pair.Key[hashvector.GroupPrefixLength], pair.Value); err != nil {
				return fmt.Errorf("load record %x: %w", pair.Key, err)
			}
		}
		start = response.ResumeKey
	}
	return nil
}

func (s *service) loadRecord(tag byte, value []byte) error {
	switch tag {
	case autoIncrementTag:
		return decodeRecord(value, func(record *protocol.AutoIncrementRecord) { s.state.autoIncrements[record.TableId] = record })
	case clusterTag:
		return decodeRecord(value, func(record *protocol.ClusterRecord) { s.state.cluster = record })
	case feedTag:
		return decodeRecord(value, func(record *protocol.FeedRecord) { s.state.feed.record = record })
	case catalogChangeTag:
		return decodeRecord(value, func(change *protocol.CatalogChange) { s.state.feed.changes = append(s.state.feed.changes, change) })
	case eventTag:
		return decodeRecord(value, func(event *protocol.ClusterEvent) { s.state.events.saved = append(s.state.events.saved, event) })
	case accessFenceTag:
		return decodeRecord(value, s.copier.installMinPrivilegesVersion)
	case groupTag:
		return decodeRecord(value, func(record *protocol.GroupRecord) { s.state.groups[record.GroupId] = record })
	case namedLockTag:
		return decodeRecord(value, s.namedLocks.addLock)
	case jobTag:
		return decodeRecord(value, s.state.jobs.installJob)
	case catalogTag:
		definition := &protocol.Catalog{}
		err := definition.UnmarshalVT(value)
		if err == nil {
			s.state.catalog, err = catalog.NewSnapshot(definition, nil)
		}
		return err
	case operatorTag:
		return decodeRecord(value, func(record *protocol.OperatorRecord) { s.operators.installOperator(record) })
	case pinTag:
		return decodeRecord(value, func(pin *protocol.KeySpan) { s.state.pins = append(s.state.pins, pin) })
	case routeTag:
		return decodeRecord(value, func(route *protocol.Route) {
			if s.state.acceptDescriptor(route.Partition, nil) {
				s.state.directory.loadRoute(route)
			} else {
				s.state.directory.unsaved[string(route.Partition.Start)] = nil
			}
		})
	case sharedStoreTag:
		return decodeRecord(value, func(node *protocol.NodeAddress) { s.copier.sharedStoreID = node.StoreId })
	case substitutionTag:
		return decodeRecord(value, func(query *protocol.WitnessQuery) { s.state.substitutions[query.Partition.PartitionId] = query })
	case downtimeTag:
		return decodeRecord(value, s.state.installDowntime)
	case storeTag:
		return decodeRecord(value, func(record *protocol.StoreRecord) { s.state.stores.byID[record.StoreId] = &storeState{record: record} })
	}
	return nil
}

func decodeRecord[Record any, P interface {
	*Record
	UnmarshalVT([]byte) error
}](value []byte, install func(P)) error {
	record := P(new(Record))
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	install(record)
	return nil
}
