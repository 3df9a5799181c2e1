package scalar

import (
	"slices"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// clockUnitNames are the fields of the compound units from DAY_HOUR to SECOND_MICROSECOND.
var clockUnitNames = []string{"day", "hour", "minute", "second", "microsecond"}

// listUnitFields returns the names of the fields of a compound unit such as HOUR_SECOND, or nil.
func listUnitFields(unitName string) []string {
	firstName, lastName, _ := strings.Cut(unitName, "_")
	if unitName == "year_month" {
		return []string{firstName, lastName}
	} else if first, last := slices.Index(clockUnitNames, firstName), slices.Index(clockUnitNames, lastName); first >= 0 && first < last {
		return clockUnitNames[first : last+1]
	}
	return nil
}

// compileIntervalCount is convertIntervalCount for the name of any unit.
func (c Compiler) compileIntervalCount(count *Expression, unitName string) (_ *Expression, step intervalUnit, scale int) {
	fields := listUnitFields(unitName)
	if fields == nil {
		return c.convertIntervalCount(count, c.lookupUnit(unitName))
	}
	lastName := fields[len(fields)-1]
	if lastName == "microsecond" {
		scale = temporal.MaxScale
	}
	return newUnaryFunction(integerType, c.toText(count), func(text Value) (Value, error) {
		if stepCount, ok := parseCompoundInterval(text.Text(), fields); ok {
			return rowcodec.NewInt(stepCount), nil
		}
		return Value{}, c.warnDateOverflow()
	}), intervalUnits[lastName], scale
}

// parseCompoundInterval counts the units of the last of fields in text, whose numbers can have any separators.
// If it has too few numbers, they are those of the last fields.
func parseCompoundInterval(text string, fields []string) (stepCount int64, ok bool) {
	const maxStepCount = 1 << 59
	text, isNegative := strings.CutPrefix(strings.TrimLeft(text, whitespace), "-")
	var numbers []string
	for digits := range strings.FieldsFuncSeq(text, func(character rune) bool { return character < '0' || character > '9' }) {
		if numbers = append(numbers, digits); len(numbers) > len(fields) {
			return 0, false
		}
	}
	step := intervalUnits[fields[len(fields)-1]]
	for index, digits := range numbers {
		unit := intervalUnits[fields[len(fields)-len(numbers)+index]]
		if unit == intervalUnits["microsecond"] {
			digits += strings.Repeat("0", max(temporal.MaxScale-len(digits), 0))
		}
		number, err := strconv.ParseInt(digits, 10, 64)
		weight := (unit.months + unit.microseconds) / (step.months + step.microseconds)
		if err != nil || number > maxStepCount/weight {
			return 0, false
		}
		stepCount += number * weight
	}
	if isNegative {
		return -stepCount, true
	}
	return stepCount, true
}

// newCompoundExtract builds EXTRACT for fields of a clock, which it returns as consecutive decimal digits.
func (c Compiler) newCompoundExtract(fields []string, operand *Expression) *Expression {
	return newUnaryFunction(integerType, c.toTime(operand), func(value Value) (Value, error) {
		var digits int64
		for _, name := range fields {
			if digits *= 100; name == "microsecond" {
				digits *= 10000
			}
			digits += int64(value.Duration() % clockParts[name].period / clockParts[name].unit)
		}
		return rowcodec.NewInt(digits), nil
	})
}
