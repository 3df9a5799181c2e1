package store

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/workerpool"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

const idleWorkersPerCPU = 4

// lifecycle is what all parts of a store share: its configuration, its CPUs, its tasks and its failure.
// It is safe for concurrent use.
type lifecycle struct {
	config  Config
	logger  *slog.Logger
	start   time.Time
	workers *workerpool.Scheduler
	cpu     *cpushare.Scheduler
	quotas  cpushare.Quotas

	ctx      context.Context // Ends when the store fails or closes.
	cancel   context.CancelFunc
	failed   chan error
	tasksMu  sync.RWMutex // Orders enter against waitForTasks.
	isClosed bool
	tasks    sync.WaitGroup

	idleWorkers     chan func() // Unbuffered; see runOnWorker.
	idleWorkerCount atomic.Int32
}

func newLifecycle(config Config) *lifecycle {
	l := &lifecycle{config: config, logger: config.Logger, start: time.Now(), failed: make(chan error, 1), idleWorkers: make(chan func())}
	l.workers = workerpool.NewScheduler(config.CPUCount)
	l.cpu = cpushare.NewScheduler(cpushare.Config{
		CPULimit: config.CPULimit, GetCPUTime: config.GetCPUTime, Yield: config.Yield, CountDiskReads: l.workers.CountDiskReads,
		YieldToNetwork: config.YieldToNetwork, HasOneCPU: config.CPUCount == 1,
	})
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// runTask runs task with a context that also ends when the store stops.
func (l *lifecycle) runTask(ctx context.Context, task func(context.Context) error) error {
	if !l.enter() {
		return multiraft.ErrStopped
	}
	defer l.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	return task(ctx)
}

// enter registers work that uses the database. Unless it returns false, the
// caller must call s.tasks.Done.
func (l *lifecycle) enter() bool {
	l.tasksMu.RLock()
	defer l.tasksMu.RUnlock()
	if !l.isClosed {
		l.tasks.Add(1)
	}
	return !l.isClosed
}

// spawn runs task on a goroutine that Close waits for, unless the store is closed.
func (l *lifecycle) spawn(task func()) bool {
	if !l.enter() {
		return false
	}
	go func() {
		defer l.tasks.Done()
		task()
	}()
	return true
}

// runOnWorker is tasks.Go on a reused goroutine, because a new one would copy its stack several
// times on the way into Pebble. The caller has entered the store.
func (l *lifecycle) runOnWorker(task func()) {
	select {
	case l.idleWorkers <- task:
	default:
		l.tasks.Go(func() {
			for next := task; next != nil; next = l.waitForTask() {
				task = nil
				next()
			}
		})
	}
}

// waitForTask returns nil if the store stops, or if enough workers are idle to keep its CPUs busy.
func (l *lifecycle) waitForTask() (task func()) {
	defer l.idleWorkerCount.Add(-1)
	if int(l.idleWorkerCount.Add(1)) <= idleWorkersPerCPU*l.config.CPUCount {
		select {
		case task = <-l.idleWorkers:
		case <-l.ctx.Done():
		}
	}
	return task
}

// waitForTasks refuses new tasks, and returns once the others have ended.
func (l *lifecycle) waitForTasks() {
	l.tasksMu.Lock()
	l.isClosed = true
	l.tasksMu.Unlock()
	l.tasks.Wait()
}

// Failed receives the first storage error, after which the store serves nothing
// and the process should exit.
func (l *lifecycle) Failed() <-chan error { return l.failed }

func (l *lifecycle) fail(err error) {
	l.markIfCorrupt(err)
	if l.ctx.Err() != nil {
		return
	}
	l.logger.Error("store failed", "error", err)
	l.cancel()
	select {
	case l.failed <- err:
	default:
	}
}

// markIfCorrupt makes the next start salvage the tables if err reports that they are corrupt, or that a file is unreadable and it still is then.
func (l *lifecycle) markIfCorrupt(err error) {
	name := getUnreadableMark(l.config.FS, err)
	if pebble.IsCorruptionError(err) {
		name = corruptionFileName
	}
	if name != "" {
		// The file is empty, so that a full disk has room for it.
		if err := writeFile(l.config.FS, l.config.Directory, name, nil); err != nil {
			l.logger.Error("cannot record the corruption", "error", err)
		}
	}
}
