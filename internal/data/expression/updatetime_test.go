package expression

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestLaterTimeIsKeptByAssignmentsAndIncrements(t *testing.T) {
	now := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	schema, times := newTestSchema(t, "CURRENT_TIMESTAMP"), []string{"NULL", "'2019-01-01'", "'2020-01-01'", "'2021-01-01'", "'2022-01-01'"}
	const nowIndex = 2
	encode := func(number string, timeIndex int) []byte {
		return encodeRow(t, schema, "1", number, "0", "0", "0", "'a'", "'a'", times[timeIndex])
	}
	sum := Assignment{integerColumn, NewCall(Add, NewColumn(integerColumn), NewConstant(rowcodec.NewInt(1)))}
	text := Assignment{stringColumn, NewConstant(rowcodec.NewString("a"))}
	explicit := Assignment{dateTimeColumn, MarkCurrentTime(NewConstant(rowcodec.NewDateTime(now, 0)))}
	for _, assignments := range [][]Assignment{{sum, text}, {explicit, text, sum}} {
		code, err := CompileAssignments(nil, schema, assignments, nil, now)
		require.NoError(t, err)
		for lockedIndex := range times {
			var e Evaluator
			increments := e.AnalyzeAssignments(schema, code).Increments
			adapted := e.KeepLaterTimes(schema, code, encode("0", lockedIndex), increments)
			for storedIndex := range times {
				expected, stored := encode("8", nowIndex), encode("7", storedIndex)
				require.Equal(t, expected, e.UpdateRow(schema, nil, code, stored))
				if storedIndex > nowIndex && storedIndex != lockedIndex {
					expected = encode("8", storedIndex)
				}
				inPlace, err := ApplyIncrementsInPlace(schema, stored, increments)
				require.NoError(t, err)
				for _, actual := range [][]byte{inPlace, e.UpdateRow(schema, nil, adapted, stored)} {
					require.Equal(t, expected, actual, "locked %s, stored %s", times[lockedIndex], times[storedIndex])
				}
			}
		}
	}
}
