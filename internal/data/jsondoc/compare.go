package jsondoc

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
)

// decimal is sign * 0.digits * 10^exponent. Equal numbers have equal decimals.
type decimal struct {
	sign, exponent int
	digits         string
}

func parseDecimal(spelling string) decimal {
	result := decimal{sign: 1}
	if strings.HasPrefix(spelling, "-") {
		result.sign, spelling = -1, spelling[1:]
	}
	if index := strings.IndexAny(spelling, "eE"); index >= 0 {
		// On overflow ParseInt returns the nearest int32, which is beyond every valid number.
		exponent, _ := strconv.ParseInt(spelling[index+1:], 10, 32)
		result.exponent, spelling = int(exponent), spelling[:index]
	}
	integer, fraction, _ := strings.Cut(spelling, ".")
	digits := strings.TrimLeft(integer+fraction, "0")
	if digits == "" {
		return decimal{}
	}
	result.exponent += len(digits) - len(fraction)
	result.digits = strings.TrimRight(digits, "0")
	return result
}

// Compare orders two documents as the comparison operators do.
func Compare(left, right Node) int {
	switch {
	case left.Kind != right.Kind:
		return cmp.Compare(left.Kind, right.Kind)
	case left.Kind == Number || left.Kind == Time:
		left := parseDecimal(strings.ReplaceAll(left.Text, ":", ""))
		right := parseDecimal(strings.ReplaceAll(right.Text, ":", ""))
		magnitudeOrder := cmp.Or(cmp.Compare(left.exponent, right.exponent), strings.Compare(left.digits, right.digits))
		return cmp.Or(cmp.Compare(left.sign, right.sign), left.sign*magnitudeOrder)
	case left.IsScalar():
		return strings.Compare(left.Text, right.Text)
	case left.Kind == Array:
		return slices.CompareFunc(left.Children, right.Children, Compare)
	case len(left.Children) != len(right.Children):
		return cmp.Compare(len(left.Children), len(right.Children))
	}
	return slices.CompareFunc(left.Children, right.Children, func(left, right Node) int {
		return cmp.Or(compareNames(left.Name, right.Name), Compare(left, right))
	})
}

// AppendHashKey appends an encoding that is equal exactly for equal documents, and no prefix of another.
func (n *Node) AppendHashKey(key []byte) []byte {
	text := n.Text
	if key = append(key, byte(n.Kind)); n.Kind == Number {
		number := parseDecimal(text)
		key, text = binary.AppendVarint(append(key, byte(number.sign)), int64(number.exponent)), number.digits
	}
	key = binary.AppendUvarint(AppendQuoted(key, text), uint64(len(n.Children)))
	for index := range n.Children {
		if n.Kind == Object {
			key = AppendQuoted(key, n.Children[index].Name)
		}
		key = n.Children[index].AppendHashKey(key)
	}
	return key
}

// Contains returns JSON_CONTAINS(n, candidate). Its time can be quadratic, so it
// calls isInterrupted at each step and gives up once that is true.
func (n *Node) Contains(candidate *Node, isInterrupted func() bool) bool {
	switch {
	case isInterrupted():
		return false
	case n.IsScalar():
		return Compare(*n, *candidate) == 0
	case n.Kind == Object:
		return candidate.Kind == Object && !slices.ContainsFunc(candidate.Children, func(member Node) bool {
			index, found := n.findMember(member.Name)
			return !found || !n.Children[index].Contains(&member, isInterrupted)
		})
	}
	return !slices.ContainsFunc(candidate.listElements(), func(required Node) bool {
		return isInterrupted() || !slices.ContainsFunc(n.Children, func(element Node) bool {
			return element.Contains(&required, isInterrupted)
		})
	})
}

// Overlaps returns JSON_OVERLAPS(n, other): whether two objects share a member, or two other documents an element.
func (n *Node) Overlaps(other *Node) bool {
	if n.Kind == Object && other.Kind == Object {
		return slices.ContainsFunc(other.Children, func(member Node) bool {
			index, found := n.findMember(member.Name)
			return found && Compare(n.Children[index], member) == 0
		})
	}
	isElement := map[string]bool{}
	for _, element := range n.listElements() {
		isElement[string(element.AppendHashKey(nil))] = true
	}
	return slices.ContainsFunc(other.listElements(), func(element Node) bool { return isElement[string(element.AppendHashKey(nil))] })
}
