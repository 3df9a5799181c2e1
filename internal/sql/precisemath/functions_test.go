package precisemath

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// TestFunctionsMatchMySQL allows for the C library's own misrounding, which is rare and one unit at most.
func TestFunctionsMatchMySQL(t *testing.T) {
	const sampleCount = 500
	database, random := testmysql.Open(t, testmysql.StartMySQL(t)+"/"), rand.New(rand.NewPCG(1, 1))
	for _, function := range []struct {
		sql               string
		precise, standard func(float64) float64
		minimum, maximum  float64
	}{
		{"EXP(?)", Exp, math.Exp, -700, 700},
		{"LN(?)", Log, math.Log, 0, 3},
		{"LOG2(?)", Log2, math.Log2, 0, 1000},
		{"LOG10(?)", Log10, math.Log10, 0, 1e6},
		{"SIN(?)", Sin, math.Sin, -100, 100},
		{"COS(?)", Cos, math.Cos, -1e9, 1e9},
		{"TAN(?)", Tan, math.Tan, -100, 100},
		{"ASIN(?)", Asin, math.Asin, -1, 1},
		{"ACOS(?)", Acos, math.Acos, -1, 1},
		{"ATAN(?)", func(x float64) float64 { return Atan2(x, 1) }, math.Atan, -10, 10},
		{
			"POW(1.05e0, ?)", func(x float64) float64 { return Pow(1.05, x) },
			func(x float64) float64 { return math.Pow(1.05, x) }, -400, 400,
		},
	} {
		var differenceCount, standardDifferenceCount int
		for range sampleCount {
			var expected float64
			x := function.minimum + random.Float64()*(function.maximum-function.minimum)
			if err := database.QueryRow("SELECT "+function.sql, x).Scan(&expected); err != nil {
				t.Fatal(err)
			}
			if actual := function.precise(x); math.Nextafter(actual, expected) != expected {
				t.Errorf("%s of %v is %v, expected %v", function.sql, x, actual, expected)
			} else if actual != expected {
				differenceCount++
			}
			if function.standard(x) != expected {
				standardDifferenceCount++
			}
		}
		t.Logf("%s: %d of %d differ, %d with package math", function.sql, differenceCount, sampleCount,
			standardDifferenceCount)
		if differenceCount > sampleCount/20 {
			t.Errorf("%s differs in %d of %d samples", function.sql, differenceCount, sampleCount)
		}
	}
}
