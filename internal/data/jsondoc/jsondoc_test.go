package jsondoc

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

func FuzzDocument(f *testing.F) {
	for _, path := range []string{"$.a[3].b", "$**[0]", `$."k k"`, "$.a[last-1 to last]", "$[0].a[0][0]"} {
		f.Add(`{"a": [1.50, {"b": "\u00e9"}, null], "k k": true, "a2": -1e3}`, path)
	}
	f.Add("[1.50\t, 7\t\t\t, \"10:20:30.000000\"\t\t\t\t\t, \"\"\t\t\t\t\t]", "$[2]")
	f.Fuzz(func(t *testing.T, text, pathText string) {
		document, err := Parse(text, nil)
		if err != nil {
			return
		}
		if indented, err := Decode(document.FormatIndented()); err != nil || indented.String() != document.String() {
			t.Fatalf("%q changes to %s when indented: %v", text, &indented, err)
		}
		again, err := Decode(document.Encode())
		if err != nil || Compare(document, again) != 0 ||
			!bytes.Equal(document.AppendHashKey(nil), again.AppendHashKey(nil)) ||
			!document.Contains(&again, func() bool { return false }) {
			t.Fatalf("%q changes to %s when printed and parsed: %v", text, &again, err)
		}
		path, err := ParsePath(pathText)
		if isFound := len(document.Find(path)) > 0; err != nil || path.HasWildcard() {
			return
		} else if again.Replace(path, Node{}); !isFound && Compare(document, again) != 0 {
			t.Errorf("replacing the missing %s changes %q to %s", pathText, text, &again)
		}
		document.Set(path, Node{})
		_ = document.Remove(path)
		if _, err := Parse(document.String(), nil); err != nil && !errors.Is(err, ErrTooDeep) {
			t.Errorf("editing %s of %q gives %s: %v", pathText, text, &document, err)
		}
	})
}

func TestParseLimitsDepth(t *testing.T) {
	for depth, expected := range map[int]error{MaxDepth: nil, MaxDepth + 1: ErrTooDeep, 5000: ErrTooDeep} {
		if _, err := Parse(strings.Repeat("[", depth)+strings.Repeat("]", depth), nil); !errors.Is(err, expected) {
			t.Errorf("depth %d gives %v, expected %v", depth, err, expected)
		}
	}
}
