package catalog

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A generated name of a CHECK constraint is <table>_chk_<number>. It must be unique in its
// database, because clients join the tables of information_schema by that name.

// getCheckNamePrefix leaves 5 characters for the number. It ends a shortened tableName with a hash of the whole.
func getCheckNamePrefix(tableName string) string {
	if utf8.RuneCountInString(tableName) > 54 {
		tableName = fmt.Sprintf("%.45s_%08x", tableName, crc32.ChecksumIEEE([]byte(tableName)))
	}
	return tableName + "_chk_"
}

// parseCheckNumber returns 0 unless name has the form of the names that are generated for tableName.
func parseCheckNumber(name, tableName string) int {
	suffix, hasPrefix := strings.CutPrefix(name, getCheckNamePrefix(tableName))
	if number, err := strconv.ParseUint(suffix, 10, 16); hasPrefix && err == nil {
		return int(number)
	}
	return 0
}

// ListChecks returns the CHECK constraints of table and of its columns, except the pending ones.
func ListChecks(table *protocol.Table) (checks []*protocol.ColumnCheck) {
	for _, column := range table.Columns {
		checks = append(checks, column.Checks...)
	}
	return slices.DeleteFunc(append(checks, table.Checks...), (*protocol.ColumnCheck).GetIsPending)
}

// GetHighestCheckNumber returns the highest number among the generated names of table, or 0.
func GetHighestCheckNumber(table *protocol.Table) (number int) {
	for _, check := range ListChecks(table) {
		number = max(number, parseCheckNumber(check.Name, table.Name))
	}
	return number
}

// checkNamer generates the names of one table's constraints.
type checkNamer struct {
	prefix string
	// useCounts holds, by number, how many constraints have that generated name, ignoring case.
	useCounts map[int]int
}

func newCheckNamer(table *protocol.Table) checkNamer {
	namer := checkNamer{getCheckNamePrefix(table.Name), map[int]int{}}
	for _, check := range ListChecks(table) {
		namer.addUses(check.Name, 1)
	}
	return namer
}

func (n checkNamer) addUses(name string, count int) {
	prefix := name[:strings.LastIndexByte(name, '_')+1]
	if number, _ := strconv.Atoi(name[len(prefix):]); strings.EqualFold(name, n.prefix+strconv.Itoa(number)) {
		n.useCounts[number] += count
	}
}

// assignName gives check the first unused name from number on, and returns the number of that name.
func (n checkNamer) assignName(check *protocol.ColumnCheck, number int) int {
	n.addUses(check.Name, -1)
	for n.useCounts[number] > 0 {
		number++
	}
	check.Name = n.prefix + strconv.Itoa(number)
	n.useCounts[number]++
	return number
}

// GenerateCheckNames gives each of unnamedChecks the first name that table does not use, from firstNumber on.
func GenerateCheckNames(table *protocol.Table, unnamedChecks []*protocol.ColumnCheck, firstNumber int) {
	namer := newCheckNamer(table)
	for _, check := range unnamedChecks {
		firstNumber = namer.assignName(check, firstNumber)
	}
}

// RenameTable changes the name of table and, as in MySQL, the names of its constraints that start like the generated ones.
func RenameTable(table *protocol.Table, database, name string) {
	previousName := table.Name
	table.Database, table.Name = database, name
	renameForeignKeys(table, previousName)
	namer, checks := newCheckNamer(table), ListChecks(table)
	for _, check := range checks {
		if number := parseCheckNumber(check.Name, previousName); number > 0 {
			namer.assignName(check, number)
		} else if suffix, hasPrefix := strings.CutPrefix(check.Name, previousName+"_chk_"); hasPrefix && suffix != "" {
			renamed := name + "_chk_" + suffix
			isUsed := slices.ContainsFunc(checks, func(other *protocol.ColumnCheck) bool { return strings.EqualFold(other.Name, renamed) })
			if !isUsed && utf8.RuneCountInString(renamed) <= MaxNameLength {
				check.Name = renamed
			}
		}
	}
}
