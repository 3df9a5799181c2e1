package chaos

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	proxyBufferBytes = 32 << 10
	maxHeldChunks    = 1024
)

// network carries the traffic between nodes through one TCP proxy in front of
// each controller and store. A cut holds bytes back without closing connections,
// as a real cut does; they are delivered late once it heals.
type network struct {
	// identifyNode returns the name of the node that opened a connection, or "".
	identifyNode func(accepted net.Conn) string
	cut          atomic.Pointer[networkCut] // Nil while the network is whole.
	heldCount    atomic.Int64               // Reads that a cut has held back or delayed.
	group        sync.WaitGroup

	mu        sync.Mutex
	listeners []net.Listener
	sockets   map[net.Conn]bool // Nil after close.
}

type networkCut struct {
	isBlocked func(from, to string) bool
	healed    chan struct{}
	delay     time.Duration // If not zero, bytes are held for this long instead of until the cut heals.
}

func newNetwork(identifyNode func(net.Conn) string) *network {
	return &network{identifyNode: identifyNode, sockets: make(map[net.Conn]bool)}
}

// addProxy returns an address that leads to targetAddress, where node name listens.
func (n *network) addProxy(name, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.mu.Lock()
	n.listeners = append(n.listeners, listener)
	n.mu.Unlock()
	n.group.Go(func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			n.group.Go(func() { n.serveConnection(accepted, name, targetAddress) })
		}
	})
	return listener.Addr().String(), nil
}

func (n *network) serveConnection(accepted net.Conn, targetName, targetAddress string) {
	defer accepted.Close()
	dialed, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	defer dialed.Close()
	if !n.trackSockets(true, accepted, dialed) {
		return
	}
	defer n.trackSockets(false, accepted, dialed)
	getSourceName := sync.OnceValue(func() string { return n.identifyNode(accepted) })
	var reverse sync.WaitGroup
	reverse.Go(func() {
		n.forwardBytes(dialed, accepted, func(cut *networkCut) bool { return cut.isBlocked(targetName, getSourceName()) })
	})
	n.forwardBytes(accepted, dialed, func(cut *networkCut) bool { return cut.isBlocked(getSourceName(), targetName) })
	reverse.Wait()
}

// forwardBytes closes destination when source ends. A cut holds that back too.
func (n *network) forwardBytes(source, destination net.Conn, isBlocked func(*networkCut) bool) {
	defer destination.Close()
	// Reading runs ahead, so that the delays of consecutive reads do not add up.
	chunks, finished := make(chan chunk, maxHeldChunks), make(chan struct{})
	defer close(finished)
	n.group.Go(func() { readChunks(source, chunks, finished) })
	for received := range chunks {
		for cut := n.cut.Load(); cut != nil && isBlocked(cut); cut = n.cut.Load() {
			if n.heldCount.Add(1); cut.delay != 0 {
				time.Sleep(time.Until(received.time.Add(cut.delay)))
				break
			}
			<-cut.healed
		}
		if _, err := destination.Write(received.data); err != nil || received.isLast {
			return
		}
	}
}

// chunk is the result of one read.
type chunk struct {
	data   []byte
	time   time.Time
	isLast bool
}

func readChunks(source net.Conn, chunks chan<- chunk, finished <-chan struct{}) {
	buffer := make([]byte, proxyBufferBytes)
	for isLast := false; !isLast; {
		byteCount, err := source.Read(buffer)
		isLast = err != nil
		select {
		case chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now(), isLast}:
		case <-finished:
			return
		}
	}
}

// trackSockets returns false if the network is closed.
func (n *network) trackSockets(isOpen bool, sockets ...net.Conn) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, socket := range sockets {
		if isOpen && n.sockets != nil {
			n.sockets[socket] = true
		} else {
			delete(n.sockets, socket)
		}
	}
	return n.sockets != nil
}

// startCut blocks the directions for which isBlocked is true. Clients that are
// not nodes have the name "".
func (n *network) startCut(isBlocked func(from, to string) bool) {
	n.startDelay(0, isBlocked)
}

// startDelay is startCut for directions that only become slow.
func (n *network) startDelay(delay time.Duration, isDelayed func(from, to string) bool) {
	n.swapCut(&networkCut{isDelayed, make(chan struct{}), delay})
}

// replaceCut is startCut, but the bytes that the previous cut holds are lost.
func (n *network) replaceCut(isBlocked func(from, to string) bool) {
	n.resetConnections()
	n.startCut(isBlocked)
}

func (n *network) healCut() { n.swapCut(nil) }

func (n *network) swapCut(next *networkCut) {
	if previous := n.cut.Swap(next); previous != nil {
		close(previous.healed)
	}
}

// resetConnections closes all connections, which loses the bytes that a cut holds.
func (n *network) resetConnections() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for socket := range n.sockets {
		socket.Close()
	}
}

func (n *network) close() {
	n.mu.Lock()
	listeners, sockets := n.listeners, n.sockets
	n.sockets = nil
	n.mu.Unlock()
	for _, listener := range listeners {
		listener.Close()
	}
	for socket := range sockets {
		socket.Close()
	}
	n.healCut()
	n.group.Wait()
}
