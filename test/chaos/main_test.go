package chaos

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestMain(m *testing.M) {
	clustertest.ChecksInvariants = true
	m.Run()
}
