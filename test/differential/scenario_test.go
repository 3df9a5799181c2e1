package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

var partitionNamePattern = regexp.MustCompile(`\bp[0-9]+`)

type scenario struct {
	*testing.T
	*generator
	reference *server
	subjects  []*server
	script    []string

	isInTransaction bool
}

func (s *scenario) run() {
	s.createTables()
	for step := range *stepCount {
		switch choice := s.IntN(100); {
		case choice < 2 && step > *stepCount/4:
			s.repartition()
		case choice < 4 && !s.isInTransaction:
			s.check(s.generateSchemaChange())
		case choice < 7 || s.isInTransaction && choice < 25:
			s.changeTransaction()
		case choice >= 80:
			s.checkStatementsOfOneShape(3)
		default:
			s.check(s.generateStatement())
		}
	}
}

// checkStatementsOfOneShape checks count statements that differ mostly in their values, and so reuse a plan.
func (s *scenario) checkStatementsOfOneShape(count int) {
	defer s.useValueSource()()
	seed := s.Uint64()
	for range count {
		s.Rand = rand.New(rand.NewPCG(seed, 0))
		s.check(s.generateStatement())
	}
}

func (s *scenario) createTables() {
	s.generateTables()
	for _, subject := range s.subjects {
		subject.execute("CREATE TABLEGROUP " + subject.name)
	}
	for _, table := range s.tables {
		definition := s.generateCreateTable(table)
		s.script = append(s.script, definition+";")
		s.Log(definition)
		s.reference.execute(definition)
		for _, subject := range s.subjects {
			if table.isInGroup {
				subject.execute(fmt.Sprintf("%s PARTITION BY KEY (%s) PARTITIONS 1 TABLEGROUP = %s", definition, joinNames("", table.columns[:table.partitionColumnCount], ""), subject.name))
			} else {
				subject.execute(definition)
			}
		}
	}
}

// check compares one statement, and ends the scenario if the tables may differ afterwards.
func (s *scenario) check(statement statement) {
	s.script = append(s.script, statement.String())
	expected := s.reference.run(statement)
	subjects := s.subjects
	if s.isInTransaction && statement.isPlainInsert && expected.err != nil && expected.err.Number == 1062 {
		// Without hotsplit_check_inserts, the duplicate would fail the COMMIT.
		subjects = subjects[1:]
	}
	if strings.HasPrefix(statement.text, "ALTER") && expected.err == nil {
		// MariaDB counts the rows that it copies.
		expected.lines = []string{"0 rows affected"}
	}
	for _, subject := range subjects {
		if difference := describeDifference(statement, subject.run(statement), expected); difference != "" {
			s.Errorf("statement %d on %s: %s\n%s", len(s.script), subject.name, statement, difference)
		}
	}
	if statement.table != nil {
		s.checkContents(statement.table)
	}
}

func (s *scenario) checkContents(table *table) {
	scan := statement{text: "SELECT * FROM " + table.name, isQuery: true}
	expected := s.reference.run(scan)
	for _, subject := range s.subjects {
		if difference := describeDifference(scan, subject.run(scan), expected); difference != "" {
			s.Fatalf("%s.%s after statement %d: %s\n%s", subject.name, table.name, len(s.script), s.script[len(s.script)-1], difference)
		}
	}
}

func (s *scenario) changeTransaction() {
	text := "BEGIN"
	if s.isInTransaction {
		text = s.pickFrom("COMMIT|COMMIT|ROLLBACK|SAVEPOINT s|ROLLBACK TO SAVEPOINT s")
	}
	s.isInTransaction = text != "COMMIT" && text != "ROLLBACK"
	s.check(statement{text: text})
	for _, table := range s.tables {
		s.checkContents(table)
	}
}

// repartition changes partition boundaries, also under an open transaction.
func (s *scenario) repartition() {
	table := pick(s.generator, s.tables)
	value := strings.Split(table.columns[0].valid, "|")[s.IntN(2)*s.IntN(4)]
	choice, position := s.IntN(4), s.IntN(1000)
	for _, subject := range s.subjects {
		partitions := subject.listPartitions(table)
		index := position % len(partitions)
		text := "ALTER TABLE " + subject.name + "." + table.name
		switch {
		case choice == 0 && table.partitionColumnCount > 1:
			text += fmt.Sprintf(" SPLIT INTO PARTITIONS %d BY HOT VALUE (%s)", 2+position%7, value)
		case choice == 1:
			text += " EXTRACT TO PARTITION BY HOT VALUE (" + value + ")"
		case choice == 2 && index > 0:
			text += " MERGE PARTITIONS " + partitions[index-1] + ", " + partitions[index]
		default:
			text += " SPLIT PARTITION " + partitions[index]
		}
		s.script = append(s.script, "-- "+text)
		subject.repartition(text)
	}
	for _, table := range s.tables {
		s.checkContents(table)
	}
}

// listPartitions returns the names of the table's partitions in key order.
func (s *server) listPartitions(table *table) (names []string) {
	topology := s.run(statement{text: "SHOW TOPOLOGY FROM " + table.name, isQuery: true, isOrdered: true})
	if topology.err != nil {
		s.t.Fatal(topology.err)
	}
	for _, line := range topology.lines {
		names = append(names, partitionNamePattern.FindString(line))
	}
	return names
}

// repartition uses another connection, because ALTER commits an open transaction.
func (s *server) repartition(text string) {
	if _, err := s.pool.Exec(text); err != nil && !strings.Contains(err.Error(), "holds a single hash vector") {
		s.t.Errorf("%s: %s: %v", s.name, text, err)
	}
}
