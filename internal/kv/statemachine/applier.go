package statemachine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/invariants"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// fullRunBytes of new rows make a run full. A commit's fixed cost is negligible by then.
const fullRunBytes = 2 << 20

// Applier applies write requests, for one goroutine at a time. The requests between two
// calls of Commit are a run, and belong to one partition. An Applier keeps only buffers
// from one run to the next, so any Applier can take a partition's next run.
type Applier struct {
	// SkipsChecks makes inserts assume that their keys are absent, and commits that their ranges are
	// unchanged. The store sets it for requests in which these checks passed on another replica.
	SkipsChecks bool
	// HasFailedCheck is set when such a check fails. The store clears it.
	HasFailedCheck bool
	// Timestamp is that of the commit whose rows are being written. The store sets it to that of the
	// request before each Apply. A resolution replaces it with its transaction's, which is lower.
	Timestamp hlc.Timestamp
	// AdvanceClock, if set, returns a new timestamp of the store's clock; see applyTime.
	AdvanceClock func() hlc.Timestamp
	// IsLeading says that the replica has proposed the request and still leads, so no read has shown its writes.
	IsLeading bool
	// RecordsHistory makes Apply call StartHistory. The store sets it to that of the request's entry.
	RecordsHistory bool
	// IsFileLinked says that the database already has the keys of an IngestStep that passes State.MayLinkFile.
	IsFileLinked bool
	// OnChanges, if set, sees each ChangeSet, also when the log is replayed. It must not block or retain its argument.
	OnChanges func(*ChangeSet)

	// runBytes is the size of the rows and the new fragments that the run holds.
	runBytes          int
	uncommittedWrites []uncommittedWrite
	unsavedFragments  unsavedFragments
	memory            memoryGrant

	changeSets []ChangeSet // Of the last request.
	changes    []Change    // Backs changeSets.

	earlyBatch  *storage.Batch // Nil between requests; see loadOldValue.
	undoWriter  storage.UndoWriter
	records     recordWriter
	metadata    metadataWriter
	writeSet    writeSet
	evaluator   mutation.Evaluator
	expressions expression.Evaluator
	routerTime  latestRouterTime
	current     evaluation
}

// evaluation is the context of the request that is being applied. It
// implements mutation.Storage with ownership and lock checks.
type evaluation struct {
	writtenScopes map[writeScope]bool

	state         *State
	partition     *protocol.Descriptor
	timestamp     int64
	applier       *Applier
	firstWrite    int // The index of the request's first write in writeSet.
	writtenBytes  int
	oldValueBytes int
	linkedBytes   int64 // Of an IngestStep that has no writes.
	memory        *memoryGrant
	budget        *protocol.WriteCost // Nil in a request of cluster version 2.
	cost          protocol.WriteCost  // Counted only against a budget.
	probedBytes   uint64              // Of the index entries that the current mutation has read.

	sharedKeys [][]byte // The readKeys that a successful prepare does not write.

	applyTimestamp hlc.Timestamp              // Zero until getApplyTimestamp has advanced the clock.
	resolved       *protocol.PreparedFragment // The fragment that the request resolves.
	// primaryApplyTimestamp is protocol.TransactionStep.ApplyTimestamp.
	primaryApplyTimestamp hlc.Timestamp

	transactionID     []byte // Its own locks do not block the request.
	isPreparing       bool
	isDecision        bool                      // The request has committed a two-phase commit.
	commitPartitionID uint64                    // See ChangeSet.PartitionID.
	skipsNoIncrement  bool                      // See protocol.TransactionStep.
	isInserting       bool                      // Set while an insert is evaluated.
	readKeys          [][]byte                  // Collected only if isPreparing.
	increments        []*protocol.PreparedWrite // Those that the request prepares, or commits into a batch.
}

// NewApplier returns an Applier for database.
func NewApplier(database *storage.Database) *Applier {
	a := &Applier{
		metadata: metadataWriter{batch: database.NewBatch()},
		writeSet: writeSet{reader: storage.KeyReader{Database: database}},

		unsavedFragments: unsavedFragments{},
	}
	a.evaluator.SetMeter(a.current.chargeRead)
	return a
}

// UseMemoryGate makes large requests wait for gate. Call it before the first request.
func (a *Applier) UseMemoryGate(gate *MemoryGate) { a.memory.gate = gate }

// Batch returns the batch of the current run, for the store's own keys.
func (a *Applier) Batch() *storage.Batch {
	return a.metadata.batch
}

// Commit writes the run to the database atomically, without a sync. The
// Applier then holds no iterator and no reference to a request.
func (a *Applier) Commit() error {
	defer a.memory.release()
	a.current, a.runBytes = evaluation{}, 0
	a.resetChangeSets()
	batch := a.metadata.batch
	if err := errors.Join(a.saveFragments(), a.records.flush(batch), a.writeSet.flush(batch)); err != nil || batch.Empty() {
		return err
	}
	err := a.writeSet.reader.Database.CommitBatch(batch)
	a.metadata.batch = a.writeSet.reader.Database.NewBatch()
	for _, write := range a.uncommittedWrites {
		write.markCommitted()
	}
	a.uncommittedWrites = a.uncommittedWrites[:0]
	return err
}

// IsRunFull reports whether the caller must commit before the next request, to bound memory.
// The size of the requests does not bound it: a small one can update a large row.
func (a *Applier) IsRunFull() bool {
	return a.runBytes+a.metadata.batch.Len() >= fullRunBytes || a.memory.isHeld()
}

// Apply evaluates request, whose key the partition must own, at the leader's
// timestamp in UnixNano. It returns the change in the bytes of rows and index
// entries. An error is a storage error, after which the Applier is unusable.
func (a *Applier) Apply(state *State, partition *protocol.Descriptor, timestamp int64, request *protocol.WriteRequest) (response *protocol.WriteResponse, sizeDelta int64, err error) {
	a.current = evaluation{
		state: state, partition: partition, timestamp: timestamp, applier: a, firstWrite: len(a.writeSet.Writes),
		memory: &a.memory, budget: request.Budget, commitPartitionID: partition.PartitionId,
	}
	a.writeSet.values, a.memory.usedBytes = a.writeSet.values[:0], 0
	state.changes.requestStart = state.changes.end.Load()
	if a.resetChangeSets(); a.RecordsHistory {
		a.StartHistory(state)
	}
	if a.current.firstWrite == 0 {
		clear(state.lastRunKeys[:])
	}
	if state.barrier != nil && request.GetBarrier() == nil && a.isHeld(state, timestamp) {
		return &protocol.WriteResponse{Failure: protocol.NewFailure(protocol.FailureCode_OVERLOADED, "partition %d is paused for a backup", partition.PartitionId)}, 0, nil
	}
	hasExpired := a.expireRecords(state, timestamp)
	if request.Session == 0 {
		response, err = toWriteResponse(a.evaluate(request))
	} else {
		response, err = a.evaluateOnce(state, request)
	}
	if err != nil {
		a.memory.release()
		return nil, 0, err
	}
	if response.Failure != nil {
		// A replica that skips checks reads less, and could stay within the budget.
		a.HasFailedCheck = a.HasFailedCheck || response.Detail.GetExceedsBudget()
		a.writeSet.Truncate(a.current.firstWrite)
	}
	if invariants.Enabled {
		a.assertOldValues()
	}
	sizeDelta = a.buildChangeSets() + a.current.linkedBytes
	err = a.publishChangeSets(state, timestamp)
	if err == nil && state.recording.GetIsRecording() && request.GetBackfill() == nil && request.GetPurge() == nil {
		err = a.recordChanges(state)
	}
	if err = errors.Join(err, a.commitEarlyBatch()); err != nil {
		a.memory.release()
		return nil, 0, err
	}
	a.releaseSupersededRows()
	if hasExpired && request.GetDropTableId() == 0 {
		state.reportAbandoned(response, func(transaction *protocol.TransactionRef) bool { return transaction.StartedAt < state.expiryFloor })
	}
	return response, sizeDelta, nil
}

// releaseSupersededRows frees the run's rows that the current request has overwritten for good.
func (a *Applier) releaseSupersededRows() {
	writes := a.writeSet.Writes
	for index := a.current.firstWrite; index < len(writes); index++ {
		a.runBytes += len(writes[index].Key) + len(writes[index].Value)
		if previous := writes[index].Previous; previous >= 0 {
			a.runBytes -= len(writes[previous].Value)
			writes[previous].Value = nil
		}
	}
}

// IsCleanup reports whether request only ends a transaction or serves a backup:
// it is exempt from admission control and the disk-full refusal.
func IsCleanup(request *protocol.WriteRequest) bool {
	return request.GetStep().GetAction() >= protocol.TransactionStep_ABORT || request.GetBarrier() != nil
}

// IsValidation reports whether request only checks reads. It is exempt from the
// disk-full refusal, so that queries keep working.
func IsValidation(request *protocol.WriteRequest) bool {
	return len(request.Mutations) == 0 && len(request.RowChecks)+len(request.RangeChecks) > 0
}

// toWriteResponse turns a refusal into a response.
func toWriteResponse(response *protocol.WriteResponse, err error) (*protocol.WriteResponse, error) {
	if refused := toRefusal(err); refused != nil {
		return &protocol.WriteResponse{Failure: refused.failure, Detail: refused.detail, Cost: refused.cost}, nil //nolint:nilerr // A refusal is a response.
	}
	return response, err
}

// evaluate changes the State only if it succeeds.
func (a *Applier) evaluate(request *protocol.WriteRequest) (response *protocol.WriteResponse, err error) {
	response = &protocol.WriteResponse{}
	switch command := request.Command.(type) {
	case nil:
		err = a.evaluateMutations(request, response)
	case *protocol.WriteRequest_Step:
		err = a.evaluateStep(request, response)
	case *protocol.WriteRequest_SetSchema:
		response.ResumeKey, err = a.current.partition.End, a.setSchema(a.current.state, command.SetSchema)
	case *protocol.WriteRequest_DropTableId:
		err = a.dropTable(command.DropTableId, response)
	case *protocol.WriteRequest_Barrier:
		response.Barrier = a.evaluateBarrier(command.Barrier)
	case *protocol.WriteRequest_RaiseCeiling:
		response.Ceiling, err = a.raiseCeiling(command.RaiseCeiling)
	case *protocol.WriteRequest_TableLock:
		response.ResumeKey, err = a.current.partition.End, a.evaluateLockStep(request.Key, command.TableLock)
	case *protocol.WriteRequest_Backfill:
		response.ResumeKey, err = a.backfillPage(request.Key, command.Backfill)
	case *protocol.WriteRequest_Purge:
		response.ResumeKey, err = a.purgePage(request.Key, command.Purge)
	case *protocol.WriteRequest_Ingest:
		err = a.evaluateIngest(request)
	case *protocol.WriteRequest_History:
		err = a.evaluateHistoryStep(command.History)
	case *protocol.WriteRequest_Recording:
		a.applyRecordingStep(a.current.state, command.Recording.Epoch, command.Recording.IsRecording)
	default:
		err = fmt.Errorf("%w: %T", protocol.ErrUnknownCommand, command)
	}
	return response, err
}

// evaluateMutations verifies the request's checks and applies its mutations to the write set.
func (a *Applier) evaluateMutations(request *protocol.WriteRequest, response *protocol.WriteResponse) error {
	if err := checkOwnership(a.current.partition, request); err != nil {
		return err
	}
	brokenLockIDs, err := a.current.state.checkSessionLocks(request)
	if err != nil {
		return err
	}
	if err := a.verifyReads(request, response); err != nil {
		return err
	}
	a.setUpdateTimeLimiter(request)
	for index, encoded := range request.Mutations {
		result, err := a.applyMutation(encoded)
		if encoded.MustChange && result.AffectedRows == 0 && (err == nil || toRefusal(err).isSQLError()) {
			return newRefusal(protocol.FailureCode_CONFLICT, "the update of row %x no longer changes it; not applied", encoded.Key)
		}
		if err != nil {
			if refused := toRefusal(err); refused != nil {
				refused.detail.MutationIndex = uint32(index)
				return refused
			}
			return err
		}
		response.AffectedRows += result.AffectedRows
		response.FoundRows += result.FoundRows
	}
	a.breakSessionLocks(a.current.state, func(lock *protocol.TableLock) bool { return slices.Contains(brokenLockIDs, lock.Id) })
	if !a.current.isPreparing {
		for _, write := range a.current.increments {
			if err := a.finishIncrement(write, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// Invariant: a request is evaluated only if the partition owns all its keys at
// this log index. A split can commit after the request was proposed.
func checkOwnership(partition *protocol.Descriptor, request *protocol.WriteRequest) error {
	for _, encoded := range request.Mutations {
		if !partition.ContainsKey(encoded.Key) {
			return newSpansPartitions(partition, encoded.Key)
		}
	}
	for _, check := range request.RowChecks {
		if !partition.ContainsKey(check.Key) {
			return newSpansPartitions(partition, check.Key)
		}
	}
	for _, check := range request.RangeChecks {
		if start := check.Selection.GetStart(); !partition.ContainsKey(start) {
			return newSpansPartitions(partition, start)
		}
		if end := check.Selection.GetEnd(); string(end) > string(partition.End) {
			return newSpansPartitions(partition, end)
		}
	}
	return nil
}

func (a *Applier) applyMutation(encoded *protocol.Mutation) (mutation.Result, error) {
	schema, err := a.current.state.getSchemaForKey(encoded.TableId, encoded.TableVersion, encoded.Key)
	if err != nil {
		return mutation.Result{}, err
	}
	if schema == nil {
		return mutation.Result{}, a.applyRawMutation(encoded)
	}
	id, _ := rowcodec.GetIndexID(schema.Table.Layout, encoded.Key)
	needsRow := encoded.Kind != protocol.MutationKind_MUTATION_UPDATE && encoded.Kind != protocol.MutationKind_MUTATION_DELETE
	if id != encoded.TableId || needsRow != (len(encoded.Row) > 0) {
		return mutation.Result{}, newInvalidRequest("%v of key %x in table %d has a row of %d bytes", encoded.Kind, encoded.Key, encoded.TableId, len(encoded.Row))
	}
	if len(encoded.Increments) > 0 {
		if isAdded, err := a.evaluateIncrement(schema, encoded); isAdded || err != nil {
			return mutation.Result{AffectedRows: 1, FoundRows: 1}, err
		}
	}
	if encoded.Kind == protocol.MutationKind_MUTATION_INSERT {
		a.current.isInserting = true
		defer func() { a.current.isInserting = false }()
	}
	a.current.probedBytes = 0
	result, err := a.evaluator.Apply(&a.current, &mutation.Mutation{
		Kind: encoded.Kind, Schema: schema, Key: encoded.Key, Row: encoded.Row, Filter: encoded.Filter, Assignments: encoded.Assignments,
	})
	if err != nil {
		return result, err
	}
	return result, a.current.chargeProbes(encoded.Kind, result)
}

func (a *Applier) applyRawMutation(encoded *protocol.Mutation) error {
	var value []byte
	switch encoded.Kind {
	case protocol.MutationKind_MUTATION_PUT:
		value = append([]byte{}, encoded.Row...)
	case protocol.MutationKind_MUTATION_DELETE:
	default:
		return newInvalidRequest("%v is not valid for raw key %x", encoded.Kind, encoded.Key)
	}
	oldValue, err := a.current.Get(nil, encoded.Key)
	if err != nil {
		return err
	}
	return a.current.Set(nil, encoded.Key, oldValue, value)
}

// Get implements mutation.Storage.
func (e *evaluation) Get(schema *rowcodec.Schema, key []byte) ([]byte, error) {
	if err := e.checkLocks(key, writesKey); err != nil {
		return nil, err
	}
	if e.isPreparing {
		e.readKeys = append(e.readKeys, key)
	}
	if isIndexEntry(schema, key) {
		e.probedBytes += uint64(len(key) + protocol.KeyOverheadBytes)
	}
	if e.isInserting && e.applier.SkipsChecks {
		return nil, nil
	}
	value, err := e.applier.writeSet.get(e.state, key)
	if err != nil {
		return nil, err
	}
	if e.isInserting && value != nil {
		e.applier.HasFailedCheck = true
	}
	return value, e.chargeRead(len(value))
}

// Set implements mutation.Storage.
func (e *evaluation) Set(schema *rowcodec.Schema, key, oldValue, value []byte) error {
	if !e.partition.ContainsKey(key) {
		return newInvalidRequest("index entry %x has a different hash vector from its row", key)
	}
	if err := e.checkLocks(key, e.state.locks.locksKey); err != nil {
		return err
	}
	if e.writtenBytes += len(key) + len(value); e.writtenBytes > maxWrittenBytes {
		return sqlerror.New(sqlerror.TransactionTooLarge, "statement writes more than %d bytes of rows and index entries; not applied", maxWrittenBytes)
	}
	if err := e.chargeWrite(schema, key, value); err != nil {
		return err
	}
	e.applier.addWrite(key, oldValue, value)
	return nil
}
