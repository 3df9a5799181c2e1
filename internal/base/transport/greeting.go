package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A greeting frame follows each side's handshake. The client's names the cluster and the
// node that it means, in 8 bytes each; a further byte asks for a tunnel. The server's is empty, and promises to refuse the
// frames of a connection that means another node.
//
// A KindBinaryVersion frame follows. Releases before cluster version 4 send none, and those before version 3 no greeting.
const clientGreetingBytes = 16

// ErrWrongNode reports that another node, or one of another cluster, has the address.
// No handler saw the request.
var ErrWrongNode = errors.New("wrong node")

var errOldRelease = errors.New("the peer runs a release before cluster version 4; upgrade its hotsplit binary")

// Cluster is the cluster to which a Pool or a Server belongs.
type Cluster struct {
	// ID is zero in a process that has no cluster yet, which reaches any cluster.
	ID uint64
	// Clock is shared by the Pools and the Server of one process. Nil selects a new one.
	Clock *hlc.Clock
}

// Target is the node that a request means.
type Target struct {
	// NodeID is zero for whichever node of the cluster has the address.
	NodeID  uint64
	Address string
	// IsBulk selects a second connection, on which a large request delays no small one.
	IsBulk bool
}

// NewTarget returns the Target of a replica's store, or of another message that names a node.
func NewTarget(node interface {
	GetStoreId() uint64
	GetAddress() string
}) Target {
	return Target{NodeID: node.GetStoreId(), Address: node.GetAddress()}
}

// nodeName is a node and its cluster. In a greeting, a zero field matches every value.
type nodeName struct{ clusterID, nodeID uint64 }

func (n nodeName) String() string {
	if n.nodeID == 0 {
		return fmt.Sprintf("a node of cluster %016x", n.clusterID)
	}
	return fmt.Sprintf("node %d of cluster %016x", n.nodeID, n.clusterID)
}

func (n nodeName) encode() Bytes {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, n.clusterID), n.nodeID)
}

func decodeNodeName(payload []byte) (*nodeName, error) {
	if len(payload) < clientGreetingBytes {
		return nil, fmt.Errorf("%w: greeting of %d bytes, expected %d", errInvalidFrame, len(payload), clientGreetingBytes)
	}
	return &nodeName{binary.LittleEndian.Uint64(payload), binary.LittleEndian.Uint64(payload[8:])}, nil
}

// serverIdentity is the node that a Server serves.
type serverIdentity struct {
	cluster Cluster
	nodeID  uint64
	// answersOldReleases passes the requests of unsupported releases to the handlers.
	answersOldReleases bool
}

// checkGreeting returns the kind and the text of the refusal of a connection's frames, or
// zero. expected is nil if the client sent no greeting. A nil receiver accepts all.
func (i *serverIdentity) checkGreeting(expected *nodeName, peerVersion clusterversion.Version) (Kind, string) {
	switch {
	case i == nil:
	case expected == nil:
		if !i.answersOldReleases {
			return KindRefusal, "this request names no cluster; upgrade its hotsplit binary"
		}
	case expected.clusterID != 0 && expected.clusterID != i.cluster.ID, expected.nodeID != 0 && expected.nodeID != i.nodeID:
		return KindWrongNode, fmt.Sprintf("the address has %v, expected %v", nodeName{i.cluster.ID, i.nodeID}, *expected)
	case !i.answersOldReleases && peerVersion < clusterversion.Oldest:
		return KindRefusal, "this request is from a release before cluster version 4; upgrade its hotsplit binary"
	}
	return 0, ""
}

// greetServer performs the client's side of the handshake. The server's greeting shares a
// write with its handshake, so waiting for it costs no round trip.
func greetServer(stream io.ReadWriter, cluster Cluster, greeting Bytes, version clusterversion.Version) error {
	if err := exchangeHandshake(stream, greeting, version); err != nil || cluster.ID == 0 {
		return err
	}
	return receiveGreeting(stream, clusterversion.Oldest)
}

// receiveGreeting follows the handshake. It returns errOldRelease unless the peer's next frames are a greeting and
// a binary version of at least minVersion.
func receiveGreeting(stream io.Reader, minVersion clusterversion.Version) error {
	received := make([]byte, HeaderBytes)
	for _, kind := range []Kind{KindGreeting, KindBinaryVersion} {
		if _, err := io.ReadFull(stream, received); err != nil {
			return fmt.Errorf("receive greeting: %w", err)
		}
		header := DecodeHeader(received)
		if header.Kind != kind || kind == KindBinaryVersion && clusterversion.Version(header.CallID) < minVersion {
			return errOldRelease
		}
		if _, err := io.CopyN(io.Discard, stream, int64(header.PayloadBytes)); err != nil {
			return fmt.Errorf("receive greeting: %w", err)
		}
	}
	return nil
}

// encodeHandshake returns the first bytes of a connection.
func encodeHandshake(greeting Bytes, version clusterversion.Version) ([]byte, error) {
	handshake := binary.LittleEndian.AppendUint32([]byte(magic), protocol.FormatVersion)
	handshake, err := appendFrame(handshake, Header{Kind: KindGreeting}, greeting, len(greeting))
	if err != nil {
		return nil, err
	}
	return appendFrame(handshake, Header{Kind: KindBinaryVersion, CallID: uint64(version)}, Bytes(nil), 0)
}
