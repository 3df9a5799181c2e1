package restartmarker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyLeftByFailedStartsIsOldAfterAnotherCopyRuns(t *testing.T) {
	for name, test := range map[string]struct{ unmarkedCount, failedStartCount uint64 }{
		"one failed start":                      {0, 1},
		"two failed starts":                     {0, 2},
		"an unmarked record and a failed start": {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			location, original := newTestLocation(), LogPosition{5, 20}
			openMarker(t, location, testIdentity).Begin(LogPosition{}, original)
			failed := LogPosition{5, 20 + test.unmarkedCount}
			for range test.failedStartCount {
				failed = LogPosition{openMarker(t, location, testIdentity).ChooseIncarnation(failed), failed.RecordNumber + 1}
			}

			marker := openMarker(t, location, testIdentity)
			marker.Begin(original, LogPosition{marker.ChooseIncarnation(original), 20}) // Either result is safe.
			marker.SetRecordNumber(22)                                                  // Record 21 is the incarnation, and 22 is a vote that failed lacks.

			marker = openMarker(t, location, testIdentity)
			require.False(t, marker.Begin(failed, LogPosition{marker.ChooseIncarnation(failed), failed.RecordNumber}))
		})
	}
}
