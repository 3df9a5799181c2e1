package sqlengine

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// disconnectableNetwork closes its connections when initial ends, and refuses new ones while isDown.
type disconnectableNetwork struct {
	transport.TCP
	initial context.Context
	isDown  atomic.Bool
}

func (n *disconnectableNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.isDown.Load() {
		return nil, errors.New("the network is down")
	}
	isInitial := n.initial.Err() == nil
	socket, err := n.TCP.Dial(ctx, address)
	if err == nil && isInitial {
		context.AfterFunc(n.initial, func() { socket.Close() })
	}
	return socket, err
}

// The fixture does not call EnforceAccounts, so the statement always precedes it.
func TestReplacedPasswordRunsNoDDL(t *testing.T) {
	f := startFixture(t)
	root := f.connectToNewDatabase(t, "shop")
	root.mustRun("CREATE TABLE items (id INT PRIMARY KEY)")
	root.mustRun("INSERT INTO items VALUES (1)")
	root.mustRun("CREATE USER clerk IDENTIFIED BY 'old'")
	root.mustRun("GRANT ALL ON shop.* TO clerk")
	initial, disconnect := context.WithCancel(t.Context())
	network := &disconnectableNetwork{initial: initial}
	engine := f.startEngineWith(t, network, 0)
	network.isDown.Store(true)
	disconnect()
	root.mustRun("ALTER USER clerk IDENTIFIED BY 'new'")
	clerk := f.connectToEngine(t, engine, "clerk")
	network.isDown.Store(false)
	clerk.expect("TRUNCATE shop.items", "error 1213")
	clerk.expect("ALTER USER clerk IDENTIFIED BY 'chosen'", "error 1213")
	root.expect("SELECT COUNT(*) FROM items", "1")
}
