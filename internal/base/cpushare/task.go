package cpushare

import "time"

// Task is the long work of one goroutine. Between NewTask and Pause it calls Checkpoint or CountSteps
// at least every 100 µs. It should hold no lock that a request needs, because those calls can block.
type Task struct {
	scheduler *Scheduler
	class     Class
	turn      *turn // Nil until the first turn.
	hasTurn   bool
	// The current slice. sliceEnd is zero while the task is paused.
	sliceStart, sliceEnd time.Duration
	cost                 time.Duration
	stepCount            int
}

// stepsPerCheckpoint keeps the clock out of the cost of a step.
const stepsPerCheckpoint = 32

// NewTask returns a paused Task, whose first slice starts at its first Checkpoint.
func (s *Scheduler) NewTask(class Class) Task { return Task{scheduler: s, class: class} }

// WaitForShortTurn precedes a step of about minTurnCost that cannot be part of a Task, because a library runs it.
func (s *Scheduler) WaitForShortTurn(class Class) {
	task := s.NewTask(class)
	task.Checkpoint()
	task.Pause()
}

// GetClass returns the class of t.
func (t *Task) GetClass() Class { return t.class }

// SetClass pauses t, and changes the class of its later slices.
func (t *Task) SetClass(class Class) {
	t.Pause()
	t.class = class
}

// GetCost returns the duration of the slices that have ended.
func (t *Task) GetCost() time.Duration { return t.cost }

// CountSteps calls Checkpoint after enough steps. A step is about the cost of visiting a key, 0.1 to 1 µs.
func (t *Task) CountSteps(count int) {
	if t.stepCount += count; t.stepCount >= stepsPerCheckpoint {
		t.stepCount = 0
		t.Checkpoint()
	}
}

// Checkpoint returns at once during a slice. Otherwise it waits for the next one.
func (t *Task) Checkpoint() {
	s := t.scheduler
	now := s.getElapsed()
	if t.sliceEnd != 0 && now < t.sliceEnd {
		return
	}
	if t.class == Interactive && s.Rounds.isSerial {
		t.Pause()
		duration := s.Rounds.Wait(TaskLane)
		t.sliceStart = s.getElapsed()
		t.sliceEnd = t.sliceStart + duration
		return
	}
	cost, duration := time.Duration(0), s.slices.getFirstDuration(now)
	if t.sliceEnd != 0 {
		cost = t.endSlice(now)
		s.config.Yield() // Before the turn passes on, so that no two slices are adjacent.
		yieldStart := now
		now = s.getElapsed()
		duration = s.slices.recordWait(now, now-yieldStart)
	}
	if t.class != Interactive {
		t.waitForTurn(cost)
		if now = s.getElapsed(); !s.isBusy.Load() {
			duration = max(duration, idleSlice)
		} else if t.class != Background && !s.slices.isOverloaded(now) {
			duration = minSlice
		}
		t.turn.deadline.Store(int64(now + duration + turnTimeout))
	}
	t.sliceStart, t.sliceEnd = now, now+duration
}

// Pause ends the slice. Call it before a wait, and at the end of the work. Checkpoint resumes t.
func (t *Task) Pause() {
	if t.sliceEnd == 0 {
		return
	}
	s := t.scheduler
	cost := t.endSlice(s.getElapsed())
	if t.hasTurn {
		if t.hasTurn = false; s.isBusy.Load() && s.waitingCount.Load() > 0 {
			s.config.Yield()
		}
		s.exchangeTurn(t.turn, t.class, max(cost, minTurnCost), false)
	}
}

// endSlice returns its cost, which leaves out the time after a lost turn.
func (t *Task) endSlice(now time.Duration) (cost time.Duration) {
	cost = min(now, t.sliceEnd+turnTimeout) - t.sliceStart
	t.cost, t.sliceEnd = t.cost+cost, 0
	t.scheduler.Rounds.Charge(TaskLane, cost)
	if t.hasTurn {
		t.turn.deadline.Store(noDeadline)
	}
	return cost
}

func (t *Task) waitForTurn(previousCost time.Duration) {
	if t.turn == nil {
		t.turn = &turn{granted: make(chan struct{}, 1)}
	}
	t.scheduler.exchangeTurn(t.turn, t.class, previousCost, true)
	<-t.turn.granted
	t.hasTurn = true
}
