package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// maxResourceSlice is how long one flow uses a resource before the next has its turn.
const maxResourceSlice = 10 * time.Millisecond

// resource is a store's CPU or link. Its flows take turns, and each passes its frames in order.
type resource struct {
	// unitDuration is the time for one unit of cost. While it is zero, the resource only adds up totalCost.
	unitDuration float64
	totalCost    int
	// prefersRaft gives Raft's flows their turns first, as on a store whose run queue is short.
	prefersRaft bool
	// drainsRaft lets Raft's flows pass all their frames in each turn, as on a store whose run queue is long.
	drainsRaft bool
	flows      []*resourceFlow // Those with frames, in the order of their turns.

	busyTime, sampledBusyTime time.Duration
	sampleTime                time.Time
}

type resourceFlow struct {
	id   flowID
	jobs []resourceJob
}

type resourceJob struct {
	frame     simnet.Frame
	remaining time.Duration
}

func (r *resource) sampleUtilization() float64 {
	utilization := float64(r.busyTime-r.sampledBusyTime) / float64(max(time.Since(r.sampleTime), 1))
	r.sampledBusyTime, r.sampleTime = r.busyTime, time.Now()
	return min(utilization, 1)
}

func (r *resource) enqueueFrame(frame simnet.Frame, cost int, deliver func(simnet.Frame)) {
	r.totalCost += cost
	id, job := flowID{frame.From, frame.To, frame.Method == protocol.MethodRaft}, resourceJob{frame, time.Duration(float64(cost) * r.unitDuration)}
	if index := slices.IndexFunc(r.flows, func(flow *resourceFlow) bool { return flow.id == id }); index >= 0 {
		r.flows[index].jobs = append(r.flows[index].jobs, job)
	} else if r.flows = append(r.flows, &resourceFlow{id, []resourceJob{job}}); len(r.flows) == 1 {
		go r.serveFlows(deliver)
	}
}

func (f *resourceFlow) getRemainingTime() (remaining time.Duration) {
	for _, job := range f.jobs {
		remaining += job.remaining
	}
	return remaining
}

func (r *resource) getTurnDuration(flow *resourceFlow) time.Duration {
	if r.drainsRaft && flow.id.isRaft {
		return max(flow.getRemainingTime(), maxResourceSlice)
	}
	return maxResourceSlice
}

func (r *resource) serveFlows(deliver func(simnet.Frame)) {
	for len(r.flows) > 0 {
		index := max(slices.IndexFunc(r.flows, func(flow *resourceFlow) bool { return r.prefersRaft && flow.id.isRaft }), 0)
		flow := r.flows[index]
		for budget := r.getTurnDuration(flow); budget > 0 && len(flow.jobs) > 0; {
			duration := min(flow.jobs[0].remaining, budget)
			time.Sleep(duration)
			r.busyTime, budget = r.busyTime+duration, budget-duration
			if job := &flow.jobs[0]; job.remaining == duration {
				deliver(job.frame)
				flow.jobs = flow.jobs[1:]
			} else {
				job.remaining -= duration
			}
		}
		if r.flows = slices.Delete(r.flows, index, index+1); len(flow.jobs) > 0 {
			r.flows = append(r.flows, flow)
		}
	}
}

// costFunction returns the host whose resource a frame uses, and the cost.
type costFunction func(simnet.Frame) (hostName string, cost int)

func isSuccessfulRead(frame simnet.Frame) bool {
	return isResponse(frame, protocol.MethodRead) && decodePayload[protocol.ReadResponse](frame).Failure == nil
}

// getLinkCost counts what a store sends. A read's row counts as rowReplyBytes, and other payloads as an eighth of their size.
func getLinkCost(frame simnet.Frame) (hostName string, cost int) {
	if isSuccessfulRead(frame) {
		return frame.From, rowReplyBytes
	}
	return frame.From, transport.HeaderBytes + len(frame.Payload)/8
}

// getCPUCost counts what a store receives, and its replies to routers. A refused read costs a quarter of a served one. The load and
// the CPUs are scaled down by scaleFactor, but not the rates of probes and of Raft's messages without entries, so those cost less.
func getCPUCost(frame simnet.Frame) (hostName string, cost int) {
	const requestCost, readCost, entryCost, scaleFactor = 1000, 3000, 150, 40
	switch {
	case strings.HasPrefix(frame.To, "router") && isSuccessfulRead(frame):
		return frame.From, readCost
	case strings.HasPrefix(frame.To, "router"):
		return frame.From, 0
	case frame.Method == protocol.MethodRaft:
		for _, message := range decodePayload[protocol.RaftBatch](frame).Messages {
			for _, entry := range message.Entries {
				cost += min(len(entry.Data), entryCost) + len(entry.Data)
			}
		}
		return frame.To, cost + (requestCost+len(frame.Payload))/scaleFactor
	case len(frame.Payload) > 0 && (frame.Method == protocol.MethodRead || frame.Method == protocol.MethodWrite):
		return frame.To, requestCost
	}
	return frame.To, requestCost/scaleFactor + len(frame.Payload)
}

// addResources gives each store a resource that the frames between stores and routers pass.
func (r *recoveryRun) addResources(getCost costFunction) map[string]*resource {
	frames, resources := make(chan simnet.Frame, 1<<16), map[string]*resource{}
	for _, n := range r.stores {
		resources[n.name] = &resource{sampleTime: time.Now()}
	}
	arrivalTimes := map[flowID]time.Time{}
	deliver := func(frame simnet.Frame) { // The end of a delay must not reorder frames.
		id := flowID{from: frame.From, to: frame.To}
		arrivalTimes[id] = getLater(arrivalTimes[id], time.Now().Add(propagationTime/2+r.getDelay(frame)))
		frame.DeliverAfter(time.Until(arrivalTimes[id]))
	}
	go func() { // The goroutines of a resource must not belong to a store's process, which a trigger may stop.
		for frame := range frames {
			if hostName, cost := getCost(frame); resources[hostName] != nil {
				resources[hostName].enqueueFrame(frame, cost, deliver)
			} else {
				deliver(frame)
			}
		}
	}()
	r.intercept = func(frame simnet.Frame) bool {
		isDataHost := func(name string) bool { return strings.HasPrefix(name, "store") || strings.HasPrefix(name, "router") }
		isLimited := isDataHost(frame.From) && isDataHost(frame.To)
		if isLimited {
			frames <- frame
		} else {
			frame.StallConnection(r.getDelay(frame))
		}
		return isLimited
	}
	return resources
}
