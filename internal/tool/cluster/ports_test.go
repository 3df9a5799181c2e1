package cluster

import (
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func reserveTestPorts(t *testing.T, portCount int) int {
	c := &Cluster{}
	first, err := c.reservePorts(portCount)
	require.NoError(t, err)
	for _, cleanup := range c.cleanups {
		t.Cleanup(cleanup)
	}
	return first
}

func TestCheckedAddressStaysFreeWhileProcessesStart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can shut down a listener")
	}
	address, finished := new(Cluster).formatAddress(reserveTestPorts(t, 1)), make(chan error, 1)
	go func() {
		var err error
		for count := 0; count < 100 && err == nil; count++ {
			err = exec.Command("true").Run()
		}
		finished <- err
	}()
	for len(finished) == 0 {
		require.NoError(t, checkAddressFree(address))
	}
	require.NoError(t, <-finished)
}

func TestSinglePortsDoNotUseUpTheLargeBlocks(t *testing.T) {
	c := &Cluster{options: Options{Host: "127.0.0.2"}} // Other tests do not share its ports.
	t.Cleanup(func() {
		for _, release := range c.cleanups {
			release()
		}
	})
	for range 64 {
		for _, portCount := range []int{43, 1, 1} {
			if _, err := c.reservePorts(portCount); err != nil {
				t.Fatal(err)
			}
		}
	}
}
