package jsondoc

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

type stepKind uint8

// The kinds of steps. Those from anyMemberStep on can select several nodes.
const (
	memberStep     stepKind = iota // .name
	elementStep                    // [index]
	anyMemberStep                  // .*
	anyElementStep                 // [*]
	rangeStep                      // [first to last]
	descendantStep                 // **
)

type step struct {
	kind stepKind
	name string
	// first and last are array indexes. -1 is the last element, -2 the one before it.
	first, last int
}

// Path selects nodes of a document.
type Path []step

const (
	identifierSyntax = `[\pL\p{Nl}$_][\pL\p{Nl}\p{Mn}\p{Mc}\p{Nd}\p{Pc}$]*`
	indexSyntax      = `(\d+|last(?:\s*-\s*\d+)?)`
)

var (
	identifierPattern = regexp.MustCompile(`^` + identifierSyntax + `$`)
	// The groups of stepPattern are the name, the first index and the last index.
	stepPattern = regexp.MustCompile(`^(?:\*\*|\.\s*(?:\*|("(?:[^"\\]|\\.)*"|` + identifierSyntax + `))|` +
		`\[\s*(?:\*|` + indexSyntax + `(?:\s+to\s+` + indexSyntax + `)?)\s*\])\s*`)
)

// ParsePath parses a path such as $.items[0].price.
func ParsePath(text string) (path Path, err error) {
	rest, ok := strings.CutPrefix(strings.TrimSpace(text), "$")
	needsStep := false
	for rest = strings.TrimSpace(rest); ok && rest != ""; {
		match := stepPattern.FindStringSubmatch(rest)
		if match == nil {
			break
		}
		var current step
		current, ok = parseStep(match)
		ok, needsStep = ok && (!needsStep || current.kind != descendantStep), current.kind == descendantStep
		path, rest = append(path, current), rest[len(match[0]):]
	}
	if !ok || needsStep || rest != "" {
		return nil, sqlerror.New(sqlerror.InvalidJSONPath, "Invalid JSON path expression %.60q", text)
	}
	return path, nil
}

func parseStep(match []string) (result step, ok bool) {
	switch name := match[1]; {
	case strings.HasPrefix(name, `"`):
		quoted, err := Parse(name, nil)
		return step{kind: memberStep, name: quoted.Text}, err == nil
	case name != "":
		return step{kind: memberStep, name: name}, true
	case match[0][0] == '*':
		return step{kind: descendantStep}, true
	case match[0][0] == '.':
		return step{kind: anyMemberStep}, true
	case match[2] == "":
		return step{kind: anyElementStep}, true
	}
	first, isFirstValid := parseIndex(match[2])
	if match[3] == "" {
		return step{kind: elementStep, first: first, last: first}, isFirstValid
	}
	last, isLastValid := parseIndex(match[3])
	isOrdered := (first < 0) != (last < 0) || first <= last
	return step{kind: rangeStep, first: first, last: last}, isFirstValid && isLastValid && isOrdered
}

func parseIndex(text string) (index int, ok bool) {
	digits, countsFromEnd := strings.CutPrefix(text, "last")
	number, err := strconv.ParseUint("0"+strings.TrimLeft(digits, "- \t\n\f\r"), 10, 32)
	if countsFromEnd {
		return -1 - int(number), err == nil
	}
	return int(number), err == nil
}

// HasWildcard reports whether p can select more than one node.
func (p Path) HasWildcard() bool {
	return slices.ContainsFunc(p, func(current step) bool { return current.kind >= anyMemberStep })
}

// getRange returns the half-open range that the step selects of an array of length elements.
func (s step) getRange(length int) (start, end int) {
	if start = s.first; start < 0 {
		start += length
	}
	if end = s.last + 1; s.last < 0 {
		end += length
	}
	start = min(max(start, 0), length)
	return start, min(max(end, start), length)
}

// Find returns the nodes that path selects. Like MySQL, it takes a node that is
// not an array for an array of itself.
func (n *Node) Find(path Path) []*Node { return n.Select(path, true) }

// Select is Find, but takes a node for an array of itself only if wrapsNodes.
func (n *Node) Select(path Path, wrapsNodes bool) []*Node {
	return n.selectNodes(path, wrapsNodes, nil)
}

// Search is Find for a path with wildcards. It returns nothing once isInterrupted reports true.
func (n *Node) Search(path Path, isInterrupted func() bool) []*Node {
	return n.selectNodes(path, true, isInterrupted)
}

func (n *Node) selectNodes(path Path, wrapsNodes bool, isInterrupted func() bool) []*Node {
	nodes := []*Node{n}
	var selected selection
	for _, current := range path {
		if isInterrupted != nil && isInterrupted() {
			return nil
		}
		if selected.nodes = nil; selected.isAdded != nil || current.kind == descendantStep {
			selected.isAdded = map[*Node]bool{}
		}
		for _, node := range nodes {
			selected.applyStep(node, current, wrapsNodes)
		}
		nodes = selected.nodes
	}
	return nodes
}

// selection is the result of one step.
type selection struct {
	nodes []*Node
	// isAdded is nil until a descendantStep makes duplicates possible.
	isAdded map[*Node]bool
}

func (s *selection) addNode(node *Node) (isNew bool) {
	if s.isAdded[node] {
		return false
	}
	if s.nodes = append(s.nodes, node); s.isAdded != nil {
		s.isAdded[node] = true
	}
	return true
}

func (s *selection) applyStep(node *Node, current step, wrapsNodes bool) {
	var start, end int
	hasIndexes := current.kind == elementStep || current.kind == rangeStep
	switch {
	case current.kind == descendantStep && s.addNode(node):
		for index := range node.Children {
			s.applyStep(&node.Children[index], current, wrapsNodes)
		}
	case current.kind == anyMemberStep && node.Kind == Object, current.kind == anyElementStep && node.Kind == Array:
		end = len(node.Children)
	case current.kind == memberStep && node.Kind == Object:
		if index, found := node.findMember(current.name); found {
			start, end = index, index+1
		}
	case hasIndexes && node.Kind == Array:
		start, end = current.getRange(len(node.Children))
	case hasIndexes && wrapsNodes:
		if start, end := current.getRange(1); start < end {
			s.addNode(node)
		}
	}
	for index := start; index < end; index++ {
		s.addNode(&node.Children[index])
	}
}

// VisitStrings calls visit, once each, for the strings at or below the nodes that
// paths select. The location is a path, and valid only during the call.
func (n *Node) VisitStrings(paths []Path, isInterrupted func() bool, visit func(location []byte, content string)) {
	isSelected := map[*Node]bool{}
	for _, path := range paths {
		for _, node := range n.selectNodes(path, false, isInterrupted) {
			isSelected[node] = true
		}
	}
	var walk func(node *Node, location []byte, isInside bool)
	walk = func(node *Node, location []byte, isInside bool) {
		if isInside = isInside || isSelected[node]; isInside && node.Kind == String {
			visit(location, node.Text)
		}
		for index := range node.Children {
			switch child := &node.Children[index]; {
			case node.Kind == Array:
				walk(child, append(strconv.AppendInt(append(location, '['), int64(index), 10), ']'), isInside)
			case identifierPattern.MatchString(child.Name):
				walk(child, append(append(location, '.'), child.Name...), isInside)
			default:
				walk(child, AppendQuoted(append(location, '.'), child.Name), isInside)
			}
		}
	}
	walk(n, []byte("$"), false)
}
