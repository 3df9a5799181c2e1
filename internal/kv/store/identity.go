package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Names in a data directory.
const (
	identityFileName      = "identity.json"
	corruptionFileName    = "CORRUPT"
	creationFileName      = "cluster-created"
	ballastFileName       = "ballast"
	startBallastFileName  = "ballast-start"
	soleVoterFileName     = "sole-voter"
	bootHistoryFileName   = "boot-history"
	retentionFileName     = "history-retained"
	salvagedDirectoryName = "salvaged"
	tablesDirectoryName   = "tables"
	logDirectoryName      = "log"
	spoolDirectoryName    = "snapshots"
	quarantineNamePrefix  = "corrupt-"
	// The cluster version is an empty file. In the identity file it would make older releases
	// report a syntax error instead of the format version.
	versionNamePattern = "cluster-version-%d"
)

// Registrar assigns an id to a new store.
type Registrar interface {
	RegisterStore(context.Context, *protocol.RegisterStoreRequest) (*protocol.RegisterStoreResponse, error)
}

// ReadIdentity returns the identity in directory, or nil if it holds no store. It changes nothing.
func ReadIdentity(fileSystem vfs.FS, directory string) (*protocol.StoreIdentity, error) {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if !slices.Contains(names, identityFileName) {
		if slices.Contains(names, tablesDirectoryName) {
			return nil, fmt.Errorf("data directory %s has tables but no %s: restore that file or empty the directory", directory, identityFileName)
		}
		return nil, nil
	}
	path := fileSystem.PathJoin(directory, identityFileName)
	data, err := readFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	identity := &protocol.StoreIdentity{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, identity); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if identity.FormatVersion > uint32(clusterversion.Latest) {
		return nil, fmt.Errorf("%s has format version %d, and this release reads versions up to %d",
			path, identity.FormatVersion, clusterversion.Latest)
	}
	if expected := computeIdentityChecksum(identity); identity.Checksum != expected {
		return nil, fmt.Errorf("%s has checksum %d, expected %d: restore that file or empty the directory", path, identity.Checksum, expected)
	}
	identity.Checksum = 0
	for version := range uint32(clusterversion.Latest) + 1 {
		if slices.Contains(names, fmt.Sprintf(versionNamePattern, version)) {
			identity.ClusterVersion = version
		}
	}
	return identity, nil
}

// LoadIdentity is ReadIdentity that also raises the format version of directory.
func LoadIdentity(fileSystem vfs.FS, directory string) (*protocol.StoreIdentity, error) {
	identity, err := ReadIdentity(fileSystem, directory)
	if identity == nil {
		return nil, err
	}
	if identity.FormatVersion < uint32(clusterversion.V3) {
		// Older releases kept no start ballast.
		if err := checkSpaceForStart(fileSystem, directory); err != nil {
			return nil, fmt.Errorf("data directory %s keeps format version %d, because the first start of this release could not write %d MiB there: %w",
				directory, identity.FormatVersion, startBallastBytes>>20, err)
		}
		// Older releases wrote neither file, so their absence shows nothing. The first
		// start that can read the tables removes soleVoterFileName if it does not apply.
		for _, name := range []string{soleVoterFileName, creationFileName} {
			if err := writeFile(fileSystem, directory, name, nil); err != nil {
				return nil, err
			}
		}
	}
	if identity.FormatVersion < uint32(clusterversion.Latest) {
		// The disk may be full.
		if err := fileSystem.Remove(fileSystem.PathJoin(directory, startBallastFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		// From here on older binaries refuse the directory, before anything in it changes.
		return identity, SaveIdentity(fileSystem, directory, identity)
	}
	return identity, nil
}

func computeIdentityChecksum(identity *protocol.StoreIdentity) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendln(nil, identity.ClusterId, identity.StoreId, identity.Address))
}

// SaveIdentity creates directory and durably writes identity to it.
func SaveIdentity(fileSystem vfs.FS, directory string, identity *protocol.StoreIdentity) error {
	identity.FormatVersion = uint32(clusterversion.Latest)
	stored := identity.CloneVT()
	stored.Checksum, stored.ClusterVersion = computeIdentityChecksum(identity), 0
	data, err := protojson.Marshal(stored)
	if err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := osutil.SyncDirectory(fileSystem, fileSystem.PathDir(directory)); err != nil {
		return err
	}
	if err := writeFile(fileSystem, directory, identityFileName, data); err != nil || identity.ClusterVersion == 0 {
		return err
	}
	return writeFile(fileSystem, directory, fmt.Sprintf(versionNamePattern, identity.ClusterVersion), nil)
}

// Join returns the identity in directory, and registers a new store if there is none.
func Join(ctx context.Context, fileSystem vfs.FS, directory, address string, controller Registrar) (*protocol.StoreIdentity, error) {
	identity, err := LoadIdentity(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	if identity != nil {
		// Two copies of one disk must not both take part, and only one can have the address.
		if identity.Address != address {
			return nil, fmt.Errorf("data directory %s belongs to store %d at %s, not %s: advertise that address, or empty the directory to join as a new store",
				directory, identity.StoreId, identity.Address, address)
		}
		return identity, nil
	}
	response, err := controller.RegisterStore(ctx, &protocol.RegisterStoreRequest{Nonce: rand.Uint64(), Address: address})
	if err != nil {
		return nil, fmt.Errorf("register store %s: %w", address, err)
	}
	identity = &protocol.StoreIdentity{ClusterId: response.ClusterId, StoreId: response.StoreId, Address: address}
	identity.ClusterVersion = response.ClusterVersion
	return identity, SaveIdentity(fileSystem, directory, identity)
}

// RecordClusterCreation makes HasCreatedCluster true, even after the loss of the tables and the log.
func (s *Store) RecordClusterCreation() error {
	if s.HasCreatedCluster() {
		return nil
	}
	return writeFile(s.config.FS, s.config.Directory, creationFileName, nil)
}

// HasCreatedCluster reports whether RecordClusterCreation was called for this data directory, or an older release has used it.
func (s *Store) HasCreatedCluster() bool { return s.hasFile(creationFileName) }

// HasDamagedFiles reports whether directory is marked as corrupt or holds files that were set aside as damaged.
func HasDamagedFiles(fileSystem vfs.FS, directory string) bool {
	names, err := fileSystem.List(directory)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.Contains(names, corruptionFileName) || slices.ContainsFunc(names, isQuarantineName)
}

func isQuarantineName(name string) bool { return strings.HasPrefix(name, quarantineNamePrefix) }

func (l *lifecycle) getPath(name string) string {
	return l.config.FS.PathJoin(l.config.Directory, name)
}

// hasFile reports whether the data directory may contain name.
func (l *lifecycle) hasFile(name string) bool {
	_, err := l.config.FS.Stat(l.getPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// hasQuarantinedFiles reports whether the operator has yet to delete damaged files that the store set aside.
func (l *lifecycle) hasQuarantinedFiles() bool {
	names, err := l.config.FS.List(l.config.Directory)
	return err != nil || slices.ContainsFunc(names, isQuarantineName)
}

// quarantine moves the named files of directory, in order, to a new subdirectory.
func quarantine(fileSystem vfs.FS, directory string, names ...string) error {
	present, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	number := 1
	for slices.Contains(present, quarantineNamePrefix+strconv.Itoa(number)) {
		number++
	}
	target := fileSystem.PathJoin(directory, quarantineNamePrefix+strconv.Itoa(number))
	if err := fileSystem.MkdirAll(target, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if slices.Contains(present, name) {
			if err := fileSystem.Rename(fileSystem.PathJoin(directory, name), fileSystem.PathJoin(target, name)); err != nil {
				return err
			}
		}
	}
	return errors.Join(osutil.SyncDirectory(fileSystem, target), osutil.SyncDirectory(fileSystem, directory))
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// writeFile replaces a file atomically and durably.
func writeFile(fileSystem vfs.FS, directory, name string, data []byte) error {
	path := fileSystem.PathJoin(directory, name)
	file, err := fileSystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+".tmp", path); err != nil {
		return err
	}
	return osutil.SyncDirectory(fileSystem, directory)
}
