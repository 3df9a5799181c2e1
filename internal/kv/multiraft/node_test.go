package multiraft

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// nodeScript runs a Node with one group in virtual time, and plays stores 2 and 3. They
// send heartbeats and confirm every read. It executes these commands:
//
//	start members= [campaign] [recover]
//	report from= term= log=
//	get-pre-vote-response
//	receive TYPE from= term= [log=]
//	delay-syncs DURATION
//	avoid store= [is-silent]
//	grant-lease term=
//	read
//	transfer to=
//	apply members=
//	sleep DURATION
type nodeScript struct {
	Host         // The scripts need none of its methods.
	network      *simnet.Network
	node         *Node
	group        *Group
	pool         *transport.Pool
	syncDelay    atomic.Int64
	confirmCount atomic.Int64
	silentID     atomic.Uint64 // This store confirms no read.
	readOutcome  chan string

	preVoteResponse atomic.Pointer[protocol.RaftMessage] // The last that the node has sent.
}

func (*nodeScript) Prefetch([][]byte) {}
func (*nodeScript) Apply([]Entry)     {}
func (*nodeScript) GetHint() uint64   { return 0 }
func (s *nodeScript) Confirm(uint64)  { s.readOutcome <- "confirmed" }
func (s *nodeScript) Reject()         { s.readOutcome <- "rejected" }

func TestNode(t *testing.T) {
	datadriven.Walk(t, "testdata/node", func(t *testing.T, path string) {
		synctest.Test(t, func(t *testing.T) { runScript(t, path, startNodeScript(t).execute) })
	})
}

func startNodeScript(t *testing.T, options ...func(*Config)) *nodeScript {
	s := &nodeScript{network: simnet.New(), readOutcome: make(chan string, 1)}
	log, err := raftlog.Open(raftlog.Options{
		FS: simdisk.New(), Directory: "/log", SegmentBytes: 64 << 10,
		OnSync: func(uint64) { time.Sleep(time.Duration(s.syncDelay.Load())) },
	})
	require.NoError(t, err)
	host, server := s.startServer(t, localID)
	config := Config{
		Identity: &protocol.StoreIdentity{StoreId: localID}, Log: log, Marker: newBegunMarker(), Network: host, Host: s,
		Now: time.Now, Logger: slog.New(slog.DiscardHandler), LeaseReads: true, EntryCacheBytes: 1 << 20,
	}
	for _, option := range options {
		option(&config)
	}
	s.node = NewNode(config)
	s.node.Start(server)
	s.pool = transport.NewPool(s.network.NewHost("peers"))
	t.Cleanup(func() {
		s.pool.Close()
		s.node.Close()
		require.NoError(t, log.Close())
		time.Sleep(heartbeatInterval)
	})
	for _, storeID := range []uint64{2, 3} {
		_, server := s.startServer(t, storeID)
		server.Handle(protocol.MethodRaft, func(call transport.Call) {
			var batch protocol.RaftBatch
			assert.NoError(t, batch.UnmarshalVT(call.Payload))
			for _, message := range batch.Messages {
				if raftpb.MessageType(message.Type) == raftpb.MsgPreVoteResp {
					s.preVoteResponse.Store(message)
				}
			}
		})
		server.Handle(protocol.MethodConfirm, func(call transport.Call) {
			s.confirmCount.Add(1)
			if s.silentID.Load() != storeID {
				call.Reply(&protocol.ConfirmResponse{Confirmed: []bool{true}})
			}
		})
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(heartbeatInterval) {
				s.sendBatch(storeID)
			}
		}()
	}
	return s
}

func (s *nodeScript) startServer(t *testing.T, storeID uint64) (*simnet.Host, *transport.Server) {
	name := fmt.Sprint("store", storeID)
	host, server := s.network.NewHost(name), transport.NewServer(nil)
	listener, err := host.Listen(name + ":1")
	require.NoError(t, err)
	server.Serve(listener)
	t.Cleanup(server.Close)
	return host, server
}

func (s *nodeScript) sendBatch(storeID uint64, messages ...*protocol.RaftMessage) {
	s.pool.Send(transport.Target{Address: "store1:1"}, protocol.MethodRaft, &protocol.RaftBatch{
		FromStoreId: storeID, FromAddress: fmt.Sprintf("store%d:1", storeID), FromBootId: 1, ToStoreId: localID,
		Healthy: true, Messages: messages,
	})
}

func (s *nodeScript) execute(c command) string {
	switch c.Cmd {
	case "start":
		var err error
		s.group, err = s.node.AddGroup(GroupConfig{
			Partition: c.getPartition("members"), AppliedIndex: 1, AppliedTerm: 1, StateMachine: s,
			Campaign: c.HasArg("campaign"), Recover: c.HasArg("recover"),
		})
		require.NoError(c.t, err)
	case "receive":
		log := c.getEntry("log")
		s.sendBatch(c.getUint("from"), &protocol.RaftMessage{
			PartitionId: scriptPartitionID, Type: raftpb.MessageType_value[c.CmdArgs[0].Key], To: localID,
			From: c.getUint("from"), Term: c.getUint("term"), LogTerm: log.term, Index: log.index,
		})
	case "report":
		log, from := c.getEntry("log"), c.getUint("from")
		s.node.mu.Lock()
		s.group.receiveReport(s.group.findMember(from).peer, &protocol.RaftNotice{
			From: from, BootId: s.node.bootID, Term: c.getUint("term"), LogTerm: log.term, Index: log.index,
		})
		s.node.unlock()
	case "get-pre-vote-response":
		time.Sleep(heartbeatInterval)
		if response := s.preVoteResponse.Swap(nil); response != nil {
			return fmt.Sprintf("to=%d term=%d reject=%t", response.To, response.Term, response.Reject)
		}
		return "none"
	case "delay-syncs":
		s.syncDelay.Store(int64(c.getDuration()))
	case "avoid":
		s.node.reads.avoidPeer(s.group.findMember(c.getUint("store")).peer, time.Now().Add(time.Hour))
		if c.HasArg("is-silent") {
			s.silentID.Store(c.getUint("store"))
		}
	case "grant-lease":
		return fmt.Sprint("granted=", s.group.grantLease(c.getUint("term")))
	case "read":
		if !s.group.ConfirmLeadership(&Read{Owner: s}) {
			return "not leading"
		}
		start := time.Now()
		outcome := <-s.readOutcome
		if time.Since(start) > hedgeDelay {
			outcome += " late"
		}
		time.Sleep(time.Millisecond) // Every request arrives.
		return fmt.Sprintf("%s requests=%d", outcome, s.confirmCount.Swap(0))
	case "transfer":
		s.group.TransferLeadership(c.getUint("to"))
	case "apply":
		s.group.SetPartition(c.getPartition("members"))
	case "sleep":
		time.Sleep(c.getDuration())
	default:
		return c.failUnknown()
	}
	time.Sleep(time.Millisecond)
	s.node.mu.Lock()
	defer s.node.unlock()
	return fmt.Sprintf("%s term=%d vote=%d", s.group.state, s.group.hardState.Term, s.group.hardState.Vote)
}
