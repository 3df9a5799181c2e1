package knownissue

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct {
	testing.TB
	hasFailed, isSkipped bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func (r *failureRecorder) Skipf(string, ...any) { r.isSkipped = true }

func TestExpectPassesOnlyViolation(t *testing.T) {
	for err, expected := range map[error]failureRecorder{
		NewViolation("got %d rows", 2): {TB: t}, nil: {TB: t, isSkipped: true}, io.EOF: {TB: t, hasFailed: true},
	} {
		recorder := failureRecorder{TB: t}
		Expect(&recorder, "example", func() error { return err })
		require.Equal(t, expected, recorder)
	}
}
