package store

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// A read of the tables becomes cpushare.Bulk once it has visited maxInteractiveKeys. An ordered one
// does so only after maxListCost, because many lists can wait for it. See journal/scheduling-classes.md.
const (
	maxInteractiveKeys = 2048
	maxListCost        = 20 * time.Millisecond
	// stepsPerSeek applies to keys that may each take a seek.
	stepsPerSeek = 8
)

// plannedScan is a confirmed read that needs a goroutine of its own.
type plannedScan struct {
	read     *read
	plan     statemachine.ReadPlan
	iterator *storage.Iterator
	task     cpushare.Task
	// isGated says that it counts in gates.scans, and isDemoted that it counts in gates.demotedCount.
	isGated, isDemoted bool
}

// submitScan takes ownership of iterator. The caller must have entered the store.
func (q *read) submitScan(plan statemachine.ReadPlan, iterator *storage.Iterator) {
	s := q.store
	p := &plannedScan{read: q, plan: plan, iterator: iterator}
	if q.request.IsBulk { // Its only gate has admitted it.
		if p.task = s.cpu.NewTask(cpushare.Bulk); q.request.Export != nil {
			p.task.SetClass(cpushare.Background)
		} else if q.isOldest {
			p.task.SetClass(cpushare.PreferredBulk)
		}
		p.Admit()
		return
	}
	p.task, p.isGated = s.cpu.NewTask(cpushare.Interactive), true
	s.gates.scans.Submit(&q.replica.queues.scans, s.gates.partitionScanLimit, admission.Request{Owner: p, Timeout: q.getQueueTimeout()})
}

// Admit implements admission.Owner. Its caller is a task of the store, so the store is not closed.
func (p *plannedScan) Admit() {
	p.read.store.runOnWorker(func() {
		p.plan.OnScannedKey = p.countKey
		p.task.Checkpoint()
		p.read.complete(p.plan, p.iterator, nil, nil)
		p.task.Pause()
		p.read.chargeQuota(p.task.GetCost())
		if p.isGated {
			p.read.store.gates.scans.Release(&p.read.replica.queues.scans, 0)
		} else if p.isDemoted {
			p.read.store.gates.demotedCount.Add(-1)
		}
	})
}

// Shed implements admission.Owner.
func (p *plannedScan) Shed(isSustained bool) {
	_ = p.iterator.Close() // An iterator that has read nothing has no error.
	p.read.Shed(isSustained)
}

// countKey counts only the keys of an interactive scan as load. Bulk work yields to the requests, so it needs no split.
func (p *plannedScan) countKey() {
	if q := p.read; p.task.GetClass() == cpushare.Interactive {
		isOrdered := q.request.List != nil || q.request.Scan.GetOrder() != protocol.ScanOrder_ORDER_STORAGE
		if q.scannedKeyCount++; q.scannedKeyCount > maxInteractiveKeys && !isOrdered || p.task.GetCost() > maxListCost {
			p.demote()
		}
	}
	p.task.CountSteps(stepsPerSeek)
}

// demote lets another interactive scan start, unless the started bulk scans fill their memory.
func (p *plannedScan) demote() {
	g := &p.read.store.gates
	p.task.SetClass(cpushare.Bulk)
	if g.demotedCount.Add(1) > g.maxDemotedCount {
		g.demotedCount.Add(-1)
		return
	}
	p.read.release()
	g.scans.Release(&p.read.replica.queues.scans, 0)
	p.isGated, p.isDemoted = false, true
}
