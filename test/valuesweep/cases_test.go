package valuesweep

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// operandForm is how a sample appears in a statement.
type operandForm int

const (
	literalForm operandForm = iota
	parameterForm
	columnForm
)

var (
	slotPattern   = regexp.MustCompile(`\{[\w-]\}`)
	constantForms = [][]operandForm{{literalForm}, {parameterForm}}
	allForms      = [][]operandForm{
		{literalForm}, {columnForm}, {literalForm, columnForm}, {parameterForm}, {parameterForm, columnForm},
	}
)

func choose[Element any](w *worker, elements []Element) Element {
	return elements[w.IntN(len(elements))]
}

func (w *worker) chooseSample(class byte, edgePercent int) sample {
	if class == '-' || w.IntN(100) < edgePercent {
		// Choosing the type first keeps the many strings from crowding out the other types.
		return choose(w, choose(w, [][]sample{w.generalSamples, choose(w, w.tables).samples}))
	}
	for {
		if candidate := choose(w, w.samples); candidate.hasClass(class) {
			return candidate
		}
	}
}

// chooseSimilarSample returns a sample that may equal other in another type. Independent samples rarely do.
func (w *worker) chooseSimilarSample(other sample) sample {
	var candidates []sample
	for _, candidate := range w.samples {
		if candidate.leadingToken == other.leadingToken {
			candidates = append(candidates, candidate)
		}
	}
	return choose(w, candidates)
}

// newCase fills the slots of template. edgePercent of them get a sample of any class.
func (w *worker) newCase(template string, forms []operandForm, edgePercent int) testCase {
	c := testCase{isOrdinary: true}
	var unboundOperands []string
	var first *sample
	template = strings.ReplaceAll(template, "{a}", choose(w, []string{"{n}", "{s}", "{d}", "{t}"}))
	c.text = slotPattern.ReplaceAllStringFunc(template, func(slot string) string {
		current, form := w.chooseSample(slot[1], edgePercent), choose(w, forms)
		if first == nil {
			first = &current
		} else if current.isGeneral() && edgePercent > 0 && w.IntN(4) == 0 {
			current = w.chooseSimilarSample(*first)
		}
		c.isOrdinary = c.isOrdinary && slot[1] != '-' && current.hasClass(slot[1])
		operand := current.literal
		if form == columnForm {
			operand = current.describeColumn()
		}
		unboundOperands = append(unboundOperands, operand)
		if parameter, found := current.getParameter(); found && form == parameterForm {
			c.parameters, operand = append(c.parameters, parameter), "?"
		}
		return operand
	})
	if len(c.parameters) > 0 {
		text := slotPattern.ReplaceAllStringFunc(template, func(string) (operand string) {
			operand, unboundOperands = unboundOperands[0], unboundOperands[1:]
			return operand
		})
		// One parameter remains, so that the result is in the binary protocol too.
		equivalent := statement{text: strings.Replace(text, "shard = 1", "shard = ?", 1)}
		if equivalent.text != text {
			equivalent.parameters = []any{1}
		}
		c.equivalents = []statement{equivalent}
		if strings.Contains(c.text, "? / ?") {
			c.addEquivalents(unquoteIntegerQuotient)
		}
	}
	return c
}

var integerQuotientPattern = regexp.MustCompile(`([ (])(?:' *(\+?\d+) *'|(-?\d+)) / (?:' *(\+?\d+) *'|(-?\d+))([ ,)])`)

// unquoteIntegerQuotient writes both operands of a quotient of integers as numbers, as which MySQL reads them
// if they are bound. It then truncates the quotient; see TestMySQLTruncatesQuotientOfPlaceholders in test/conformance.
func unquoteIntegerQuotient(text string) string {
	return integerQuotientPattern.ReplaceAllString(text, "$1$2$3 / $4$5$6")
}

// addEquivalents adds a rewritten copy of each spelling of the statement.
func (c *testCase) addEquivalents(rewrite func(text string) string) {
	for _, existing := range slices.Concat([]statement{c.statement}, c.equivalents) {
		if text := rewrite(existing.text); text != existing.text {
			c.equivalents = append(c.equivalents, statement{text, existing.parameters})
		}
	}
}

// isoDateTimePattern matches a column, date, time, fraction and zone.
var isoDateTimePattern = regexp.MustCompile(
	`(c\d+/\* \S+ )?'([\d-]{10})[T ](\d\d:\d\d(?::\d\d)?)(\.\d+)?(Z|[+-]0[1-9]:?\d\d)?'(?: \*/)?`)

// respellISODateTimes writes ISO 8601 strings as MySQL's own datetimes in the session's time
// zone. hotsplit reads both spellings alike. MySQL does in most places, but it reads the time
// of '2024-03-05T10:20:30' as 00:20:24, ignores an offset in some comparisons, and refuses "Z" in writes.
func (w *worker) respellISODateTimes(text string) string {
	location, _ := temporal.LoadZone(w.timeZone)
	return isoDateTimePattern.ReplaceAllStringFunc(text, func(original string) string {
		parts := isoDateTimePattern.FindStringSubmatch(original)
		clock, zone := parts[2]+" "+parts[3], parts[5]
		if zone == "Z" && location == time.UTC {
			zone = ""
		} else if instant, err := time.Parse(time.DateTime+"-07:00", clock+zone); err == nil {
			clock, zone = instant.In(location).Format(time.DateTime), ""
		}
		literal := "'" + clock + parts[4] + zone + "'"
		switch {
		case strings.Contains(original, literal):
			return original
		case parts[1] != "":
			return "CONCAT(" + literal + ", LEFT(samples.id, 0))"
		}
		return literal
	})
}

func (s *sweep) sweepExpressions(t *testing.T) {
	for _, template := range readTemplates(t, "testdata/templates.txt") {
		s.runCases(t, template, *caseCount*min(strings.Count(template, "{"), 2)+1, func(w *worker) {
			w.check(w.newCase("SELECT "+template+" FROM samples WHERE shard = 1", choose(w, allForms), 50))
		})
	}
}

// sweepNestedExpressions passes the result of each template, on ordinary samples, to other operations.
func (s *sweep) sweepNestedExpressions(t *testing.T) {
	contexts := []string{
		"CONCAT(@)", "(@) + 1", "(@) / 7", "(@) = {a}", "(@) < {a}", "IFNULL(@, {a})", "NOT (@)", "JSON_ARRAY(@)",
		"CAST((@) AS SIGNED)", "CAST((@) AS DECIMAL(30,8))", "DATE(@)", "MAX(@)", "SUM(@)", "UPPER(@) = LOWER('A')",
		"CAST((@) AS UNSIGNED)", "ROUND(@, 1)", "(@) BETWEEN {a} AND {a}", "(@) IN ({a}, {a})", "IF(id, @, 0)",
	}
	for _, template := range readTemplates(t, "testdata/templates.txt") {
		if inexactFunctionPattern.MatchString(template) {
			continue
		}
		s.runCases(t, template, *caseCount/4, func(w *worker) {
			nested := strings.Replace(choose(w, contexts), "@", template, 1)
			c := w.newCase("SELECT "+nested+" FROM samples WHERE shard = 1", []operandForm{literalForm, columnForm}, 0)
			c.isOrdinary = false
			w.check(c)
		})
	}
}

// sweepQueries aggregates, sorts, joins and unites a few consecutive rows of the typed tables.
func (s *sweep) sweepQueries(t *testing.T) {
	for _, template := range readTemplates(t, "testdata/queries.txt") {
		s.runCases(t, template, *caseCount, func(w *worker) {
			table := choose(w, s.tables)
			first := w.IntN(len(table.samples) + 1)
			text := strings.NewReplacer("$table", table.name, "$other", choose(w, s.tables).name,
				"$rows", fmt.Sprintf("a.id BETWEEN %d AND %d", first, first+w.IntN(8))).Replace(template)
			isOrdinary := table.getClass() == 'n' && table.columnType != "DOUBLE" &&
				!strings.Contains(template, "$other")
			w.check(testCase{statement: statement{text: text}, isOrdinary: isOrdinary})
		})
	}
}

var conditions = []string{
	"v = @", "v <> @", "v < @", "v <= @", "v > @", "v >= @", "v <=> @", "@ < v",
	"v BETWEEN @ AND @", "v NOT BETWEEN @ AND @", "v IN (@, @)", "v NOT IN (@, @)",
	"v + 1 > @", "v * @ < 5", "-v < @", "COALESCE(v, @) = @", "IF(id > 1, v, @) >= @", "CONCAT(v) = @", "v AND @",
}

var arithmeticPattern = regexp.MustCompile(`v [+*/]|-v|v AND`)

// newTableCase is newCase for a template whose "@" are operands for column v of table.
func (w *worker) newTableCase(table typedTable, template string, forms [][]operandForm) testCase {
	c := w.newCase(strings.ReplaceAll(template, "@", "{"+string(table.getClass())+"}"), choose(w, forms), 60)
	c.isOrdinary = c.isOrdinary && (table.getClass() == 'n' || !arithmeticPattern.MatchString(template))
	return c
}

// keyRemover rewrites a query for the table of the same family that has no key on v.
var keyRemover = strings.NewReplacer("_indexed", "", "_global", "", "_keyed WHERE", " WHERE v IS NOT NULL AND")

func (s *sweep) sweepFilters(t *testing.T) {
	for _, table := range s.tables {
		s.runCases(t, table.name, *caseCount*6, func(w *worker) {
			source := table.name + " WHERE"
			if table.allowsKey() {
				source = table.name + choose(w, []string{"", "_indexed", "_global", "_keyed"}) + " WHERE"
			}
			c := w.newTableCase(table, "SELECT id FROM "+source+" shard = 1 AND "+choose(w, conditions), constantForms)
			c.isUnordered = true
			c.addEquivalents(keyRemover.Replace)
			w.check(c)
		})
	}
}

func (s *sweep) sweepWrites(t *testing.T) {
	for _, table := range s.tables {
		s.runCases(t, table.name, *caseCount*3, func(w *worker) {
			template, forms := choose(w, []string{
				"INSERT INTO $table VALUES (1, -1, @)",
				"INSERT INTO $table VALUES (1, 1, NULL) ON DUPLICATE KEY UPDATE v = @",
				"INSERT INTO $table VALUES (1, 1, @) ON DUPLICATE KEY UPDATE v = VALUES(v)",
				"INSERT INTO $table SELECT 1, -1, @ FROM samples",
				"UPDATE $table SET v = @ WHERE shard = 1 AND id = 1",
				"UPDATE $table SET v = " + choose(
					w,
					[]string{"v + @", "v * @", "v / @", "CONCAT(v, @)", "IFNULL(@, v)"},
				) +
					" WHERE shard = 1 AND id = 1",
				"DELETE FROM $table WHERE shard = 1 AND " + choose(w, conditions),
				"DELETE FROM $table WHERE shard = 1 AND id = 1 AND " + choose(w, conditions),
			}), constantForms
			if strings.HasSuffix(template, "FROM samples") {
				forms = [][]operandForm{{columnForm}}
			}
			name, result := table.name, "CONCAT(v)"
			if table.allowsKey() {
				name += choose(w, []string{"", "_global"})
			} else if table.columnType == "JSON" {
				result = "CONCAT_WS(' ', v, JSON_TYPE(v), JSON_TYPE(v->'$.a'))"
			}
			c := w.newTableCase(table, strings.Replace(template, "$table", name, 1), forms)
			c.verification = "SELECT " + result + " FROM " + name + " WHERE shard = 1 AND id IN (-1, 1) ORDER BY id"
			if strings.HasPrefix(template, "DELETE") {
				c.verification = "SELECT id FROM " + name + " WHERE shard = 1 ORDER BY id"
				c.addEquivalents(strings.NewReplacer("DELETE", "DELETE /*+ NO_INDEX("+name+" v) */").Replace)
			}
			w.check(c)
		})
	}
}
