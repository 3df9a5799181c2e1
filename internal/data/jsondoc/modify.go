package jsondoc

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// The paths that these methods take have no wildcards. Where a path leads
// nowhere, the document stays as it is.

// listElements returns the elements of an array, or else n alone.
func (n *Node) listElements() []Node {
	if n.Kind == Array {
		return n.Children
	}
	return []Node{*n}
}

// assign changes the value of n, but not its name.
func (n *Node) assign(value Node) {
	value.Name = n.Name
	*n = value
}

// findParent returns the node that the last step of a non-empty path applies to, or nil.
func (n *Node) findParent(path Path) (parent *Node, last step) {
	if parents := n.Find(path[:len(path)-1]); len(parents) > 0 {
		parent = parents[0]
	}
	return parent, path[len(path)-1]
}

// Replace changes an existing value, as JSON_REPLACE does.
func (n *Node) Replace(path Path, value Node) {
	for _, node := range n.Find(path) {
		node.assign(value)
	}
}

// Insert adds a missing value, as JSON_INSERT does.
func (n *Node) Insert(path Path, value Node) {
	if len(n.Find(path)) > 0 {
		return
	}
	switch parent, last := n.findParent(path); {
	case parent == nil:
	case last.kind == elementStep:
		parent.insertElement(last, value)
	case parent.Kind == Object:
		index, _ := parent.findMember(last.name)
		value.Name = last.name
		parent.Children = slices.Insert(parent.Children, index, value)
	}
}

func (n *Node) insertElement(position step, value Node) {
	elements := n.listElements()
	index, _ := position.getRange(len(elements))
	n.assign(Node{Kind: Array, Children: slices.Insert(elements, index, value)})
}

// Set changes or adds a value, as JSON_SET does.
func (n *Node) Set(path Path, value Node) {
	if len(n.Find(path)) > 0 {
		n.Replace(path, value)
	} else {
		n.Insert(path, value)
	}
}

// AppendToArray is JSON_ARRAY_APPEND.
func (n *Node) AppendToArray(path Path, value Node) {
	for _, node := range n.Find(path) {
		node.assign(Node{Kind: Array, Children: append(node.listElements(), value)})
	}
}

// InsertIntoArray is JSON_ARRAY_INSERT.
func (n *Node) InsertIntoArray(path Path, value Node) error {
	if len(path) == 0 || path[len(path)-1].kind != elementStep {
		return sqlerror.New(sqlerror.JSONPathNotInArray, "A path expression is not a path to a cell in an array")
	}
	if parents := n.Select(path[:len(path)-1], false); len(parents) > 0 && parents[0].Kind == Array {
		parents[0].insertElement(path[len(path)-1], value)
	}
	return nil
}

// Remove is JSON_REMOVE.
func (n *Node) Remove(path Path) error {
	if len(path) == 0 {
		return sqlerror.New(sqlerror.EmptyJSONPath, "The path expression '$' is not allowed in this context")
	}
	var parent *Node
	var last step
	for index, current := range path {
		found := n.Find(path[index : index+1])
		if len(found) == 0 {
			return nil
		} else if found[0] != n { // Otherwise the step has taken n for an array of itself.
			parent, last, n = n, current, found[0]
		}
	}
	switch {
	case parent == nil:
	case parent.Kind == Array && last.kind == elementStep:
		start, end := last.getRange(len(parent.Children))
		parent.Children = slices.Delete(parent.Children, start, end)
	case parent.Kind == Object && last.kind == memberStep:
		if index, found := parent.findMember(last.name); found {
			parent.Children = slices.Delete(parent.Children, index, index+1)
		}
	}
	return nil
}

// Merge is JSON_MERGE_PRESERVE. n takes over the children of other.
func (n *Node) Merge(other Node) {
	if n.Kind != Object || other.Kind != Object {
		n.assign(Node{Kind: Array, Children: append(n.listElements(), other.listElements()...)})
		return
	}
	var added []Node
	for _, member := range other.Children {
		if index, found := n.findMember(member.Name); found {
			n.Children[index].Merge(member)
		} else {
			added = append(added, member)
		}
	}
	n.assign(NewObject(append(n.Children, added...)))
}

// ApplyPatch is JSON_MERGE_PATCH, which RFC 7396 defines. n takes over the children of patch.
func (n *Node) ApplyPatch(patch Node) {
	if patch.Kind != Object {
		n.assign(patch)
		return
	} else if n.Kind != Object {
		n.assign(Node{Kind: Object})
	}
	var members []Node
	for _, member := range n.Children {
		if _, isPatched := patch.findMember(member.Name); !isPatched {
			members = append(members, member)
		}
	}
	for _, change := range patch.Children {
		member := Node{Name: change.Name}
		if index, found := n.findMember(change.Name); found {
			member = n.Children[index]
		}
		if member.ApplyPatch(change); change.Kind != Null {
			members = append(members, member)
		}
	}
	n.assign(NewObject(members))
}
