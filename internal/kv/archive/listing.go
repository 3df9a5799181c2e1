package archive

import (
	"context"
	"path"
	"slices"
	"strconv"
	"strings"
)

// listEntries returns all entries of directory in the order of their names, or an error and none.
func listEntries(ctx context.Context, bucket Bucket, directory string) (entries []Entry, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for entry, err := range bucket.List(ctx, directory) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(left, right Entry) int { return strings.Compare(left.Name, right.Name) })
	return entries, nil
}

// listNumbers returns the entries of directory whose names are numbers in base, in ascending order.
func listNumbers(ctx context.Context, bucket Bucket, directory string, base int) (numbers []uint64, _ error) {
	entries, err := listEntries(ctx, bucket, directory)
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name, base, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err // S3 can list a directory on two pages.
}

func (f Feed) isListed(ctx context.Context, name string) (bool, error) {
	entries, err := listEntries(ctx, f.Bucket, path.Dir(name))
	return slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Name == path.Base(name) }), err
}

// findLastListedSequence returns zero if no segment is listed.
func (f Feed) findLastListedSequence(ctx context.Context) (uint64, error) {
	directories, err := listNumbers(ctx, f.Bucket, f.getDirectory("segments"), 10)
	for _, directory := range slices.Backward(directories) {
		if sequences, err := listNumbers(ctx, f.Bucket, f.getSegmentDirectory(directory), 10); err != nil {
			return 0, err
		} else if len(sequences) > 0 {
			return sequences[len(sequences)-1], nil
		}
	}
	return 0, err
}

// IsSegmentDeleted reports whether the archive lists a segment after sequence, but not that one.
// A failed request alone is no evidence, because a file system's client can cache it from before the segment's creation.
func (f Feed) IsSegmentDeleted(ctx context.Context, sequence uint64) (bool, error) {
	if lastSequence, err := f.findLastListedSequence(ctx); err != nil || lastSequence <= sequence {
		return false, err
	}
	isListed, err := f.isListed(ctx, f.getSegmentName(sequence))
	return err == nil && !isListed, err
}
