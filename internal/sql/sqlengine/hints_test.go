package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestHintThatChangesAResultIsRefused(t *testing.T) {
	c := startFixture(t).connect(t, 0, "root")
	for _, name := range []string{"foreign_key_checks", "`sql_mode`", "windowing_use_high_precision"} {
		_, err := c.run("SELECT /*+ SET_VAR(sort_buffer_size = 1) SET_VAR(" + name + " = OFF) */ 1")
		require.True(t, sqlerror.HasCode(err, sqlerror.NotSupported), "%s: %v", name, err)
	}
	c.expect("SELECT /*+ SET_VAR(optimizer_switch = 'mrr=on') SET_VAR(max_execution_time = 9000) */ 1", "1")
}
