package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// jobWaitTimeout is how long a request is held before the client repeats it.
	jobWaitTimeout = 4 * time.Second
	// Finished jobs are kept to answer repeated requests.
	retainedJobCount   = 4096
	maxRunningJobCount = 1024
	busyRetryInterval  = 20 * time.Millisecond
	// delayDisplayPeriod outlasts the time between two failed attempts of a step.
	delayDisplayPeriod = 5 * time.Second
)

// errBusy makes a request wait until it can start.
var errBusy = errors.New("a conflicting job is running")

// job is a change that a client requested. Its first effects and its record are
// committed together, which makes a repeated request harmless.
type job struct {
	record *protocol.JobRecord // Guarded by the state's mu.
	done   chan struct{}       // Closed once record.Done is durable.

	// The latest error after which a step was repeated. Guarded by the state's mu.
	delay     error
	delayTime time.Time
	// revocationTime is when revokeBlocks last gave the table of this ALTER TABLE a new version. Guarded by the state's mu.
	revocationTime time.Time
	// reclaimDeadline ends waitForReclaim. It is set before done is closed.
	reclaimDeadline time.Time
	// dropTimestamp follows the drop of the record's retained groups. Only deleteRetainedGroups uses it.
	dropTimestamp hlc.Timestamp
}

// describe returns the job's line in the status. The caller holds mu.
func (j *job) describe() string {
	description := j.record.Description
	if j.record.Done {
		description = "purge after " + description
	}
	if time.Since(j.delayTime) < delayDisplayPeriod {
		description += ", waiting: " + j.delay.Error()
	}
	return description
}

// jobTable holds the running and the recently finished jobs. The state's mu guards it.
type jobTable struct {
	byRequestID map[uint64]*job
	running     map[uint64]*job // By job id.
}

// listRunningJobs returns the jobs in the order of their ids. The caller holds mu.
func (s *clusterState) listRunningJobs() (jobs []*job) {
	for _, jobID := range slices.Sorted(maps.Keys(s.jobs.running)) {
		jobs = append(jobs, s.jobs.running[jobID])
	}
	return jobs
}

func isRunning(record *protocol.JobRecord) bool {
	return !record.Done || len(record.Purges) > 0 || len(record.RetainedGroupIds) > 0
}

// needsSlot reports whether record counts towards maxRunningJobCount. Drops, which the catalog's size bounds,
// and changes of accounts, which are done at once, never wait for other jobs.
func needsSlot(record *protocol.JobRecord) bool {
	if record.Done {
		return len(record.Purges) > 0
	}
	isDrop := record.TableId == 0 && len(record.DroppedGroupIds) > 0
	switch record.PendingChange.GetOperation().(type) {
	case *protocol.ChangeSchemaRequest_DropDatabase, *protocol.ChangeSchemaRequest_DropTableId, *protocol.ChangeSchemaRequest_DropTables:
		isDrop = true
	}
	return !isDrop
}

func (t *jobTable) isFull() bool {
	slotCount := 0
	for _, running := range t.running {
		if needsSlot(running.record) {
			slotCount++
		}
	}
	return slotCount >= maxRunningJobCount
}

func isManual(record *protocol.JobRecord) bool {
	return len(record.SplitKeys) > 0 || record.MergeSpan != nil || len(record.MovedPartitions) > 0
}

// jobRunner accepts the changes that clients request, and runs each to its end.
type jobRunner struct {
	state     *clusterState
	operators *operatorRunner
}

// submitJob starts the job that begin fills in, unless requestID has one, and
// waits for a while for its end.
func (r *jobRunner) submitJob(ctx context.Context, requestID uint64, begin func(*update, *protocol.JobRecord) error) (*protocol.JobResponse, error) {
	if requestID == 0 {
		return nil, sqlerror.New(sqlerror.WrongArguments, "expected a nonzero request_id")
	}
	r.state.readStoreClocks(ctx)
	err := r.state.commitUpdate(ctx, func(u *update) error {
		if r.state.jobs.byRequestID[requestID] != nil {
			return nil
		}
		record := &protocol.JobRecord{RequestId: requestID, JobId: u.allocateTaskID(), StartUnixNanoseconds: r.state.getUnixNanoseconds()}
		if err := begin(u, record); err != nil {
			return err
		} else if needsSlot(record) && r.state.jobs.isFull() {
			return errBusy
		}
		if record.Done {
			u.addJobEvent(record)
		}
		u.putJob(record)
		u.trimJobs()
		u.afterCommit(func() { r.launchJob(r.state.jobs.byRequestID[requestID]) })
		return nil
	})
	if errors.Is(err, errBusy) {
		_ = wait.Sleep(ctx, busyRetryInterval)
		return &protocol.JobResponse{}, nil
	}
	if err != nil {
		// A deposed leader's refusal could rest on an old catalog.
		return nil, cmp.Or(r.state.confirmLeadership(ctx), err)
	}
	return r.waitForJob(ctx, requestID)
}

func (r *jobRunner) waitForJob(ctx context.Context, requestID uint64) (*protocol.JobResponse, error) {
	r.state.mu.Lock()
	submitted := r.state.jobs.byRequestID[requestID]
	r.state.mu.Unlock()
	if submitted == nil {
		return nil, errNotLeader
	}
	select {
	case <-submitted.done:
	case <-time.After(jobWaitTimeout):
		return &protocol.JobResponse{}, nil
	case <-ctx.Done():
		return nil, errNotLeader
	}
	if record := r.state.getJobRecord(submitted); record.ErrorCode != 0 {
		return nil, sqlerror.New(sqlerror.Code(record.ErrorCode), "%s", record.ErrorMessage)
	}
	return &protocol.JobResponse{Done: r.waitForReclaim(ctx, submitted)}, nil
}

func (s *clusterState) getJobRecord(current *job) *protocol.JobRecord {
	s.mu.Lock()
	defer s.mu.Unlock()
	return current.record
}

func (u *update) putJob(record *protocol.JobRecord) {
	u.putRecord(newIDKey(jobTag, record.JobId), record)
	u.afterCommit(func() { u.state.jobs.installJob(record) })
}

func (t *jobTable) installJob(record *protocol.JobRecord) {
	installed := t.byRequestID[record.RequestId]
	if installed == nil {
		installed = &job{done: make(chan struct{})}
		t.byRequestID[record.RequestId] = installed
	}
	if record.Done && !installed.record.GetDone() {
		close(installed.done)
	}
	installed.record = record
	if isRunning(record) {
		t.running[record.JobId] = installed
	} else {
		delete(t.running, record.JobId)
	}
}

// trimJobs deletes the oldest finished jobs, many at a time.
func (u *update) trimJobs() {
	s := u.state
	if len(s.jobs.byRequestID) < 2*retainedJobCount {
		return
	}
	jobs := slices.SortedFunc(maps.Values(s.jobs.byRequestID), func(left, right *job) int { return cmp.Compare(left.record.JobId, right.record.JobId) })
	for _, old := range jobs[:len(jobs)-retainedJobCount] {
		if record := old.record; !isRunning(record) {
			u.deleteRecord(newIDKey(jobTag, record.JobId))
			u.afterCommit(func() { delete(s.jobs.byRequestID, record.RequestId) })
		}
	}
}

// updateJob commits what edit does to a copy of the job's record.
func (s *clusterState) updateJob(current *job, edit func(*update, *protocol.JobRecord)) error {
	return s.commitUpdate(s.ctx, func(u *update) error {
		record := proto.CloneOf(current.record)
		edit(u, record)
		u.putJob(record)
		return nil
	})
}

// launchJob runs the rest of a job. The caller holds mu.
func (r *jobRunner) launchJob(current *job) {
	record := current.record
	if !isRunning(record) {
		return
	}
	r.state.startGoroutine(func() {
		schemaChange := &schemaJob{r.state, current}
		if !record.Done {
			run := schemaChange.run
			if isManual(record) {
				run = (&manualJob{r.state, r.operators, current}).run
			}
			if err := run(); r.state.ctx.Err() != nil || r.finishJob(current, err) != nil {
				return
			}
		}
		schemaChange.runPurges()
	})
}

func (r *jobRunner) finishJob(current *job, jobErr error) error {
	reports := r.state.fetchLeaseReports(r.state.getJobRecord(current).DroppedGroupIds, readerPollTimeout)
	return r.state.updateJob(current, func(u *update, record *protocol.JobRecord) {
		if refusal := sqlerror.From(jobErr); refusal != nil {
			record.ErrorCode, record.ErrorMessage = uint32(refusal.Code), refusal.Message
		}
		u.addJobEvent(record)
		if len(record.DroppedGroupIds) > 0 {
			record.RetainedGroupIds = u.deleteUnreadGroups(record.DroppedGroupIds, math.MaxUint64, reports, u.state.feed.findUnarchivedGroups())
		}
		current.reclaimDeadline = u.state.getReclaimDeadline(record)
		record.Done, record.ResumeKey, record.RenamedTables, record.PreviousName = true, nil, nil, nil
		record.DroppedTables, record.SplitKeys, record.MergeSpan, record.MovedPartitions = nil, nil, nil, nil
	})
}

// addJobEvent logs a schema change. A manual change is logged by its operators.
func (u *update) addJobEvent(record *protocol.JobRecord) {
	if !isManual(record) {
		u.addEvent(&protocol.ClusterEvent{
			Kind: "schema", GroupId: record.GroupId, Description: record.Description, Error: record.ErrorMessage,
			DurationNanoseconds: max(0, u.state.getUnixNanoseconds()-record.StartUnixNanoseconds),
		})
	}
}
