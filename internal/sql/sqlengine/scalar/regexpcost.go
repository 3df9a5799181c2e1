package scalar

import (
	"regexp"
	regexpsyntax "regexp/syntax"
	"strings"
)

// Upper estimates of the memory of a regular expression.
const (
	bytesPerPatternByte  = 256
	bytesPerUnicodeClass = 16 << 10
	bytesPerInstruction  = 256
	maxIdleRegexpBytes   = 1 << 20
	// maxUncheckedMatchSteps is about a millisecond of matching.
	maxUncheckedMatchSteps = 1 << 17
)

// regexpProgram is a compiled pattern. The zero value has none.
type regexpProgram struct {
	compiled         *regexp.Regexp
	instructionCount int
	// continuation is compiled by the first search that starts after the beginning of a text.
	continuation *regexp.Regexp
}

// compileProgram reserves the memory of each step before that step.
func compileProgram(translated string, reservation *Reservation) (program regexpProgram, err error) {
	if err := reservation.addBytes(bytesPerUnicodeClass * strings.Count(strings.ToLower(translated), `\p`)); err != nil {
		return program, err
	}
	parsed, err := regexpsyntax.Parse(translated, regexpsyntax.Perl)
	if err != nil {
		return program, err
	}
	program.instructionCount = countInstructions(parsed)
	if err := reservation.addBytes(bytesPerInstruction * program.instructionCount); err != nil {
		return program, err
	}
	program.compiled, err = regexp.Compile(translated)
	return program, err
}

func countInstructions(node *regexpsyntax.Regexp) int {
	count := 1
	if node.Op == regexpsyntax.OpLiteral {
		count = len(node.Rune)
	}
	for _, operand := range node.Sub {
		count += countInstructions(operand)
	}
	return count * max(1, node.Min, node.Max)
}

func (p regexpProgram) matchText(e *Environment, text string) (bool, error) {
	if p.instructionCount*len(text) <= maxUncheckedMatchSteps {
		return p.compiled.MatchString(text), nil
	}
	isMatch := p.compiled.MatchReader(interruptibleReader{strings.NewReader(text), e})
	return isMatch, e.CheckContext()
}

// interruptibleReader ends its text early once the statement is interrupted.
type interruptibleReader struct {
	text        *strings.Reader
	environment *Environment
}

func (r interruptibleReader) ReadRune() (character rune, size int, err error) {
	if err := r.environment.CheckContext(); err != nil {
		return 0, 0, err
	}
	return r.text.ReadRune()
}
