package statemachine

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/blocksummary"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// Limits on the work of one read.
const (
	maxPageBytes       = 256 << 10 // A page ends with the row that passes this size.
	maxPageVisitedKeys = 16384
	maxPointReadKeys   = 8
	// A read of more than maxCacheFillKeys adds no rows to the row cache, whose rows it would evict.
	// One of more than maxCacheLookupKeys bypasses the cache, because its lookups hold the replica's lock.
	maxCacheFillKeys   = 32
	maxCacheLookupKeys = 256
)

// ReadPlan is a read that has passed the checks against a State.
type ReadPlan struct {
	// OnScannedKey, if the caller sets it, is called for each key that a scan or a read of many keys visits.
	OnScannedKey func()

	partition   *protocol.Descriptor
	request     *protocol.ReadRequest
	schema      *rowcodec.Schema       // Nil for raw keys.
	selection   *protocol.Selection    // The part of a scan that the partition owns.
	ordered     *orderedScan           // Nil unless the request is an ordered scan.
	list        *listPlan              // Nil unless the request is a ListStep.
	cursor      *protocol.ChangeCursor // Nil unless the request tracks changes.
	changes     *changePlan            // Nil unless the request is a ChangeCheck.
	prepared    *preparedPlan          // Nil unless the request is a PreparedQuery.
	records     *recordPlan            // Nil unless the request is a ChangeQuery.
	joiner      *pageJoiner            // Nil unless the scan has a ScanJoin.
	cacheMiss   CacheMiss              // Receives the row of a point read of one key.
	lookups     []cacheLookup          // For the first keys of a read of several.
	ceilingMiss CacheMiss              // Receives the ceiling that probePrefix finds.
	generations []storage.Generation   // Those whose undo records the read needs.
}

// cacheLookup is a copy of a key's cached row, or its miss.
type cacheLookup struct {
	isHit bool
	value []byte
	miss  CacheMiss
}

// IsPointRead reports whether request is cheap enough to run in line with others.
func IsPointRead(request *protocol.ReadRequest) bool {
	return request.Scan == nil && request.ChangeQuery == nil && request.Export == nil && len(request.MoreKeys) < maxPointReadKeys
}

// PlanRead checks request, whose key the partition must own, against the
// schemas and locks. A non-nil response is the answer to the request: a refusal,
// or a cached row.
func (s *State) PlanRead(partition *protocol.Descriptor, request *protocol.ReadRequest) (ReadPlan, *protocol.ReadResponse) {
	if request.TableLock != nil {
		response, _ := toReadResponse(s.answerLockCheck(partition, request))
		return ReadPlan{}, response
	}
	if request.ChangeQuery != nil {
		return s.planChangeQuery(partition, request)
	}
	if request.Export != nil {
		return ReadPlan{partition: partition, request: request}, nil
	}
	if request.ReadTimestamp != 0 {
		return s.planHistoricalRead(partition, request)
	} else if request.Scan.GetJoin() != nil {
		return refuseRead(newInvalidRequest("a join requires read_timestamp"))
	}
	return s.planCurrentRead(partition, request)
}

// refuseRead returns the results of PlanRead for a refusal.
func refuseRead(refused error) (ReadPlan, *protocol.ReadResponse) {
	response, _ := toReadResponse(nil, refused)
	return ReadPlan{}, response
}

func (s *State) planCurrentRead(partition *protocol.Descriptor, request *protocol.ReadRequest) (ReadPlan, *protocol.ReadResponse) {
	plan := ReadPlan{partition: partition, request: request}
	var err error
	switch {
	case request.Scan == nil:
		plan.schema, err = s.getSchemaForKey(request.TableId, request.TableVersion, request.Key)
	case request.Prepared != nil:
		var response *protocol.ReadResponse
		plan.prepared, response = s.planPreparedQuery(partition, request.Prepared)
		return plan, response
	case !bytes.Equal(request.Key, request.Scan.Selection.GetStart()):
		err = newInvalidRequest("scan starts at %x, not at the request's key %x", request.Scan.Selection.GetStart(), request.Key)
	default:
		plan.schema, err = s.getSchemaForSelection(request.Scan.Selection)
	}
	if err == nil && request.ChecksTableLocks {
		response, _ := toReadResponse(s.checkTableLocks(partition, plan.schema, request.Horizon))
		return plan, response
	}
	if err == nil && request.ChangeCheck != nil {
		plan.changes = s.planChangeCheck(request.ChangeCheck)
		return plan, plan.changes.answerFromMemory()
	}
	if request.TracksChanges || request.List != nil {
		plan.cursor = s.chooseCursor(request)
	}
	if err == nil && request.IgnoresIncrements {
		if batch := s.locks.findBatch(request.Key); len(batch) > 0 {
			response := &protocol.ReadResponse{}
			appendRow(response, batch.getCommittedRow())
			return plan, response
		}
	}
	// A ListStep reports the prepared writes instead.
	if err == nil && len(s.prepared) > 0 && !request.Watch.GetCloses() && (request.List == nil || request.Scan == nil) {
		err = s.checkReadLocks(partition, request)
	}
	if err == nil && request.Scan != nil {
		plan.selection = request.Scan.Selection.Clip(partition.Start, partition.End)
		if request.Scan.IsSample {
			plan.schema, plan.selection = nil, &protocol.Selection{Start: plan.selection.Start, End: plan.selection.End}
		}
		var page *protocol.ReadResponse
		if page, err = s.planScan(&plan); page != nil {
			if request.Watch == nil {
				page.ChangeCursor = plan.cursor
			}
			return plan, page
		}
	}
	response, _ := toReadResponse(nil, err)
	if err == nil && request.Scan == nil && len(request.MoreKeys) == 0 {
		response = s.planPointRead(&plan)
	} else if err == nil && request.Scan == nil && len(request.MoreKeys) < maxCacheLookupKeys && !request.IsBulk {
		response = s.planKeysRead(&plan)
	}
	return plan, response
}

// planPointRead returns the response to a read of one key if the row cache holds all of it.
func (s *State) planPointRead(plan *ReadPlan) (response *protocol.ReadResponse) {
	isAbsent, prefix := false, plan.request.ProbedPrefix
	plan.cacheMiss, _ = s.rows.get(plan.request.Key, func(value []byte) {
		response, isAbsent = &protocol.ReadResponse{ChangeCursor: plan.cursor}, value == nil
		appendRow(response, value)
	})
	if prefix == nil || response != nil && !isAbsent {
		return response
	}
	var isEmpty bool
	if plan.ceilingMiss, isEmpty = s.rows.checkCeiling(prefix); response == nil || !isEmpty {
		return nil
	}
	response.IsPrefixEmpty = true
	return response
}

// planKeysRead is planPointRead for several keys. Execute seeks only those that the cache lacks.
func (s *State) planKeysRead(plan *ReadPlan) *protocol.ReadResponse {
	keys := append([][]byte{plan.request.Key}, plan.request.MoreKeys...)
	if end := slices.IndexFunc(keys, func(key []byte) bool { return !plan.partition.ContainsKey(key) }); end > 0 {
		keys = keys[:end]
	}
	toucher := rowToucher{rows: &s.rows}
	for _, key := range keys {
		toucher.addKey(key)
	}
	toucher.flush()
	plan.lookups = make([]cacheLookup, 0, len(keys))
	isComplete, byteCount := plan.request.ProbedPrefix == nil, 0
	for index := 0; index < len(keys) && byteCount < maxPageBytes; index++ { // The page ends there too.
		var lookup cacheLookup
		lookup.miss, lookup.isHit = s.rows.get(keys[index], func(value []byte) { lookup.value = bytes.Clone(value) })
		if len(plan.request.MoreKeys) >= maxCacheFillKeys {
			lookup.miss = CacheMiss{}
		}
		plan.lookups, isComplete, byteCount = append(plan.lookups, lookup), isComplete && lookup.isHit, byteCount+len(lookup.value)
	}
	if !isComplete {
		return nil
	}
	response, _ := plan.readKeys(nil) // Only a seek can fail.
	response.ChangeCursor = plan.cursor
	return response
}

// planScan returns the response to a scan if the caches hold all of it.
func (s *State) planScan(plan *ReadPlan) (_ *protocol.ReadResponse, err error) {
	scan, step := plan.request.Scan, plan.request.List
	switch {
	case plan.request.Watch != nil:
		return s.watches.readWatch(plan.schema, plan.selection, plan.request.Watch)
	case step == nil && scan.Order == protocol.ScanOrder_ORDER_STORAGE:
	case plan.schema == nil || scan.CountOnly:
		err = newInvalidRequest("an ordered scan requires a table and rows")
	case step != nil:
		if plan.list, err = s.planList(plan.partition, plan.schema, scan.Selection, step); err == nil && plan.list.isDone() {
			return plan.list.finish(), nil
		}
	default:
		plan.ordered = newOrderedScan(plan.schema, plan.selection, scan)
		if err = plan.ordered.readCaches(s, plan.partition); err == nil && plan.ordered.isDone() {
			return plan.ordered.response, nil
		}
	}
	return nil, err
}

// MayReadLastRun reports whether the plan of request may read a key that the last run
// wrote. If not, its iterator may be opened while that run is being committed.
func (s *State) MayReadLastRun(request *protocol.ReadRequest) bool {
	word, bit := s.getRunKeyBit(request.Key)
	return *word&bit != 0 || request.Scan != nil || request.ChangeCheck != nil || len(request.MoreKeys) > 0 ||
		request.ProbedPrefix != nil || request.ChangeQuery != nil || request.Export != nil
}

func (s *State) getRunKeyBit(key []byte) (word *uint64, bit uint64) {
	hash := xxh3.Hash(key)
	return &s.lastRunKeys[hash/64%uint64(len(s.lastRunKeys))], 1 << (hash % 64)
}

func (s *State) getSchemaForSelection(selection *protocol.Selection) (*rowcodec.Schema, error) {
	if bytes.Compare(selection.GetStart(), selection.GetEnd()) >= 0 {
		return nil, newInvalidRequest("selection [%x, %x) is empty", selection.GetStart(), selection.GetEnd())
	}
	if selection.TableId == 0 {
		return s.getSchemaForKey(0, 0, selection.Start)
	}
	schema, err := s.getSchema(selection.TableId, selection.TableVersion)
	if err != nil {
		return nil, err
	}
	if int(selection.VectorLength) != hashvector.GetVectorLength(schema.Table.Layout) || schema.FindIndex(getScannedID(selection)) == nil ||
		bytes.Compare(selection.Upper, hashvector.GetPrefixEnd(selection.Lower[:4])) > 0 {
		return nil, newInvalidRequest("suffixes [%x, %x) are not inside one index of table %d", selection.Lower, selection.Upper, selection.TableId)
	}
	return schema, nil
}

// NewIterator returns the iterator with which the plan executes on the current state of database.
func (p *ReadPlan) NewIterator(database *storage.Database) (*storage.Iterator, error) {
	request := p.request
	if request.Scan != nil || request.ChangeCheck != nil || len(request.MoreKeys) > 0 || p.records != nil || request.Export != nil {
		return storage.NewIterator(database)
	}
	return database.NewPointIterator(&blocksummary.Filter{Key: request.Key, Start: request.ProbedPrefix, SharedLength: len(p.getProbeScope())})
}

// Execute reads from iterator, which must be unbounded or from NewIterator, and
// opened on the applied state that PlanRead checked. An error is a storage error.
func (p ReadPlan) Execute(iterator *storage.Iterator) (response *protocol.ReadResponse, err error) {
	if len(p.generations) > 0 {
		iterator.SetTimestamp(hlc.Timestamp(p.request.ReadTimestamp), p.generations)
	}
	switch scan := p.request.Scan; {
	case p.records != nil:
		return p.records.readPage(iterator)
	case p.request.Export != nil:
		return p.exportPage(iterator)
	case p.prepared != nil:
		return p.prepared.describeWrites(iterator)
	case p.changes != nil:
		isChanged, err := p.changes.findChange(iterator)
		return &protocol.ReadResponse{IsUnchanged: !isChanged}, err
	case scan == nil:
		if response, err = p.readKeys(iterator); err == nil && p.request.ProbedPrefix != nil {
			response.IsPrefixEmpty, err = p.probePrefix(iterator)
		}
	case p.list != nil:
		response, err = p.list.readStorage(iterator, p.OnScannedKey)
	case p.ordered != nil:
		response, err = toReadResponse(p.ordered.response, p.ordered.readStorage(iterator, p.OnScannedKey))
	case p.joiner != nil:
		response, err = toReadResponse(p.joiner.readPage(iterator, new(p)))
	case scan.CountsKeys && p.partition.Layout != nil:
		response, err = p.countKeys(iterator)
	default:
		response, err = toReadResponse(scanPage(iterator, p.schema, p.selection, scan, maxPageVisitedKeys, p.OnScannedKey))
	}
	if err == nil {
		response.ChangeCursor = p.cursor
	}
	return response, err
}

func (p ReadPlan) readKeys(iterator *storage.Iterator) (response *protocol.ReadResponse, err error) {
	response = &protocol.ReadResponse{}
	for key, rest := p.request.Key, p.request.MoreKeys; ; key, rest = rest[0], rest[1:] {
		lookup := cacheLookup{miss: p.cacheMiss}
		if int(response.RowCount) < len(p.lookups) {
			lookup = p.lookups[response.RowCount]
		}
		if !lookup.isHit {
			if p.OnScannedKey != nil {
				p.OnScannedKey()
			}
			if lookup.value, err = iterator.SeekValue(key); err != nil {
				return nil, err
			}
			lookup.miss.fill(p.partition.Layout, lookup.value)
		}
		appendRow(response, lookup.value)
		if len(rest) == 0 || len(response.Rows) >= maxPageBytes || response.RowCount == maxPageVisitedKeys || !p.partition.ContainsKey(rest[0]) {
			return response, nil
		}
	}
}

// appendRow adds the result of one key of a point read to response.
func appendRow(response *protocol.ReadResponse, value []byte) {
	if response.Rows == nil {
		response.Rows = make([]byte, 0, len(value)+8)
	}
	response.Rows = protocol.AppendPackedRow(response.Rows, protocol.PackedRow{Value: value})
	response.RowCount++
}

// toReadResponse turns a refusal into a response.
func toReadResponse(response *protocol.ReadResponse, err error) (*protocol.ReadResponse, error) {
	if refused := toRefusal(err); refused != nil {
		return &protocol.ReadResponse{Failure: refused.failure, Detail: refused.detail}, nil //nolint:nilerr // A refusal is a response.
	}
	return response, err
}
