package jsondoc

import (
	"encoding/json"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// maxNodeCount bounds the memory of a parsed document. No document that fits in a row reaches it.
const maxNodeCount = 1 << 20

// replacementPattern matches each spelling of U+FFFD, which is also what a lone surrogate decodes to.
var replacementPattern = regexp.MustCompile(`\x{FFFD}|\\u(?i:fffd)`)

// parser builds the tree of a text that json.Valid accepted.
type parser struct {
	rest            string
	normalizeNumber func(spelling string) (string, bool)
	nodeCount       int
	err             error
}

// Decode parses the result of Node.Encode.
func Decode(encoded string) (Node, error) { return Parse(encoded, nil) }

// Parse parses a document. normalizeNumber returns the spelling to keep for a number,
// or false to reject it. It is nil only for an encoded document, in which tabs mark types.
func Parse(text string, normalizeNumber func(spelling string) (string, bool)) (Node, error) {
	if !utf8.ValidString(text) || !json.Valid([]byte(text)) {
		return Node{}, newSyntaxError(text)
	}
	p := parser{rest: text, normalizeNumber: normalizeNumber}
	root := p.parseNode(0)
	return root, p.err
}

func newSyntaxError(text string) error {
	return sqlerror.New(sqlerror.InvalidJSONArgument, "Invalid JSON text: %.60q", text)
}

// peek skips whitespace and separators.
func (p *parser) peek() byte {
	for p.rest[0] <= ' ' || p.rest[0] == ',' || p.rest[0] == ':' {
		p.rest = p.rest[1:]
	}
	return p.rest[0]
}

func (p *parser) parseNode(depth int) Node {
	if p.nodeCount++; p.nodeCount > maxNodeCount {
		p.err = sqlerror.New(sqlerror.CapacityExceeded, "The JSON document has more than %d values", maxNodeCount)
	}
	first := p.peek()
	switch first {
	case '"':
		return p.finishScalar(String, p.parseString())
	case '[':
		return Node{Kind: Array, Children: p.parseChildren(']', depth+1)}
	case '{':
		return NewObject(p.parseChildren('}', depth+1))
	}
	spelling := p.rest
	if length := strings.IndexAny(p.rest, " \t\r\n,]}"); length >= 0 {
		spelling, p.rest = p.rest[:length], p.rest[length:]
	}
	switch {
	case first == 'n':
		return Node{}
	case first == 't' || first == 'f':
		return Node{Kind: Boolean, Text: spelling}
	case p.normalizeNumber == nil:
		return p.finishScalar(Number, spelling)
	}
	normalized, ok := p.normalizeNumber(spelling)
	if !ok {
		p.err = newSyntaxError(spelling)
	}
	return Node{Kind: Number, Text: normalized}
}

func (p *parser) finishScalar(kind Kind, text string) Node {
	if p.normalizeNumber != nil {
		return Node{Kind: kind, Text: text}
	}
	return applyTypeMark(Node{Kind: kind, Text: text}, p.rest)
}

func (p *parser) parseChildren(closingBracket byte, depth int) (children []Node) {
	if depth > MaxDepth {
		p.err = ErrTooDeep
	}
	for p.rest = p.rest[1:]; p.err == nil; {
		var name string
		if p.peek() == closingBracket {
			p.rest = p.rest[1:]
			break
		} else if closingBracket == '}' {
			name = p.parseString()
		}
		children = append(children, p.parseNode(depth))
		children[len(children)-1].Name = name
	}
	return children
}

func (p *parser) parseString() string {
	end, hasEscape := 1, false
	for ; p.rest[end] != '"'; end++ {
		if p.rest[end] == '\\' {
			end, hasEscape = end+1, true
		}
	}
	quoted := p.rest[:end+1]
	if p.rest = p.rest[end+1:]; !hasEscape {
		return quoted[1:end]
	}
	var content string
	err := json.Unmarshal([]byte(quoted), &content)
	if count := strings.Count(content, string(utf8.RuneError)); err != nil ||
		count > 0 && count > len(replacementPattern.FindAllStringIndex(quoted, count)) {
		p.err = newSyntaxError(quoted)
	}
	return content
}

// NormalizeNumbers respells the numbers of n that have no type mark. A number that
// normalizeNumber rejects stays as it is.
func (n *Node) NormalizeNumbers(normalizeNumber func(spelling string) (string, bool)) {
	if n.Kind == Number && n.SQLType == TypeInferred {
		if normalized, ok := normalizeNumber(n.Text); ok {
			n.Text = normalized
		}
	}
	for index := range n.Children {
		n.Children[index].NormalizeNumbers(normalizeNumber)
	}
}

// CountSeparators bounds the nodes below the root that Parse builds from text, which need not be valid.
func CountSeparators(text string) (count int) {
	isInString := false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			index++
		case !isInString && (character == ',' || character == '[' || character == '{'):
			count++
		}
	}
	return min(count, maxNodeCount)
}
