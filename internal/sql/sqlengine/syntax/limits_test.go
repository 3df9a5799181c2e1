package syntax

import (
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestTreeDepthIsBounded(t *testing.T) {
	nest := func(operand, link string, levelCount int) string {
		return strings.Repeat("(", levelCount) + operand + strings.Repeat(strings.Repeat(link, 10_000)+")", levelCount)
	}
	sum := "1" + strings.Repeat("+1", 10_000)
	for _, build := range []func(levelCount int) string{
		func(count int) string { return "SELECT 1 FROM " + nest("t", " JOIN t", count) },
		func(count int) string { return "SELECT " + nest("1", "+1", count) },
		func(count int) string {
			return "SELECT " + strings.Repeat("f(", count) + "1" + strings.Repeat(",1)+"+sum, count)
		},
		func(count int) string {
			return "WITH a AS (SELECT 1)" + strings.Repeat(", a AS (SELECT (SELECT * FROM a)+"+sum+")", count) + " SELECT 1"
		},
	} {
		if _, err := Parse(build(2), Options{}); err != nil {
			t.Errorf("Parse(%.60q): %v", build(2), err)
		}
		if _, err := Parse(build(3), Options{}); !sqlerror.HasCode(err, sqlerror.NestingTooDeep) {
			t.Errorf("Parse(%.60q): error %v, expected code 1436", build(3), err)
		}
	}
	// The elements of a list, and groups beside each other, are not nested.
	if _, err := Parse("SELECT ("+sum+")+("+sum+")+("+sum+")"+strings.Repeat(","+sum, 3), Options{}); err != nil {
		t.Error(err)
	}
}
