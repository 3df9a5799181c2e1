package mysqlserver

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// RefuseClients answers the clients of listener with reason, from delay on, until stop is called.
// Those that the kernel has queued would otherwise wait for a greeting without any limit. It
// does nothing for a listener without deadlines, whose Accept it could not interrupt.
func RefuseClients(listener net.Listener, delay time.Duration, reason error) (stop func()) {
	interruptible, hasDeadlines := listener.(interface{ SetDeadline(time.Time) error })
	if !hasDeadlines {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; wait.Sleep(ctx, delay) == nil; delay = acceptRetryDelay {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				c := newConnection(&Server{}, socket)
				c.sendError(reason) // The packet fits the empty socket buffer.
				c.close()
			}
		}
	}()
	return sync.OnceFunc(func() {
		cancel()
		_ = interruptible.SetDeadline(time.Now()) // Fails only on a closed listener, as Accept does.
		<-done
		_ = interruptible.SetDeadline(time.Time{})
	})
}
