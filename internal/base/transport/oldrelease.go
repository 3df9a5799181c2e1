package transport

import (
	"context"
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
)

// DetectOldClients listens on address until ctx ends, and serves no request. It returns
// clusterversion.ErrUnsupported as soon as a client is of a release below minVersion.
func DetectOldClients(ctx context.Context, network Network, address string, minVersion clusterversion.Version) error {
	listener, err := network.Listen(address)
	if err != nil {
		return err
	}
	defer listener.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { socket.Close() })
			go func() {
				defer socket.Close()
				if exchangeHandshake(socket, nil, clusterversion.Latest) == nil && errors.Is(receiveGreeting(socket, minVersion), errOldRelease) {
					cancel(fmt.Errorf("connection from %s: %w", socket.RemoteAddr(), clusterversion.ErrUnsupported))
				}
			}()
		}
	}()
	<-ctx.Done()
	if err := context.Cause(ctx); errors.Is(err, clusterversion.ErrUnsupported) {
		return err
	}
	return nil
}
