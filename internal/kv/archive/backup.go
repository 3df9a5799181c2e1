package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Backup is a full backup of an epoch. See journal/continuous-backup.md.
type Backup struct {
	Feed
	// Number starts at 1, and rises with each backup of the epoch.
	Number uint64
}

func (b Backup) getName(name string) string {
	return fmt.Sprintf("%s/%020d/%s", b.getDirectory("backups"), b.Number, name)
}

func (b Backup) getSpanDirectory(spanIndex int) string {
	return b.getName(fmt.Sprintf("spans/%08d", spanIndex))
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// createMessage stores content, compressed, as an object without a body.
func (f Feed) createMessage(ctx context.Context, name string, content message) error {
	encoded, err := content.MarshalVT()
	if err != nil {
		return err
	}
	return f.createObject(ctx, name, getEncoder().EncodeAll(encoded, nil), nil)
}

// loadMessage decodes an object of createMessage into content. isExpected then detects a file of another name.
func (f Feed) loadMessage(ctx context.Context, name string, content message, isExpected func() bool) error {
	return f.readObject(ctx, name, 0, func(object io.Reader) error {
		compressed, err := readMessage(object)
		if err != nil {
			return err
		}
		if encoded, err := getDecoder().DecodeAll(compressed, nil); err != nil || content.UnmarshalVT(encoded) != nil || !isExpected() {
			return ErrDamaged
		}
		return nil
	})
}

// loadMessageIfPresent is loadMessage for an object that may be absent. A listing must confirm the absence.
func (f Feed) loadMessageIfPresent(ctx context.Context, name string, content message, isExpected func() bool) (isPresent bool, _ error) {
	const maxAttempts = 3
	for range maxAttempts { // The object may be created or deleted between two requests.
		if err := f.loadMessage(ctx, name, content, isExpected); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		} else if isListed, err := f.isListed(ctx, name); err != nil || !isListed {
			return false, err
		}
	}
	return false, fmt.Errorf("archive file %s is listed, but a request for it finds nothing", name)
}

// ListBackups returns the complete and incomplete backups, oldest first.
func (f Feed) ListBackups(ctx context.Context) (backups []Backup, _ error) {
	numbers, err := listNumbers(ctx, f.Bucket, f.getDirectory("backups"), 10)
	for _, number := range numbers {
		backups = append(backups, Backup{f, number})
	}
	return backups, err
}

// Start stores plan, unless the backup has one.
func (b Backup) Start(ctx context.Context, plan *protocol.BackupPlan) error {
	return ignoreExisting(b.createMessage(ctx, b.getName("plan"), plan))
}

func ignoreExisting(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// CheckStarted returns fs.ErrNotExist if the backup has no plan.
func (b Backup) CheckStarted(ctx context.Context) error {
	return b.readObject(ctx, b.getName("plan"), 0, func(io.Reader) error { return nil })
}

// ReadPlan returns the plan, or fs.ErrNotExist.
func (b Backup) ReadPlan(ctx context.Context) (*protocol.BackupPlan, error) {
	plan := &protocol.BackupPlan{}
	return plan, b.loadMessage(ctx, b.getName("plan"), plan, func() bool { return plan.Start != nil })
}

// CreateSpanIndex completes a span. It returns fs.ErrExist if another process was first.
func (b Backup) CreateSpanIndex(ctx context.Context, spanIndex int, index *protocol.SpanIndex) error {
	return b.createMessage(ctx, b.getSpanDirectory(spanIndex)+"/index", index)
}

// ReadSpanIndex returns the files of a span of plan, or fs.ErrNotExist.
func (b Backup) ReadSpanIndex(ctx context.Context, plan *protocol.BackupPlan, spanIndex int) (*protocol.SpanIndex, error) {
	index := &protocol.SpanIndex{}
	return index, b.loadMessage(ctx, b.getSpanDirectory(spanIndex)+"/index", index, func() bool {
		return index.PlanId == plan.Id && index.Span.EqualVT(plan.Spans[spanIndex])
	})
}

// DeleteOrphans deletes the files of a completed span that its index does not name. Failed and concurrent uploads leave them.
func (b Backup) DeleteOrphans(ctx context.Context, spanIndex int, index *protocol.SpanIndex) error {
	entries, err := listEntries(ctx, b.Bucket, b.getSpanDirectory(spanIndex))
	for _, entry := range entries {
		isNamed := func(file *protocol.RowFile) bool { return file.Name == entry.Name }
		if err == nil && strings.HasSuffix(entry.Name, rowFileSuffix) && !slices.ContainsFunc(index.Files, isNamed) {
			err = b.deleteObject(ctx, b.getSpanDirectory(spanIndex)+"/"+entry.Name)
		}
	}
	return err
}

// Complete stores completion, unless the backup has one.
func (b Backup) Complete(ctx context.Context, completion *protocol.BackupCompletion) error {
	return ignoreExisting(b.createMessage(ctx, b.getName("completion"), completion))
}

// BackupState describes a backup without its spans.
type BackupState struct {
	Backup
	// Start is that of the plan, or nil without a readable one. A restore needs the segments after it.
	Start      *protocol.FeedPosition
	StartTime  time.Time
	Completion *protocol.BackupCompletion // Nil while the backup is incomplete.
	// Damage is set, and Completion is nil, if a file of the two is damaged, or only the plan is missing.
	Damage error
}

// ReadBackupStates returns all backups, oldest first.
func (f Feed) ReadBackupStates(ctx context.Context) (states []BackupState, _ error) {
	backups, err := f.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	for _, backup := range backups {
		state, err := backup.ReadState(ctx)
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return states, nil
}

// ReadState reads the completion and the plan. A backup that is being started or deleted has neither, and is not damaged.
func (b Backup) ReadState(ctx context.Context) (BackupState, error) {
	state := BackupState{Backup: b}
	plan, completion := &protocol.BackupPlan{}, &protocol.BackupCompletion{}
	// Invariant: the plan is created before the completion, and deleted after it.
	hasCompletion, err := b.loadMessageIfPresent(ctx, b.getName("completion"), completion, func() bool { return completion.End.GetPosition() != nil })
	hasPlan := false
	if err == nil {
		hasPlan, err = b.loadMessageIfPresent(ctx, b.getName("plan"), plan, func() bool { return plan.Start != nil })
	}
	if err == nil && hasCompletion && !hasPlan {
		hasCompletion, err = b.isListed(ctx, b.getName("completion"))
	}
	switch {
	case errors.Is(err, ErrDamaged):
		state.Damage = err
	case err != nil:
		return state, err
	case hasCompletion && !hasPlan:
		state.Damage = &fs.PathError{Op: "open", Path: b.getName("plan"), Err: fs.ErrNotExist}
	case hasCompletion && completion.PlanId != plan.Id:
		state.Damage = fmt.Errorf("read archive file %s: %w", b.getName("completion"), ErrDamaged)
	case hasCompletion:
		state.Completion = completion
	}
	if hasPlan {
		state.Start, state.StartTime = plan.Start, time.Unix(0, plan.UnixNanoseconds)
	}
	return state, nil
}
