package rowlock

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

var rewritesScripts = flag.Bool("rewrite", false, "replace the expected output in testdata by the actual output")

var (
	wholeSpan = &protocol.Descriptor{Start: []byte("a"), End: []byte("z")}
	modeNames = []string{"exclusive", "shared", "increment", "blind", "batch"}
)

// script drives a Table with lines of the form "COMMAND OWNER ARGUMENT... => OUTPUT".
type script struct {
	table  *Table
	now    time.Duration
	writes map[uint64]*Write
	// exported holds the claims of a former leader, which may be imported after later requests.
	exported []*protocol.LockClaim
}

func TestScripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("no scripts")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		s, lines := &script{table: NewTable(), writes: map[uint64]*Write{}}, strings.Split(string(text), "\n")
		for index, line := range lines {
			if line == "" || line[0] == '#' {
				continue
			}
			command, _, _ := strings.Cut(line, " => ")
			lines[index] = strings.TrimSuffix(command+" => "+s.runCommand(strings.Fields(command)), " => ")
			if lines[index] != line && !*rewritesScripts {
				t.Errorf("%s:%d:\n  actual %s\nexpected %s", path, index+1, lines[index], line)
			}
			checkInvariants(t, s.table)
		}
		if *rewritesScripts {
			if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func (s *script) runCommand(words []string) string {
	var output []string
	number, _ := strconv.ParseUint(words[1], 10, 64)
	switch arguments := words[2:]; words[0] {
	case "acquire":
		output = formatOutcome(s.table.Acquire(parseRequest(number, arguments), []byte(arguments[0]), s.now))
	case "renew":
		s.table.Renew(parseRequest(number, arguments), []byte(arguments[0]), s.now)
	case "extend":
		output = []string{fmt.Sprint(s.table.Extend(&protocol.LockExtension{Owner: number}, []byte(arguments[0]), wholeSpan, s.now))}
	case "withdraw":
		s.table.Withdraw(number)
	case "unlock":
		s.table.Unlock(number, []byte(arguments[0]))
	case "pass-on":
		s.table.PassOn(number, []byte(arguments[0]), []byte(arguments[1]))
	case "is-out-of-order":
		output = []string{fmt.Sprint(s.table.IsOutOfOrder(number, wholeSpan))}
	case "release":
		s.table.Release(number, wholeSpan)
	case "write":
		s.writes[number] = &Write{}
		verdict, _ := s.table.StartWrite(s.writes[number], parseWrite(number, arguments), wholeSpan)
		output = []string{[]string{"admitted", "row-locked", "out-of-order"}[verdict]}
	case "applied", "failed":
		if s.table.FinishWrite(s.writes[number], words[0] == "applied") {
			output = []string{"out-of-order"}
		}
	case "advance-ms":
		s.now += time.Duration(number) * time.Millisecond
		output = []string{fmt.Sprint("expired=", s.table.Expire(s.now))}
	case "export":
		s.exported = s.table.Export(wholeSpan.Start, wholeSpan.End, s.now)
	case "import":
		s.table.Import(s.exported, s.now)
	case "transfer":
		claims := s.table.Export(wholeSpan.Start, wholeSpan.End, s.now)
		s.table = NewTable()
		s.table.Import(claims, s.now)
	}
	if woken := s.table.TakeWoken(); len(woken) > 0 {
		output = append(output, fmt.Sprint("woken=", woken))
	}
	return strings.Join(output, " ")
}

// parseRequest takes a key, a mode and options.
func parseRequest(owner uint64, words []string) *protocol.LockRequest {
	request := &protocol.LockRequest{
		Owner: owner, Mode: protocol.LockMode(slices.Index(modeNames, words[1])), PollTimeoutMs: 1, HasOtherLocks: true,
		AcceptsProposed: !slices.Contains(words, "applied-only"), PreemptsIncrements: slices.Contains(words, "preempt"),
	}
	for _, word := range words[2:] {
		name, value, _ := strings.Cut(word, "=")
		switch amount, _ := strconv.ParseInt(value, 10, 64); name {
		case "nowait":
			request.PollTimeoutMs = 0
		case "waited-ms":
			request.EarlierWaitUs = uint64(amount) * 1000
		case "add":
			request.Increments = []*protocol.ColumnIncrement{{NegativeSum: min(amount, 0), PositiveSum: max(amount, 0)}}
		case "set":
			request.Increments = append(request.Increments, &protocol.ColumnIncrement{ColumnId: 1, Constant: []byte(value)})
		case "awaits":
			request.Wait = &protocol.LockWait{}
			for _, digit := range strings.ReplaceAll(value, ",", "") {
				request.Wait.AwaitedOwners = append(request.Wait.AwaitedOwners, uint64(digit-'0'))
			}
		}
	}
	return request
}

// parseWrite takes puts such as a=1, updates such as a+, and options.
func parseWrite(owner uint64, words []string) *protocol.WriteRequest {
	request := &protocol.WriteRequest{LockOwner: owner, PassesLocksOn: slices.Contains(words, "pass-on")}
	for _, word := range words {
		if key, row, isPut := strings.Cut(word, "="); isPut {
			put := &protocol.Mutation{Kind: protocol.MutationKind_MUTATION_PUT, Key: []byte(key), Row: []byte(row)}
			request.Mutations = append(request.Mutations, put)
		} else if key, isUpdate := strings.CutSuffix(word, "+"); isUpdate {
			update := &protocol.Mutation{Kind: protocol.MutationKind_MUTATION_UPDATE, Key: []byte(key)}
			request.Mutations = append(request.Mutations, update)
		} else if word == "prepare" {
			step := &protocol.TransactionStep{Action: protocol.TransactionStep_PREPARE}
			request.Command = &protocol.WriteRequest_Step{Step: step}
		}
	}
	return request
}

func formatOutcome(outcome *protocol.LockOutcome) []string {
	words := []string{"refused"}
	if outcome.IsGranted {
		words[0] = "granted"
	}
	if outcome.HasRow {
		words = append(words, "row="+string(outcome.Row))
	}
	for _, sum := range outcome.OtherIncrements {
		words = append(words, fmt.Sprintf("others=%d..%d", sum.NegativeSum, sum.PositiveSum))
	}
	if len(outcome.AwaitedOwners) > 0 {
		var owners []string
		for _, id := range outcome.AwaitedOwners {
			owners = append(owners, fmt.Sprint(id&MaxOwner, strings.Repeat("?", int(id>>63))))
		}
		words = append(words, fmt.Sprint("awaits=", owners))
	}
	if outcome.IsHolderPrepared {
		words = append(words, "holder-prepared")
	}
	return words
}
