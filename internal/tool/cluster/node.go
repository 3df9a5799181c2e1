package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 15 * time.Second

// Node is one process of a local cluster. Its methods are safe for concurrent
// use, except that only one goroutine at a time may call Start.
type Node struct {
	NodeInfo
	cluster       *Cluster
	listenAddress string
	process       atomic.Pointer[process] // The most recent start; nil before the first.
}

// process is one run of a node's command.
type process struct {
	handle         *os.Process
	isExitExpected atomic.Bool
	exited         chan struct{}
	exitErr        error // Valid once exited is closed.
}

// Start runs the node's command without waiting for it to serve.
func (n *Node) Start() error { return n.cluster.StartNodes(n) }

// StartNodes runs the commands of nodes without waiting for them to serve.
func (c *Cluster) StartNodes(nodes ...*Node) error {
	for _, node := range nodes {
		if err := node.startProcess(); err != nil {
			return errors.Join(err, c.writeManifest())
		}
	}
	return c.writeManifest()
}

func (n *Node) startProcess() error {
	if n.IsRunning() {
		return fmt.Errorf("start %s: already running as pid %d", n.Name, n.GetPID())
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	started := &process{handle: command.Process, exited: make(chan struct{})}
	n.process.Store(started)
	go func() {
		started.exitErr = command.Wait()
		close(started.exited)
		if !started.isExitExpected.Load() {
			n.cluster.reportExit(n, started.exitErr)
		}
	}()
	return nil
}

func (c *Cluster) reportExit(node *Node, err error) {
	c.manifestMu.Lock()
	isPublished := c.isPublished
	c.manifestMu.Unlock()
	if err == nil {
		err = errors.New("exit status 0")
	}
	if isPublished && c.options.OnExit != nil {
		c.options.OnExit(node, err)
	}
}

// GetPID returns the process id of the most recent start, or 0.
func (n *Node) GetPID() int {
	if current := n.process.Load(); current != nil {
		return current.handle.Pid
	}
	return 0
}

// IsRunning reports whether the process exists. A paused process does.
func (n *Node) IsRunning() bool {
	current := n.process.Load()
	if current == nil {
		return false
	}
	select {
	case <-current.exited:
		return false
	default:
		return true
	}
}

// Pause sends SIGSTOP and waits for it to take effect. Until the thread that
// receives the signal gets a CPU, the others go on serving.
func (n *Node) Pause() {
	const pauseTimeout = 10 * time.Second
	n.sendSignal(syscall.SIGSTOP)
	for start := time.Now(); n.IsRunning() && !isStopped(n.GetPID()) && time.Since(start) < pauseTimeout; {
		time.Sleep(time.Millisecond)
	}
}

// Resume sends SIGCONT.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit.
func (n *Node) Kill() { KillNodes(n) }

// KillNodes sends SIGKILL to all nodes before it waits for any exit.
func KillNodes(nodes ...*Node) {
	for _, node := range nodes {
		if current := node.process.Load(); current != nil {
			current.isExitExpected.Store(true)
			node.sendSignal(syscall.SIGKILL)
		}
	}
	for _, node := range nodes {
		if current := node.process.Load(); current != nil {
			<-current.exited
		}
	}
}

// Stop sends SIGTERM and waits for the exit. It returns an error if the exit
// status is not 0 or the node had to be killed.
func (n *Node) Stop() error {
	if !n.IsRunning() {
		return nil
	}
	current := n.process.Load()
	current.isExitExpected.Store(true)
	n.sendSignal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-current.exited:
		if current.exitErr != nil {
			return fmt.Errorf("stop %s: %w", n.Name, current.exitErr)
		}
		return nil
	case <-time.After(stopTimeout):
		n.Kill()
		return fmt.Errorf("stop %s: killed %s after SIGTERM", n.Name, stopTimeout)
	}
}

// sendSignal does nothing if the process has exited.
func (n *Node) sendSignal(signal syscall.Signal) {
	if current := n.process.Load(); current != nil {
		_ = current.handle.Signal(signal)
	}
}

// ReadLogTail returns the last lineCount lines of the node's log.
func (n *Node) ReadLogTail(lineCount int) string {
	data, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimRight(string(data), "\n"), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
