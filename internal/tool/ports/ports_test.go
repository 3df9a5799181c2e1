package ports

import (
	"os/exec"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func reserveTestPorts(t *testing.T, host string, portCount int) int {
	firstPort, reservation, err := Reserve(host, portCount)
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	return firstPort
}

func TestCheckedAddressStaysFreeWhileProcessesStart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can shut down a listener")
	}
	address, finished := "127.0.0.1:"+strconv.Itoa(reserveTestPorts(t, "127.0.0.1", 1)), make(chan error, 1)
	go func() {
		var err error
		for count := 0; count < 100 && err == nil; count++ {
			err = exec.Command("true").Run()
		}
		finished <- err
	}()
	for len(finished) == 0 {
		require.NoError(t, CheckAddressFree(address))
	}
	require.NoError(t, <-finished)
}

func TestSinglePortsDoNotUseUpTheLargeBlocks(t *testing.T) {
	for range 64 {
		for _, portCount := range []int{43, 1, 1} {
			reserveTestPorts(t, "127.0.0.2", portCount) // Other tests do not share its ports.
		}
	}
}

func TestFreePortsAreNotEphemeral(t *testing.T) {
	for _, ephemeral := range [][2]int{{32768, 60999}, {16384, 65535}, {1024, 60999}} {
		if first, end := selectPortInterval(ephemeral[0], ephemeral[1]); end-first < 2000 || end > ephemeral[0] && first <= ephemeral[1] {
			t.Errorf("ephemeral ports %v: selected [%d, %d)", ephemeral, first, end)
		}
	}
}
