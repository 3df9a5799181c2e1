package syntax

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// parser holds the next unread token. After its first error that is the end of the input.
type parser struct {
	lexer.ShapeLexer
	options   Options
	statement *Statement
	err       error
	// decoded holds the literals that differ from their text.
	decoded []byte
	// allowsInto is cleared inside a subquery.
	allowsInto bool
	// tableOffsets is nil outside a view. It has the positions in the text of the unqualified table names.
	tableOffsets []int
	// reservedNameOffsets is nil outside a view. It has the positions of the names that are mysqlReservedWords.
	reservedNameOffsets map[int]bool
	// tableReferences is nil outside RestrictTableColumns.
	tableReferences []tableReference
	// qualifiedStars removes the database from each "database.table.*", if tableReferences is not nil.
	qualifiedStars []textEdit
	// portableEdits is nil outside FormatPortableQuery.
	portableEdits []textEdit
	// unaliasedItems has, in both functions, the select items without an alias, with their names as the replacements.
	unaliasedItems []textEdit
	// searchAssignsInsertID and readsInsertID are explained at refuseOrderDependentInsertID.
	searchAssignsInsertID, readsInsertID bool
	// insertIDCallCount counts the calls of LAST_INSERT_ID, with or without an argument.
	insertIDCallCount int
	// readsInsertIDVariable says that the statement reads @@last_insert_id or @@identity.
	readsInsertIDVariable bool
}

// ListReservedWords returns the sorted keywords that cannot be names without quotes.
func ListReservedWords() []string { return slices.Sorted(maps.Keys(reservedWords)) }

// reservedWords are the keywords that cannot be names without quotes. MySQL reserves all of them, and more.
var reservedWords = newWordSet(`add all alter and as asc between binary by case check collate column constraint
	create cross current_date current_time current_timestamp current_user default delete desc distinct distinctrow
	div drop else except exists false for force foreign from fulltext group having ignore in index inner insert
	intersect interval into is join key left like limit localtime localtimestamp lock mod natural not null on or
	order outer partition primary references regexp right rlike select set spatial straight_join table then to true
	union unique update use using utc_date utc_time utc_timestamp values when where with xor`)

// wordSet holds words in lower case.
type wordSet map[string]bool

func newWordSet(words string) wordSet {
	set := wordSet{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// isWordIn reports whether the next token is one of set.
func (p *parser) isWordIn(set wordSet) bool {
	var buffer [32]byte
	if p.Kind != lexer.Word || p.End-p.Start > len(buffer) {
		return false
	}
	word := append(buffer[:0], p.GetToken()...)
	for index, character := range word {
		if 'A' <= character && character <= 'Z' {
			word[index] |= 0x20
		}
	}
	return set[string(word)]
}

func newParser(text string, options Options) *parser {
	p := &parser{options: options, statement: &Statement{Text: text}}
	p.Text, p.ANSIQuotes = text, options.ANSIQuotes
	err := p.statement.checkTokens(p.Lexer)
	if err == nil && options.Admit != nil {
		err = options.Admit(p.statement.TokenCount)
	}
	if scanPastHints(&p.ShapeLexer); err != nil {
		p.fail(err)
	}
	return p
}

func scanPastHints(l *lexer.ShapeLexer) {
	for l.ScanToken(); l.Kind == lexer.Hint; {
		l.ScanToken()
	}
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err, p.Kind, p.Start, p.End, p.PreviousEnd = err, lexer.End, len(p.Text), len(p.Text), len(p.Text)
	}
}

func (p *parser) failAtToken(expected string) {
	if p.err == nil {
		p.fail(sqlerror.New(sqlerror.Syntax, "syntax error near '%.40s': expected %s", p.Text[p.Start:], expected))
	}
}

// refuse fails with error 1235 for feature if any of phrases follows.
func (p *parser) refuse(feature string, phrases ...string) {
	if p.acceptAny(phrases...) {
		p.fail(NewUnsupportedError("%s", feature))
	}
}

func (p *parser) expectEnd() error {
	if p.Kind != lexer.End {
		p.failAtToken("the end of the statement")
	}
	return p.err
}

func (p *parser) isExtracted() bool { return p.options.ExtractsLiterals && p.IsParameter() }

// skipToken consumes the next token. An extracted literal thereby becomes a FixedValue.
func (p *parser) skipToken() {
	if p.isExtracted() {
		fixed := FixedValue{p.statement.ParameterCount, p.decodeLiteral()}
		p.statement.FixedValues = append(p.statement.FixedValues, fixed)
		p.statement.ParameterCount++
	}
	if p.err == nil {
		scanPastHints(&p.ShapeLexer)
	}
}

// readParameter consumes a placeholder, or an extracted literal whose value does not affect the tree.
func (p *parser) readParameter() ast.Expr {
	parameter := &ast.Parameter{Index: p.statement.ParameterCount, IsLiteral: p.Kind.IsLiteral()}
	p.statement.HasPlaceholders = p.statement.HasPlaceholders || !parameter.IsLiteral
	p.statement.ParameterCount++
	scanPastHints(&p.ShapeLexer)
	return parameter
}

func (p *parser) decodeLiteral() rowcodec.Value {
	value, isValid := p.DecodeLiteral(&p.decoded)
	if !isValid && p.Kind == lexer.Number {
		p.fail(sqlerror.New(sqlerror.IllegalValue, "Illegal value '%.60s' found during parsing", p.GetToken()))
	} else if !isValid && !p.IsNationalString() {
		p.failAtToken("a literal")
	} else if !isValid && !p.options.IsStored {
		p.fail(sqlerror.New(sqlerror.InvalidCharacterString, "Invalid utf8mb3 character string: %.60s; omit the N", p.GetToken()))
	}
	return value
}

// peekSecond returns the token after the next one.
func (p *parser) peekSecond() *lexer.ShapeLexer {
	second := p.ShapeLexer
	scanPastHints(&second)
	return &second
}

// findPhraseEnd returns the token after the space-separated keywords or symbols of phrase, if those follow.
func (p *parser) findPhraseEnd(phrase string) (next lexer.ShapeLexer, isFound bool) {
	if p.Kind == lexer.End || p.Text[p.Start]|0x20 != phrase[0]|0x20 {
		return next, false
	}
	next = p.ShapeLexer
	for word := range strings.SplitSeq(phrase, " ") {
		if !next.Is(word) || next.Kind.IsLiteral() {
			return next, false
		}
		scanPastHints(&next)
	}
	return next, true
}

// isAt reports whether phrase follows.
func (p *parser) isAt(phrase string) bool {
	_, isFound := p.findPhraseEnd(phrase)
	return isFound
}

// accept consumes phrase, or nothing.
func (p *parser) accept(phrase string) bool {
	next, isFound := p.findPhraseEnd(phrase)
	if isFound {
		p.ShapeLexer = next
	}
	return isFound
}

// readChoice consumes the first of phrases that follows, and returns it in lower case, or "".
func (p *parser) readChoice(phrases ...string) string {
	for _, phrase := range phrases {
		if p.accept(phrase) {
			return strings.ToLower(phrase)
		}
	}
	return ""
}

func (p *parser) acceptAny(phrases ...string) bool { return p.readChoice(phrases...) != "" }

// skipAll consumes any number of phrases.
func (p *parser) skipAll(phrases ...string) {
	for p.acceptAny(phrases...) {
		continue
	}
}

func (p *parser) expect(phrase string) {
	if !p.accept(phrase) {
		p.failAtToken(phrase)
	}
}

func (p *parser) readText() string {
	text := p.GetToken()
	p.skipToken()
	return text
}

// readKeyword returns any word in lower case.
func (p *parser) readKeyword() string {
	if p.Kind != lexer.Word {
		p.failAtToken("a keyword")
	}
	return strings.ToLower(p.readText())
}

func (p *parser) isIdentifier() bool {
	return p.Kind == lexer.QuotedName || p.Kind == lexer.Word && (p.IsQualifier() || !p.isWordIn(reservedWords))
}

// readIdentifier reads a name that is quoted or not reserved.
func (p *parser) readIdentifier() string {
	if !p.isIdentifier() {
		p.failAtToken("a name")
	} else if p.reservedNameOffsets != nil && p.Kind == lexer.Word && p.isWordIn(mysqlReservedWords) {
		p.reservedNameOffsets[p.Start] = true
	}
	return lexer.DecodeName(p.readText())
}

// readName reads any word, quoted name or string.
func (p *parser) readName() string {
	if p.Kind == lexer.String {
		return p.readString()
	} else if p.Kind != lexer.Word {
		return p.readIdentifier()
	}
	return p.readText()
}

func (p *parser) readString() string {
	if p.Kind != lexer.String && p.Kind != lexer.Hexadecimal {
		p.failAtToken("a string")
	}
	defer p.skipToken()
	return p.decodeLiteral().Text()
}

// readList reads one or more items that commas separate.
func readList[Item any](p *parser, readItem func() Item) []Item {
	items := []Item{readItem()}
	for p.accept(",") {
		items = append(items, readItem())
	}
	return items
}

// readParenthesizedList is readList in parentheses.
func readParenthesizedList[Item any](p *parser, readItem func() Item) []Item {
	p.expect("(")
	defer p.expect(")")
	return readList(p, readItem)
}

func (p *parser) readTableName() ast.TableName {
	name := ast.TableName{Name: p.readIdentifier()}
	if p.Is(".") && !p.peekSecond().Is("*") {
		p.skipToken()
		name = ast.TableName{Database: name.Name, Name: p.readName()}
	}
	return name
}

func (p *parser) readInteger(minimum, maximum uint64) uint64 {
	number, err := strconv.ParseUint(p.GetToken(), 10, 64)
	if err != nil || number < minimum || number > maximum {
		p.failAtToken("an integer from " + strconv.FormatUint(minimum, 10) + " to " + strconv.FormatUint(maximum, 10))
	}
	p.skipToken()
	return number
}
