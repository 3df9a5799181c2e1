package deterministic

import (
	"math/rand/v2"
	"runtime"
	"time"
)

const (
	yieldOneIn = 16
	stallOneIn = 2000
	maxStall   = 4 * time.Millisecond
)

// Process is a set of goroutines that can be paused and killed together. Both
// take effect when each goroutine next acquires a mutex. At those points the
// goroutines also yield and stall at random, as they would on a busy machine.
//
// Only one goroutine of a run executes at a time, so Process needs no lock.
type Process struct {
	// HandlePanic, if set, sees each unrecovered panic of the goroutines. If it
	// returns true, the panic kills only this Process instead of the whole run.
	HandlePanic func(value any) (isExpected bool)

	resumed  chan struct{} // Not nil while paused.
	isKilled bool
}

// Go runs f on a goroutine that belongs to p, as do all goroutines that it starts.
func (p *Process) Go(f func()) {
	go func() {
		*patchedRuntime.getProcess() = p
		f()
	}()
}

// Pause stops the goroutines until Resume. Their timers still expire.
func (p *Process) Pause() {
	if p.resumed == nil {
		p.resumed = make(chan struct{})
	}
}

// Resume ends a pause.
func (p *Process) Resume() {
	if p.resumed != nil {
		close(p.resumed)
		p.resumed = nil
	}
}

// IsPaused reports whether Pause is in effect.
func (p *Process) IsPaused() bool { return p.resumed != nil }

// Kill stops the goroutines for good, without running their deferred calls.
func (p *Process) Kill() { p.isKilled = true }

// yieldToFaults is the point at which the calling goroutine's Process may
// suspend it. It runs before every mutex acquisition.
func yieldToFaults() {
	p, _ := (*patchedRuntime.getProcess()).(*Process)
	if p == nil {
		return
	}
	if choice := rand.Uint32(); choice%stallOneIn == 1 {
		time.Sleep(rand.N(maxStall))
	} else if choice%yieldOneIn == 0 {
		runtime.Gosched()
	}
	for p.resumed != nil {
		<-p.resumed
	}
	if p.isKilled {
		select {}
	}
}

func containPanic(value any) {
	if p, _ := (*patchedRuntime.getProcess()).(*Process); p != nil && p.HandlePanic != nil && p.HandlePanic(value) {
		p.Kill()
		select {}
	}
}

// RunUnobserved runs f, which must not block, without any effect on the rest of
// the run. A replay uses it to print more than the original run did.
func RunUnobserved(f func()) {
	process, randomState := *patchedRuntime.getProcess(), *patchedRuntime.randomState
	*patchedRuntime.getProcess() = nil
	f()
	*patchedRuntime.getProcess(), *patchedRuntime.randomState = process, randomState
}
