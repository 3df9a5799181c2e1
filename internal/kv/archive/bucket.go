// Package archive keeps a cluster's changes and full backups outside the cluster, in a directory or an S3 bucket:
//
//	changes/<cluster id>/probe
//	changes/<cluster id>/<epoch>/ended
//	changes/<cluster id>/<epoch>/segments/<sequence divided by segmentsPerDirectory>/<sequence>
//	changes/<cluster id>/<epoch>/catalogs/<version>
//	changes/<cluster id>/<epoch>/checkpoints/<hour>/<timestamp>
//	changes/<cluster id>/<epoch>/backups/<number>/{plan, completion, spans/<index>/{index, <random>.rows}}
//	changes/<cluster id>/<epoch>/restores/<target>/<share>
//
// Objects are immutable, and each is created only if it is absent. So two collectors
// cannot publish different segments under one name. See journal/change-feed.md.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"
)

// Bucket stores objects under names with slashes. It is safe for concurrent use.
type Bucket interface {
	// Create stores an object atomically and durably. It returns fs.ErrExist if the name is taken.
	// After a success, the caller may reuse the memory of content.
	Create(ctx context.Context, name string, content *io.SectionReader) error
	// Open returns a durable object from offset on, or fs.ErrNotExist.
	Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error)
	// List returns the objects and the directories in directory, in any order. It ends with an error if it omits some.
	List(ctx context.Context, directory string) iter.Seq2[Entry, error]
	// Delete deletes an object or an empty directory. It also succeeds if that is absent.
	Delete(ctx context.Context, name string) error
}

// Entry is an object or a directory.
type Entry struct {
	Name         string    // Without its directory.
	CreationTime time.Time // Zero if it is unknown.
}

// CheckLocation returns an error unless location is an absolute path or an s3:// URL. It does no I/O.
func CheckLocation(location string) error {
	if !utf8.ValidString(location) {
		return errors.New("invalid archive location: expected UTF-8")
	} else if strings.HasPrefix(location, s3Scheme) {
		_, err := parseS3Location(location)
		return err
	} else if !filepath.IsAbs(location) {
		// The text is omitted, because a URL can hold credentials.
		return fmt.Errorf("invalid archive location: expected an absolute directory or %s", s3Syntax)
	}
	return nil
}

// OpenBucket returns the Bucket at location. It does no I/O.
func OpenBucket(location string) (Bucket, error) {
	if err := CheckLocation(location); err != nil {
		return nil, err
	} else if strings.HasPrefix(location, s3Scheme) {
		return openS3Bucket(location)
	}
	return directoryBucket{location}, nil
}
