// Package controlclient calls the controller on behalf of stores, routers and
// the command line.
//
// A Client talks to one cluster for its whole life, and takes the controller of
// another for one that is down.
//
// Every call finds the leader and retries until its context ends; all requests
// are safe to repeat. A refusal is returned as a sqlerror value. A call whose
// context ends first returns an error that wraps ErrUnavailable and the
// context's error, and a change that it requested may still take effect. So does
// a change of the schema, the partitions or the privileges after changeLeaderTimeout
// without an answer, and any call after the timeout of SetLeaderTimeout.
package controlclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// ErrUnavailable means that no controller answered before the context ended.
var ErrUnavailable = errors.New("controller is unavailable")

// ErrLeaderTimeout accompanies ErrUnavailable if the Client's timeout has ended the call, and not the caller's context.
var ErrLeaderTimeout = errors.New("no controller has answered as the leader")

// ErrCatalogNotCopied is the retry reason of a leader that is waiting for catalog copies. Its text is part of the protocol.
var ErrCatalogNotCopied = errors.New(
	"the change is committed, but has reached neither all controllers nor half of the stores")

const (
	// changeLeaderTimeout exceeds a failover.
	changeLeaderTimeout = 30 * time.Second

	// Attempt timeouts bound the time lost on a controller that is paused or
	// cut off. They exceed the time for which a healthy one holds the request.
	heartbeatTimeout = 750 * time.Millisecond
	requestTimeout   = 3 * time.Second
	longPollTimeout  = 7 * time.Second

	binaryVersion = uint32(clusterversion.Latest)

	minBackoff = 20 * time.Millisecond
	maxBackoff = 800 * time.Millisecond
)

// Client is safe for concurrent use. It owns no goroutine or connection.
type Client struct {
	pool  *transport.Pool
	seeds []string
	// listMembers is nil unless another part of the process knows the group's members.
	listMembers func() []string
	// leaderTimeout is zero unless SetLeaderTimeout was called.
	leaderTimeout time.Duration

	hasForeignController atomic.Bool

	mu        sync.Mutex
	addresses []string // Guarded by mu. The group's members, then the other seeds.
	members   []string // Guarded by mu. Those that a leader has last named. Never modified in place.
	leader    string   // Guarded by mu. The address to try next.
	// rotation advances independently of hints, so that a stale hint cannot
	// keep the client from trying every address. Guarded by mu.
	rotation int
}

// New returns a client for the controller group that has a member at one or
// more of addresses. It learns the other members from their replies.
func New(pool *transport.Pool, addresses []string) *Client {
	client := &Client{pool: pool, seeds: slices.Clone(addresses), addresses: slices.Clone(addresses)}
	if len(addresses) > 0 {
		client.leader = addresses[rand.IntN(len(addresses))]
	}
	return client
}

// NewFollower returns a client that takes the group's members from listMembers. Its
// timeouts do not make the process's other clients look for a new leader.
func NewFollower(pool *transport.Pool, listMembers func() []string) *Client {
	client := New(pool, listMembers())
	client.listMembers = listMembers
	return client
}

// SetLeaderTimeout limits how long each call waits for an answer. A job can take longer while
// the leader reports that it is running. It must precede the Client's first call.
func (c *Client) SetLeaderTimeout(timeout time.Duration) { c.leaderTimeout = timeout }

// getChangeTimeout returns the leader timeout of a change, whose context usually has no deadline.
func (c *Client) getChangeTimeout() time.Duration {
	return cmp.Or(c.leaderTimeout, changeLeaderTimeout)
}

// GetAddresses returns the known members of the controller group and the seeds.
func (c *Client) GetAddresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.addresses)
}

// GetMembers returns the members that a leader has last named. The caller must not modify them.
func (c *Client) GetMembers() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members
}

// updateAddresses takes the members that the leader names.
func (c *Client) updateAddresses(members []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(members) == 0 {
		return
	}
	c.addresses = c.addresses[:0]
	c.appendAddressesLocked(members)
	c.members = slices.Clone(c.addresses)
	c.appendAddressesLocked(c.seeds)
}

// addAddresses takes the members that a follower names. Its list can be older than the
// Client's, so only a leader's list removes an address.
func (c *Client) addAddresses(members []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.appendAddressesLocked(members)
}

func (c *Client) appendAddressesLocked(addresses []string) {
	for _, address := range addresses {
		if !slices.Contains(c.addresses, address) {
			c.addresses = append(c.addresses, strings.Clone(address))
		}
	}
}

func (c *Client) getLeader() (address string, addressCount int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leader, len(c.addresses)
}

// advanceLeader moves on from failed to hint, or to the next address if hint
// is empty, unless a concurrent call has already moved on.
func (c *Client) advanceLeader(failed, hint string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.leader != failed:
	case hint != "":
		c.leader = strings.Clone(hint)
	default:
		c.rotation++
		if c.addresses[c.rotation%len(c.addresses)] == failed {
			c.rotation++
		}
		c.leader = c.addresses[c.rotation%len(c.addresses)]
	}
}

// responsePointer is satisfied by a pointer to a generated message.
type responsePointer[Response any] interface {
	*Response
	UnmarshalVT([]byte) error
}

// callLeader sends request until a controller answers or refuses it.
func callLeader[Response any, P responsePointer[Response]](ctx context.Context, c *Client, method protocol.Method, attemptTimeout time.Duration, request transport.Message) (*Response, error) {
	return callLeaderWithin[Response, P](ctx, c, method, attemptTimeout, c.leaderTimeout, request)
}

// callLeaderWithin is callLeader with another leaderTimeout. Zero means none, and one attempt always gets its full time.
// ErrCatalogNotCopied restarts leaderTimeout: only a leader gives that answer, and it limits the wait itself.
func callLeaderWithin[Response any, P responsePointer[Response]](
	ctx context.Context, c *Client, method protocol.Method, attemptTimeout, leaderTimeout time.Duration, request transport.Message,
) (*Response, error) {
	for {
		response, err := retryUntilLeaderTimeout[Response, P](ctx, c, method, attemptTimeout, leaderTimeout, request)
		if !errors.Is(err, ErrCatalogNotCopied) {
			return response, err
		}
		if sleepWithJitter(ctx, maxBackoff/2); ctx.Err() != nil {
			return nil, fmt.Errorf("%w (%s): %w", ErrUnavailable, err.Error(), ctx.Err())
		}
	}
}

func retryUntilLeaderTimeout[Response any, P responsePointer[Response]](
	ctx context.Context, c *Client, method protocol.Method, attemptTimeout, leaderTimeout time.Duration, request transport.Message,
) (*Response, error) {
	if leaderTimeout == 0 {
		return retryUntilAnswered[Response, P](ctx, c, method, attemptTimeout, request)
	}
	leaderTimeout = max(leaderTimeout, attemptTimeout)
	callContext, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	response, err := retryUntilAnswered[Response, P](callContext, c, method, attemptTimeout, request)
	if errors.Is(err, ErrUnavailable) && callContext.Err() != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w for %v: %w", ErrLeaderTimeout, leaderTimeout, err)
	}
	return response, err
}

func retryUntilAnswered[Response any, P responsePointer[Response]](ctx context.Context, c *Client, method protocol.Method, attemptTimeout time.Duration, request transport.Message) (*Response, error) {
	backoff := minBackoff
	lastReason := "no controller address"
	if len(c.seeds) == 0 {
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, lastReason)
	}
	if c.listMembers != nil {
		c.updateAddresses(c.listMembers())
	}
	for err := c.DiscoverCluster(ctx); err != nil; err = c.DiscoverCluster(ctx) {
		sleepWithJitter(ctx, backoff)
		if backoff = min(2*backoff, maxBackoff); ctx.Err() != nil {
			return nil, fmt.Errorf("%w (%v): %w", ErrUnavailable, err.Error(), ctx.Err())
		}
	}
	backoff = minBackoff
	for attempt := 1; ; attempt++ {
		address, addressCount := c.getLeader()
		reply, err := c.callAddress(ctx, address, method, attemptTimeout, request)
		if isForeign := errors.Is(err, transport.ErrWrongNode); isForeign || err == nil {
			c.hasForeignController.Store(isForeign)
		}
		switch {
		case err != nil:
			if ctx.Err() == nil || attempt == 1 {
				lastReason = address + ": " + err.Error()
			}
			if !errors.Is(ctx.Err(), context.Canceled) {
				c.advanceLeader(address, "")
			}
		case reply.RetryReason == ErrCatalogNotCopied.Error():
			return nil, fmt.Errorf("%s: %w", address, ErrCatalogNotCopied)
		case reply.RetryReason != "":
			lastReason = address + ": " + reply.RetryReason
			c.addAddresses(reply.ControllerAddresses)
			c.advanceLeader(address, reply.LeaderAddress)
		case reply.ErrorCode != 0:
			return nil, sqlerror.New(sqlerror.Code(reply.ErrorCode), "%s", reply.ErrorMessage)
		default:
			response := new(Response)
			return response, P(response).UnmarshalVT(reply.Payload)
		}
		// A controller that names itself is starting or busy, and no other can help.
		if attempt%addressCount == 0 || err == nil && reply.LeaderAddress == address {
			sleepWithJitter(ctx, backoff)
			backoff = min(2*backoff, maxBackoff)
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w (%s): %w", ErrUnavailable, lastReason, ctx.Err())
		}
	}
}

func (c *Client) callAddress(ctx context.Context, address string, method protocol.Method, timeout time.Duration, request transport.Message) (*protocol.ControllerReply, error) {
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply := &protocol.ControllerReply{}
	if err := c.pool.Call(attemptContext, transport.Target{Address: address}, method, request, reply); err != nil {
		return nil, err
	}
	return reply, nil
}

// sleepWithJitter waits for 0.5 to 1.5 times duration, or until ctx ends, so
// that clients which failed together do not return together.
func sleepWithJitter(ctx context.Context, duration time.Duration) {
	_ = wait.Sleep(ctx, duration/2+rand.N(duration))
}

// waitForJob repeats request until the controller reports that it is done. The
// controller holds each attempt for a while, so the loop does not spin.
func (c *Client) waitForJob(ctx context.Context, method protocol.Method, leaderTimeout time.Duration, request transport.Message) error {
	for {
		response, err := callLeaderWithin[protocol.JobResponse](ctx, c, method, longPollTimeout, leaderTimeout, request)
		if err != nil || response.Done {
			return err
		}
	}
}

func newRequestID() uint64 {
	return rand.Uint64() | 1
}
