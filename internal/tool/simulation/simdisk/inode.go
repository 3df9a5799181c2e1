package simdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
)

const sectorBytes = 512

// inode is a file or a directory, in the page cache and on the device.
type inode struct {
	allocatedBytes int // See file.Preallocate.
	// Files.
	data, durableData    []byte
	dirtyStart, dirtyEnd int // Bounds the bytes written since the last sync.

	// Directories. Both maps are nil for a file.
	children, durableChildren map[string]*inode
	// pendingEdits are the atomic changes since the last sync. A nil inode removes its name.
	pendingEdits []map[string]*inode
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, durableChildren: map[string]*inode{}}
}

func (n *inode) isDirectory() bool { return n.children != nil }

func applyEdit(children, edit map[string]*inode) {
	maps.Copy(children, edit)
	maps.DeleteFunc(children, func(_ string, child *inode) bool { return child == nil })
}

func (n *inode) editChildren(edit map[string]*inode) {
	applyEdit(n.children, edit)
	n.pendingEdits = append(n.pendingEdits, edit)
}

func extendTo(data []byte, size int) []byte {
	return append(data, make([]byte, max(0, size-len(data)))...)
}

func (n *inode) write(data []byte, offset int) {
	end := offset + len(data)
	n.data = extendTo(n.data, end)
	copy(n.data[offset:], data)
	if n.dirtyEnd == 0 {
		n.dirtyStart = offset
	}
	n.dirtyStart, n.dirtyEnd = min(n.dirtyStart, offset), max(n.dirtyEnd, end)
}

func (n *inode) sync() {
	for _, edit := range n.pendingEdits {
		applyEdit(n.durableChildren, edit)
	}
	n.durableData = extendTo(n.durableData, len(n.data))
	copy(n.durableData[n.dirtyStart:n.dirtyEnd], n.data[n.dirtyStart:])
	n.pendingEdits, n.dirtyStart, n.dirtyEnd = nil, 0, 0
}

// cloneDurable returns what a power loss leaves of a tree. With survivalRate 0
// that is the synced state. Otherwise a directory also keeps a prefix of its
// edits, and a file keeps a prefix of what was appended and each overwritten
// sector with that probability. clones preserves hard links.
func (n *inode) cloneDurable(survivalRate float64, clones map[*inode]*inode) *inode {
	if clone := clones[n]; clone != nil {
		return clone
	}
	drawPrefix := func(length int) int {
		if rand.Float64() >= survivalRate {
			return 0
		}
		return rand.IntN(length + 1)
	}
	clone := new(inode)
	clones[n] = clone
	if n.isDirectory() {
		clone.children = maps.Clone(n.durableChildren)
		for _, edit := range n.pendingEdits[:drawPrefix(len(n.pendingEdits))] {
			applyEdit(clone.children, edit)
		}
		for name, child := range clone.children {
			clone.children[name] = child.cloneDurable(survivalRate, clones)
		}
		clone.durableChildren = maps.Clone(clone.children)
		return clone
	}
	clone.data = slices.Clone(n.durableData)
	for offset := n.dirtyStart &^ (sectorBytes - 1); offset < min(n.dirtyEnd, len(clone.data)); offset += sectorBytes {
		if rand.Float64() < survivalRate {
			copy(clone.data[offset:min(offset+sectorBytes, len(clone.data))], n.data[offset:])
		}
	}
	appended := n.data[len(clone.data):]
	clone.data = append(clone.data, appended[:drawPrefix(len(appended))]...)
	clone.durableData = slices.Clone(clone.data)
	return clone
}

// visitFiles calls visit for each file in a tree, in order of path.
func (n *inode) visitFiles(path string, visit func(path string, file *inode)) {
	if !n.isDirectory() {
		visit(path, n)
	}
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		n.children[name].visitFiles(path+"/"+name, visit)
	}
}
