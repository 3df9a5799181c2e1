package valuesweep

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// sample is one value of testdata/samples.txt.
type sample struct {
	classes, columnType, literal string
	// column holds the value in the only row of the table "samples".
	column string
	// leadingToken is the start of the first number or word of the value.
	leadingToken string
}

var leadingTokenPattern = regexp.MustCompile(`\d{1,2}|[a-z]`)

func readLines(t *testing.T, path string) []string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(strings.Split(string(content), "\n"), func(line string) bool {
		return line == "" || line[0] == '#'
	})
}

func readSamples(t *testing.T) (samples []sample) {
	for _, line := range readLines(t, "testdata/samples.txt") {
		fields := strings.SplitN(line, " | ", 3)
		for literal := range strings.SplitSeq(fields[2], " ; ") {
			samples = append(samples, sample{
				fields[0], fields[1], literal, fmt.Sprint("c", len(samples)), leadingTokenPattern.FindString(literal),
			})
		}
	}
	return samples
}

func readTemplates(t *testing.T, path string) (templates []string) {
	for _, line := range readLines(t, path) {
		pattern, variants, _ := strings.Cut(line, " for ")
		for variant := range strings.SplitSeq(variants, " ; ") {
			templates = append(templates, strings.ReplaceAll(pattern, "@", variant))
		}
	}
	return templates
}

func (s sample) hasClass(class byte) bool { return strings.IndexByte(s.classes, class) >= 0 }

// isGeneral reports whether the sample may appear in any slot.
func (s sample) isGeneral() bool { return s.classes[0] < 'A' || s.classes[0] > 'Z' }

// describeColumn returns a reference to the column with a comment that makes a failure readable.
func (s sample) describeColumn() string {
	return fmt.Sprintf("%s/* %s %s */", s.column, s.columnType, strings.ReplaceAll(s.literal, "?", ""))
}

var literalUnescaper = strings.NewReplacer(`''`, `'`, `\\`, `\`, `\n`, "\n", `\t`, "\t", `\0`, "\x00")

// getParameter returns the value that a driver binds in place of the literal, if there is one.
func (s sample) getParameter() (parameter any, found bool) {
	if text, isString := strings.CutPrefix(s.literal, "'"); isString {
		return literalUnescaper.Replace(text[:len(text)-1]), true
	}
	if number, err := strconv.ParseInt(s.literal, 10, 64); err == nil {
		return number, true
	}
	if number, err := strconv.ParseUint(s.literal, 10, 64); err == nil {
		return number, true
	}
	if number, err := strconv.ParseFloat(s.literal, 64); err == nil && strings.Contains(s.literal, "e") {
		return number, true
	}
	return nil, s.literal == "NULL"
}

// typedTable is a family of tables with all samples of one type in column v: NAME without a key on v,
// NAME_indexed with a local index, NAME_global with a global index, and NAME_keyed partitioned by v.
type typedTable struct {
	name, columnType string
	samples          []sample
}

func (t typedTable) allowsKey() bool {
	return !slices.Contains([]string{"JSON", "TEXT", "BLOB"}, t.columnType)
}

// getClass returns the class of the samples that are ordinary input for column v.
func (t typedTable) getClass() byte { return t.samples[0].classes[0] }

func groupByType(samples []sample) (tables []typedTable) {
	for _, current := range samples {
		index := slices.IndexFunc(tables, func(table typedTable) bool { return table.columnType == current.columnType })
		if index < 0 {
			name := strings.Join(strings.FieldsFunc(current.columnType, func(character rune) bool {
				return strings.ContainsRune(" (),'-", character)
			}), "_")
			index, tables = len(tables), append(tables, typedTable{"t_" + name, current.columnType, nil})
		}
		tables[index].samples = append(tables[index].samples, current)
	}
	return tables
}

func listSetupStatements(samples []sample, tables []typedTable) []string {
	// With one partition column, both servers add up the rows in the same order.
	const createTable = "CREATE TABLE %s (shard INT, id INT, %s, PRIMARY KEY (shard, id)) " +
		"/*!99999 PARTITION BY KEY (shard) PARTITIONS 1 */"
	var columns, literals []string
	for _, current := range samples {
		columns, literals = append(columns, current.column+" "+current.columnType), append(literals, current.literal)
	}
	statements := []string{
		fmt.Sprintf(createTable, "samples", strings.Join(columns, ", ")),
		"INSERT INTO samples VALUES (1, 1, " + strings.Join(literals, ", ") + ")",
	}
	for _, table := range tables {
		column, rows := "v "+table.columnType, []string{"(1, 0, NULL)"}
		for index, current := range table.samples {
			rows = append(rows, fmt.Sprintf("(1, %d, %s)", index+1, current.literal))
		}
		statements = append(statements, fmt.Sprintf(createTable, table.name, column),
			fmt.Sprintf("INSERT INTO %s VALUES %s", table.name, strings.Join(rows, ", ")))
		if table.allowsKey() {
			statements = append(statements, fmt.Sprintf(createTable, table.name+"_indexed", column+", KEY (shard, v)"),
				fmt.Sprintf("INSERT INTO %s_indexed SELECT * FROM %[1]s", table.name),
				fmt.Sprintf(createTable, table.name+"_global", column+", KEY (v)"),
				fmt.Sprintf("INSERT INTO %s_global SELECT * FROM %[1]s", table.name),
				fmt.Sprintf("CREATE TABLE %s_keyed (shard INT, id INT, %s, PRIMARY KEY (v, id))", table.name, column),
				fmt.Sprintf("INSERT INTO %s_keyed SELECT * FROM %[1]s WHERE v IS NOT NULL", table.name))
		}
	}
	return statements
}
