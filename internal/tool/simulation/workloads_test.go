package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// workload is traffic that checks its own answers. A client may be killed inside
// any request, so a workload records each write as unknown before it sends it.
type workload interface {
	// runStep sends one or a few requests, and reports whether they succeeded.
	runStep(r *router) bool
	// verify checks the final rows after all clients have stopped.
	verify(r *router)
}

// workloads runs one client for each workload on each router.
type workloads struct {
	cluster   *cluster
	all       []workload
	bank      *bankWorkload
	orders    *orderWorkload
	checkouts *checkoutWorkload
	thinkTime time.Duration // The mean; zero while the clients are stopped.

	clients   []*client
	lastError error
}

type client struct {
	router       *router
	workload     workload
	isBusy       bool
	successCount int
}

func newWorkloads(c *cluster) *workloads {
	bank, orders, checkouts := new(bankWorkload), new(orderWorkload), new(checkoutWorkload)
	w := &workloads{
		cluster: c, bank: bank, orders: orders, checkouts: checkouts,
		all: []workload{new(registerWorkload), &counterWorkload{defersIncrements: c.options.defersIncrements}, orders, bank, new(skewWorkload), checkouts},
	}
	if c.options.checksTimestamps {
		w.all = append(w.all, new(historyWorkload), new(commitOrderWorkload))
	}
	return w
}

func (w *workloads) loadRows(r *router) { w.bank.loadRows(r) }

func (w *workloads) start(thinkTime time.Duration) { w.thinkTime = thinkTime }

// startClients runs on the router's process, so its clients die with it.
func (w *workloads) startClients(r *router) {
	for _, workload := range w.all {
		c := &client{router: r, workload: workload}
		w.clients = append(w.clients, c)
		go func() {
			for c.isAlive() {
				if w.thinkTime == 0 {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				c.isBusy = true
				if workload.runStep(r) {
					c.successCount++
				}
				c.isBusy = false
				time.Sleep(rand.N(2*w.thinkTime + 1))
			}
		}()
	}
}

func (c *client) isAlive() bool { return c.router.current == c.router.instance }

// requireProgress waits until every client has completed another step.
func (w *workloads) requireProgress() {
	if w.thinkTime == 0 {
		w.start(50 * time.Millisecond)
	}
	for _, n := range w.cluster.routers {
		waitUntil("start "+n.name, recoveryTimeout, n.checkReady)
	}
	for _, c := range w.clients {
		c.successCount = 0
	}
	waitUntil("serve every client", recoveryTimeout, func() error {
		for _, c := range w.clients {
			if c.isAlive() && c.successCount == 0 {
				return fmt.Errorf("%T on %s makes no progress; last error: %w", c.workload, c.router.name, w.lastError)
			}
		}
		return nil
	})
}

func (w *workloads) stop() {
	w.thinkTime = 0
	waitUntil("stop the clients", recoveryTimeout, func() error {
		for _, c := range w.clients {
			if c.isAlive() && c.isBusy {
				return errors.New("a request is still in progress")
			}
		}
		return nil
	})
}

func (w *workloads) verify(r *router) {
	for _, workload := range w.all {
		workload.verify(r)
	}
}
