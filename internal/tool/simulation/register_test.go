package simulation

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const registerCount = 6

// registerWorkload reads, overwrites and swaps contended rows, and checks that
// each row's history is linearizable. Every written value is unique.
type registerWorkload struct {
	histories [registerCount][]*registerOperation
	// clock orders calls and returns that share one instant of simulated time.
	clock int64
}

type registerOperation struct {
	isRead, isWrite         bool // A swap is both.
	readValue, writtenValue int64
	outcome                 outcome
	callClock, returnClock  int64
	callTime, returnTime    time.Time
	routerName              string
}

func getRegisterID(index int) rowID {
	return rowID{table: "registers", seller: max(hotSeller, int64(index)-1), id: int64(index)}
}

func (w *registerWorkload) runStep(r *router) bool {
	choice := rand.IntN(10)
	return w.access(r, rand.IntN(registerCount), choice < 7, choice >= 6)
}

func (w *registerWorkload) access(r *router, index int, isRead, isWrite bool) bool {
	w.clock++
	id, ctx := getRegisterID(index), context.Background()
	o := &registerOperation{isRead: isRead, isWrite: isWrite, writtenValue: w.clock, outcome: unknown, callClock: w.clock, callTime: time.Now(), routerName: r.name}
	w.histories[index] = append(w.histories[index], o)
	var err error
	switch {
	case !isWrite:
		o.readValue, err = r.readValue(r.client, id)
	case !isRead:
		_, err = r.client.Mutate(ctx, r.newMutation(kvclient.Replace, id, o.writtenValue))
	default:
		transaction := r.client.Begin()
		if o.readValue, err = r.readValue(transaction, id); err == nil {
			_, err = transaction.Mutate(ctx, r.newMutation(kvclient.Replace, id, o.writtenValue))
		}
		if err == nil {
			err = transaction.Commit(ctx)
		}
	}
	w.clock++
	o.returnClock, o.returnTime = w.clock, time.Now()
	o.outcome = r.classify(err)
	return err == nil
}

var registerModel = porcupine.Model{
	Init: func() any { return absent },
	Step: func(state, input, _ any) (bool, any) {
		o := input.(*registerOperation)
		if o.isRead && o.readValue != state {
			return false, state
		}
		if o.isWrite {
			return true, o.writtenValue
		}
		return true, state
	},
}

func (w *registerWorkload) verify(r *router) {
	for index := range registerCount {
		waitUntil("read a register", recoveryTimeout, func() error {
			if !w.access(r, index, true, false) {
				return r.cluster.workloads.lastError
			}
			return nil
		})
		if history := selectEffectiveOperations(w.histories[index]); !porcupine.CheckOperations(registerModel, history) {
			for _, o := range w.histories[index] {
				logf("register %d: %v", index, o)
			}
			failf("history of %v is not linearizable; see the log", getRegisterID(index))
		}
	}
}

// selectEffectiveOperations omits refused requests, and writes of unknown outcome
// whose value nobody saw: a history is linearizable with such a write only if it
// is without it.
func selectEffectiveOperations(history []*registerOperation) (operations []porcupine.Operation) {
	seenValues, isSelected := map[int64]bool{}, map[int64]bool{}
	for previousCount := -1; previousCount != len(operations); {
		previousCount = len(operations)
		for _, o := range slices.Backward(history) {
			if isSelected[o.callClock] || o.outcome == refused || o.outcome == unknown && !seenValues[o.writtenValue] {
				continue
			}
			isSelected[o.callClock], seenValues[o.readValue] = true, true
			operation := porcupine.Operation{Input: o, Call: o.callClock, Return: o.returnClock}
			if o.outcome == unknown {
				operation.Return = math.MaxInt64
			}
			operations = append(operations, operation)
		}
	}
	return operations
}

func (o *registerOperation) String() string {
	parts := []string{formatTime(o.callTime), formatTime(o.returnTime), o.routerName, string(o.outcome)}
	if o.isRead {
		parts = append(parts, fmt.Sprint("read ", o.readValue))
	}
	if o.isWrite {
		parts = append(parts, fmt.Sprint("write ", o.writtenValue))
	}
	return strings.Join(parts, " ")
}
