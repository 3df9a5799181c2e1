package router

import (
	"hash/maphash"
	"math/bits"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
)

// maxClassTokenCount tokens from the start of a statement decide its class.
const maxClassTokenCount = 64

var (
	errOverloaded = sqlerror.New(sqlerror.Retryable, "the router is overloaded; not applied, retry after a delay")
	classSeed     = maphash.MakeSeed()
)

// statementShedder is an admission.Shedder.
type statementShedder interface {
	RecordStatement() (isShedding bool)
	Admits(class uint8) bool
}

// admitStatement returns error 1213 for a statement that would start new work in an overloaded router.
// A transaction is refused at its first read or write, or not at all. A statement that followsCommit is not refused.
func (s *session) admitStatement(text string) error {
	isShedding := s.shedder.RecordStatement()
	if s.hasAdmittedTransaction || !s.kind.accessesRows() {
		return nil
	}
	if isShedding && !s.followsCommit {
		if class, isSheddable := getStatementClass(s.kind, text); isSheddable && !s.shedder.Admits(class) {
			return s.refuseStatement()
		}
	}
	s.hasAdmittedTransaction = true
	return nil
}

func (s *session) refuseStatement() error {
	s.engine.EndStatement()
	err := s.engine.FailStatement(errOverloaded)
	s.metrics.recordError(err)
	return err
}

// getStatementClass hashes the shape and the size of text. A SELECT without a table is not sheddable: a client
// may take the failure of SELECT LAST_INSERT_ID() for that of its committed INSERT, and repeat that.
func getStatementClass(kind statementKind, text string) (class uint8, isSheddable bool) {
	var hash maphash.Hash
	hash.SetSeed(classSeed)
	_ = hash.WriteByte(byte(bits.Len(uint(len(text) >> 10)))) // A Hash returns no error.
	tokens, followsFrom := lexer.Lexer{Text: text}, false
	isSheddable = kind != kindSelect
	for count := 0; count < maxClassTokenCount || !isSheddable; count++ {
		if tokens.ScanToken(); tokens.Kind == lexer.End || tokens.Kind == lexer.Unterminated {
			break
		}
		if count < maxClassTokenCount && !tokens.Kind.IsLiteral() {
			_, _ = hash.WriteString(text[tokens.Start:tokens.End])
		}
		isSheddable = isSheddable || followsFrom && !tokens.Is("DUAL")
		followsFrom = tokens.Is("FROM")
	}
	return uint8(hash.Sum64()), isSheddable
}
