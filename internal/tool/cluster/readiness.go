package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	probeInterval = 25 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

// WaitUntilReady waits until every node serves. It fails as soon as any node is
// not running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	if err := waitUntilReady(ctx, c.ListNodes()); err != nil {
		return err
	}
	return c.waitForStores(ctx)
}

// WaitUntilReady waits until the node serves. It fails if the node exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return waitUntilReady(ctx, []*Node{n})
}

func waitUntilReady(ctx context.Context, nodes []*Node) error {
	for _, node := range nodes {
		for err := node.probeReadiness(ctx); err != nil; err = node.probeReadiness(ctx) {
			for _, other := range nodes {
				if !other.IsRunning() {
					return fmt.Errorf("%s exited; %s ends with:\n%s", other.Name, other.LogPath, other.ReadLogTail(20))
				}
			}
			if wait.Sleep(ctx, probeInterval) != nil {
				return fmt.Errorf("%s is not ready (%w): %w; see %s", node.Name, ctx.Err(), err, node.LogPath)
			}
		}
	}
	return nil
}

func (n *Node) probeReadiness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTPAddress+"/ready", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET /ready returned %s", response.Status)
	}
	if n.Role != RoleRouter {
		return nil
	}
	config := mysql.NewConfig()
	config.User, config.Net, config.Addr, config.Logger = "root", "tcp", n.Address, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return err
	}
	connection, err := connector.Connect(ctx)
	if isAccessDenied(err) {
		return nil // The router answers, and root has a password.
	} else if err != nil {
		return err
	}
	return connection.Close()
}

func isAccessDenied(err error) bool {
	const accessDenied = 1045
	serverErr, ok := errors.AsType[*mysql.MySQLError](err)
	return ok && serverErr.Number == accessDenied
}
