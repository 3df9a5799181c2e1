package chaos

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func emptyDisk(selectNodes selector) func(*injector, context.Context) error {
	return func(i *injector, ctx context.Context) error {
		node := selectNodes(i, ctx)[0]
		i.describef("%s restarts with an empty disk", node.Name)
		return restartWithDisk(node, "")
	}
}

// restartWithDisk kills node and starts it on replacement, which is moved into
// place. An empty replacement is an empty disk.
func restartWithDisk(node *cluster.Node, replacement string) error {
	node.Kill()
	if err := os.RemoveAll(node.DataDirectory); err != nil {
		return err
	}
	if replacement != "" {
		if err := os.Rename(replacement, node.DataDirectory); err != nil {
			return err
		}
	}
	return node.Start()
}

// copyDisk stops node, by SIGKILL or gracefully, copies its disk and starts it again.
func (i *injector) copyDisk(ctx context.Context, node *cluster.Node) (copyPath string, err error) {
	i.describef("copy the disk of %s after %s", node.Name, i.stopNode(node))
	copyPath = node.DataDirectory + ".copy"
	if err := errors.Join(os.CopyFS(copyPath, os.DirFS(node.DataDirectory)), node.Start()); err != nil {
		return "", err
	}
	return copyPath, i.waitForRecovery(ctx)
}

func rollBackDisk(selectNodes selector) func(*injector, context.Context) error {
	return func(i *injector, ctx context.Context) error {
		node := selectNodes(i, ctx)[0]
		copyPath, err := i.copyDisk(ctx, node)
		if err != nil {
			return err
		}
		i.holdFault(ctx)
		i.describef("restore it")
		return restartWithDisk(node, copyPath)
	}
}

// cloneDisk starts a store on a copy of another running store's disk, and then on
// its own disk again.
func (i *injector) cloneDisk(ctx context.Context) error {
	order := i.random.Perm(len(i.cluster.Stores))
	source, target := i.cluster.Stores[order[0]], i.cluster.Stores[order[1]]
	copyPath, err := i.copyDisk(ctx, source)
	if err != nil {
		return err
	}
	i.describef("start %s on the copy", target.Name)
	target.Kill()
	ownPath := target.DataDirectory + ".own"
	if err := os.Rename(target.DataDirectory, ownPath); err != nil {
		return err
	}
	i.expendable.Store(target)
	defer i.expendable.Store(nil)
	if err := restartWithDisk(target, copyPath); err != nil {
		return err
	}
	i.holdFault(ctx)
	return restartWithDisk(target, ownPath)
}

// corruptDisk damages files and lets the node run. The node may repair itself or
// exit with an error. It then gets an empty disk, since damage that it has not
// read yet would add to the next fault.
func corruptDisk(selectNodes selector) func(*injector, context.Context) error {
	return func(i *injector, ctx context.Context) error {
		node := selectNodes(i, ctx)[0]
		node.Kill()
		for range 1 + i.random.IntN(4) {
			if err := i.corruptFile(node); err != nil {
				return err
			}
		}
		i.expendable.Store(node)
		defer i.expendable.Store(nil)
		if err := node.Start(); err != nil {
			return err
		}
		i.holdFault(ctx)
		return restartWithDisk(node, "")
	}
}

// corruptFile flips bits in one file that holds data, or truncates it.
func (i *injector) corruptFile(node *cluster.Node) error {
	const minDataBytes, flipCount = 256, 8
	var paths []string
	err := filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	slices.Sort(paths)
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0)) // The number of draws depends on the files.
	for _, index := range random.Perm(len(paths)) {
		data, err := os.ReadFile(paths[index])
		if err != nil {
			return err
		}
		dataLength := len(bytes.TrimRight(data, "\x00"))
		if dataLength < minDataBytes {
			continue
		}
		name, _ := filepath.Rel(i.cluster.Directory, paths[index]) // Both paths are absolute.
		if random.IntN(3) == 0 {
			data = data[:random.IntN(dataLength)]
			i.describef("truncate %s to %d of %d bytes", name, len(data), dataLength)
		} else {
			for range flipCount {
				data[random.IntN(dataLength)] ^= 1 << random.IntN(8)
			}
			i.describef("flip %d bits in %s", flipCount, name)
		}
		return os.WriteFile(paths[index], data, 0o600)
	}
	return errors.New("found no file with data in " + node.DataDirectory)
}
