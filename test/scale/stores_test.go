package scale_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// storeModel stands in for all stores. Each has its own listener, connection and
// heartbeats, but splits and moves take effect at once and no rows exist.
type storeModel struct {
	// writesPerSecond is the mean load that each partition reports.
	writesPerSecond atomic.Int64

	mu       sync.Mutex                            // Guards the fields below.
	routes   map[uint64]*protocol.Route            // By partition id.
	byStart  map[string]*protocol.Descriptor       // The latest with each start key.
	replicas map[uint64]map[uint64]*protocol.Route // By store id, then partition id.
	changed  map[uint64]bool                       // Partition ids that are not reported yet.
	// downIDs are the stores that neither send heartbeats nor answer.
	downIDs map[uint64]bool
	onSplit func(partitionID uint64)
	// Unless heartbeatTimeout is 0, a heartbeat fails after it, and the next one is no full report.
	heartbeatTimeout time.Duration
}

func newStoreModel() *storeModel {
	return &storeModel{
		routes: map[uint64]*protocol.Route{}, byStart: map[string]*protocol.Descriptor{},
		replicas: map[uint64]map[uint64]*protocol.Route{}, changed: map[uint64]bool{}, downIDs: map[uint64]bool{},
	}
}

func (m *storeModel) putRoute(route *protocol.Route) {
	partitionID := route.Partition.PartitionId
	for _, replica := range m.routes[partitionID].GetPartition().GetReplicas() {
		delete(m.replicas[replica.StoreId], partitionID)
	}
	for _, replica := range route.Partition.Replicas {
		m.replicas[replica.StoreId][partitionID] = route
	}
	m.routes[partitionID], m.byStart[string(route.Partition.Start)], m.changed[partitionID] = route, route.Partition, true
}

func (m *storeModel) handleAdmin(_ context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	request = request.CloneVT()
	current := m.routes[request.PartitionId]
	if create := request.GetCreateReplica(); create != nil {
		if current == nil {
			m.putRoute(&protocol.Route{Partition: create.Partition, LeaderStoreId: create.LeaderStoreId, LeaderTerm: 1})
		}
		return &protocol.AdminResponse{Done: true}, nil
	}
	if current.Partition.Generation != request.ExpectedGeneration {
		return &protocol.AdminResponse{Failure: &protocol.Failure{Code: protocol.FailureCode_STALE_GENERATION, Routes: []*protocol.Route{current}}}, nil
	}
	next := current.CloneVT()
	next.Partition.Generation++
	routes := []*protocol.Route{next}
	switch operation := request.Operation.(type) {
	case *protocol.AdminRequest_Split:
		for index, key := range operation.Split.Keys {
			child := routes[index].CloneVT()
			child.Partition.PartitionId, child.Partition.Start, routes[index].Partition.End = operation.Split.ChildIds[index], key, key
			routes = append(routes, child)
			m.onSplit(child.Partition.PartitionId)
		}
	case *protocol.AdminRequest_Reconfigure:
		next.Partition.Replicas = operation.Reconfigure.Replicas
		if leaderID := operation.Reconfigure.LeaderStoreId; leaderID != 0 {
			next.LeaderStoreId = leaderID
		} else if next.Partition.FindReplicaOnStore(next.LeaderStoreId) == nil {
			next.LeaderStoreId = next.Partition.Replicas[0].StoreId
		}
		next.LeaderTerm++
	default:
		return &protocol.AdminResponse{Failure: protocol.NewFailure(protocol.FailureCode_INVALID_REQUEST, "the model only splits and moves")}, nil
	}
	for _, route := range routes {
		m.putRoute(route)
	}
	return &protocol.AdminResponse{Routes: routes, Done: true}, nil
}

// handleWrite acknowledges a schema push.
func (m *storeModel) handleWrite(_ context.Context, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &protocol.WriteResponse{ResumeKey: m.byStart[string(request.Key)].End}, nil
}

func (m *storeModel) isDown(storeID uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.downIDs[storeID]
}

func (m *storeModel) handleSurvey(_ context.Context, request *protocol.SurveyRequest) (*protocol.SurveyResponse, error) {
	if m.isDown(request.StoreId) {
		return nil, fmt.Errorf("store %d is down", request.StoreId)
	}
	return &protocol.SurveyResponse{}, nil
}

// setDownStores replaces downIDs, and elects a leader for each partition that one of storeIDs leads.
func (m *storeModel) setDownStores(storeIDs []uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.downIDs)
	for _, storeID := range storeIDs {
		m.downIDs[storeID] = true
	}
	for _, route := range m.routes {
		if m.downIDs[route.LeaderStoreId] {
			voters := slices.DeleteFunc(route.Partition.ListVoterStoreIDs(), func(storeID uint64) bool { return m.downIDs[storeID] })
			m.putRoute(&protocol.Route{Partition: route.Partition, LeaderStoreId: voters[rand.N(len(voters))], LeaderTerm: route.LeaderTerm + 1})
		}
	}
}

func (m *storeModel) sendHeartbeat(ctx context.Context, client *controlclient.Client, request *protocol.StoreHeartbeatRequest) (*protocol.StoreHeartbeatResponse, error) {
	if m.heartbeatTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.heartbeatTimeout)
		defer cancel()
	}
	return client.SendHeartbeat(ctx, request)
}

// startStore registers one store and sends its heartbeats as a real store does.
func (m *storeModel) startStore(t *testing.T, index int, controllerAddresses []string) {
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server, pool := transport.NewServer(nil), transport.NewPool(transport.TCP{})
	transport.HandleUnary(server, protocol.MethodAdmin, m.handleAdmin)
	transport.HandleUnary(server, protocol.MethodWrite, m.handleWrite)
	transport.HandleUnary(server, protocol.MethodSurvey, m.handleSurvey)
	server.Serve(listener)
	client, address := controlclient.New(pool, controllerAddresses), listener.Addr().String()
	client.RelayRoutes(server)
	registration, err := client.RegisterStore(t.Context(), &protocol.RegisterStoreRequest{Nonce: uint64(index + 1), Address: address})
	require.NoError(t, err)
	m.mu.Lock()
	m.replicas[registration.StoreId] = map[uint64]*protocol.Route{}
	m.mu.Unlock()

	identity := &protocol.StoreIdentity{ClusterId: registration.ClusterId, StoreId: registration.StoreId, Address: address}
	identity.FormatVersion = uint32(clusterversion.Latest)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() {
		var sendTime, fullReportTime time.Time
		hasFailed := false
		for ctx, tick := t.Context(), uint64(0); ctx.Err() == nil; tick++ {
			time.Sleep(250 * time.Millisecond)
			if m.isDown(identity.StoreId) { // A new process starts at a random controller.
				client, fullReportTime = controlclient.New(pool, controllerAddresses), time.Time{}
				continue
			}
			request := &protocol.StoreHeartbeatRequest{
				Identity: identity, Zone: fmt.Sprint(index % 3), Machine: address, Full: !hasFailed && time.Now().After(fullReportTime),
			}
			if m.fillHeartbeat(request, tick); !request.Full && len(request.Partitions) == 0 && time.Since(sendTime) < 900*time.Millisecond {
				continue
			}
			sendTime = time.Now()
			response, err := m.sendHeartbeat(ctx, client, request)
			if hasFailed = err != nil && m.heartbeatTimeout > 0; err != nil || response.FullReportRequired {
				fullReportTime = time.Time{}
			} else if request.Full {
				fullReportTime = time.Now().Add(15*time.Second + rand.N(30*time.Second))
			}
		}
	})
	t.Cleanup(func() {
		heartbeats.Wait()
		pool.Close()
		server.Close()
	})
}

// fillHeartbeat reports each loaded partition every two seconds: all loads are light.
func (m *storeModel) fillHeartbeat(request *protocol.StoreHeartbeatRequest, tick uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	storeID, rate := request.Identity.StoreId, float64(m.writesPerSecond.Load())
	request.Statistics = &protocol.StoreStatistics{ReplicaCount: uint32(len(m.replicas[storeID])), CpuCount: 8, DiskCapacityBytes: 4 << 40, DiskAvailableBytes: 3 << 40}
	for partitionID, route := range m.replicas[storeID] {
		if route.LeaderStoreId != storeID {
			if request.Full {
				request.Followers = append(request.Followers, route.Partition)
			}
		} else if request.Full || rate > 0 && (tick+partitionID)%8 == 0 || m.changed[partitionID] {
			delete(m.changed, partitionID)
			request.Partitions = append(request.Partitions, &protocol.PartitionReport{Route: route, SizeBytes: 700 << 20, Load: newLoad(route.Partition, rate)})
		}
	}
}

// newLoad returns a noisy load with four reads a write and one leading seller.
func newLoad(partition *protocol.Descriptor, writesPerSecond float64) *protocol.PartitionLoad {
	if writesPerSecond == 0 {
		return nil
	}
	writesPerSecond *= 0.7 + 0.6*rand.Float64()
	sampleKey := append(append(make([]byte, 0, 32), partition.Start...), make([]byte, 32-len(partition.Start))...)
	seller := &protocol.HotPrefix{Prefix: sampleKey[:hashvector.GetPrefixLength(partition.Layout, 1)], ColumnCount: 1, Load: writesPerSecond, SampleKey: sampleKey}
	return &protocol.PartitionLoad{
		WritesPerSecond: writesPerSecond, ReadsPerSecond: 4 * writesPerSecond, WriteBytesPerSecond: 400 * writesPerSecond, ReadBytesPerSecond: 400 * writesPerSecond,
		HotPrefixes: []*protocol.HotPrefix{seller},
	}
}
