package simdisk

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var _ vfs.FS = (*Disk)(nil)

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' })
}

func (d *Disk) findLocked(name string) (*inode, error) {
	current := d.root
	for _, element := range splitPath(name) {
		if current = current.children[element]; current == nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
		}
	}
	return current, nil
}

// setEntryLocked points a name at target, or removes the name if target is nil.
func (d *Disk) setEntryLocked(name string, target *inode) error {
	parent, err := d.findLocked(path.Dir(path.Clean(name)))
	if err == nil {
		parent.editChildren(map[string]*inode{path.Base(name): target})
	}
	return err
}

func (d *Disk) openFile(name string, shouldCreate, shouldReplace bool) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	node, err := d.findLocked(name)
	if shouldReplace || shouldCreate && err != nil {
		node = new(inode)
		err = d.setEntryLocked(name, node)
	}
	if err != nil {
		return nil, err
	}
	return &file{disk: d, inode: node, name: name}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openFile(name, true, true)
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(name, false, false)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(name, true, false)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// Lock implements vfs.FS. It excludes nobody, because a killed process cannot unlock.
func (d *Disk) Lock(name string) (io.Closer, error) { return d.openFile(name, true, false) }

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.Open(newName)
}

// Link implements vfs.FS.
func (d *Disk) Link(oldName, newName string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, err := d.findLocked(newName); err == nil {
		return &fs.PathError{Op: "link", Path: newName, Err: syscall.EEXIST}
	}
	node, err := d.findLocked(oldName)
	if err != nil {
		return err
	}
	return d.setEntryLocked(newName, node)
}

// Rename implements vfs.FS. It is atomic across a power loss only within one directory.
func (d *Disk) Rename(oldName, newName string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	node, err := d.findLocked(oldName)
	if err != nil {
		return err
	}
	if path.Dir(oldName) == path.Dir(newName) {
		parent, _ := d.findLocked(path.Dir(oldName))
		parent.editChildren(map[string]*inode{path.Base(oldName): nil, path.Base(newName): node})
		return nil
	}
	if err := d.setEntryLocked(newName, node); err != nil {
		return err
	}
	return d.setEntryLocked(oldName, nil)
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	node, err := d.findLocked(name)
	if err != nil {
		return err
	}
	if len(node.children) > 0 {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	return d.setEntryLocked(name, nil)
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if node, _ := d.findLocked(name); node == nil {
		return nil
	}
	return d.setEntryLocked(name, nil)
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	current := d.root
	for _, element := range splitPath(name) {
		if current.children[element] == nil {
			current.editChildren(map[string]*inode{element: newDirectory()})
		}
		if current = current.children[element]; !current.isDirectory() {
			return &fs.PathError{Op: "mkdir", Path: name, Err: syscall.ENOTDIR}
		}
	}
	return nil
}

// List implements vfs.FS. The order is random.
func (d *Disk) List(name string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	node, err := d.findLocked(name)
	if err != nil {
		return nil, err
	}
	return slices.Collect(maps.Keys(node.children)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage implements vfs.FS. The disk is either empty or full.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	var usedBytes uint64
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.faults.IsFull {
		usedBytes = capacityBytes
	}
	return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: usedBytes, AvailBytes: capacityBytes - usedBytes}, nil
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
