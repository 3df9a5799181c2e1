package knownissue

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectAcceptsOnlyViolation(t *testing.T) {
	isAccepted := func(err error) bool {
		recorder := &failureRecorder{TB: t}
		Expect(recorder, "example", func() error { return err })
		return !recorder.hasFailed
	}
	require.True(t, isAccepted(NewViolation("got %d rows", 2)))
	require.False(t, isAccepted(nil))
	require.False(t, isAccepted(io.EOF))
}
