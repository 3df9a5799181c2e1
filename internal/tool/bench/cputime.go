package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// generatorGroup names this process in Result.CPUSeconds.
const generatorGroup = "generator"

// measureCPU records the CPU time of each group of processes from the end of the
// warm-up until ctx ends. It omits a group in which any process is missing.
func (r *Run) measureCPU(ctx context.Context) {
	if wait.Sleep(ctx, time.Until(r.start.Add(r.config.Workload.Warmup))) != nil {
		return
	}
	groups := map[string][]int{generatorGroup: {os.Getpid()}}
	maps.Copy(groups, r.config.ServerPIDs)
	before := readCPUSeconds(groups)
	<-ctx.Done()
	r.result.CPUSeconds = make(map[string]float64)
	for name, seconds := range readCPUSeconds(groups) {
		if secondsBefore, ok := before[name]; ok {
			r.result.CPUSeconds[name] = seconds - secondsBefore
		}
	}
	r.result.IsCPUIncomplete = len(r.result.CPUSeconds) < len(groups)
}

func readCPUSeconds(groups map[string][]int) map[string]float64 {
	seconds := make(map[string]float64)
	for name, pids := range groups {
		for _, pid := range pids {
			used, err := ReadCPUTime(pid)
			if err != nil {
				delete(seconds, name)
				break
			}
			seconds[name] += used.Seconds()
		}
	}
	return seconds
}

// ReadCPUTime returns the user and system time of a process, from Linux's /proc.
func ReadCPUTime(pid int) (time.Duration, error) {
	const (
		tick          = 10 * time.Millisecond // USER_HZ is 100 on every architecture.
		userTimeIndex = 11                    // Counted from the field after the command name.
	)
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, err
	}
	fields := strings.Fields(string(data[strings.LastIndexByte(string(data), ')')+1:]))
	if len(fields) <= userTimeIndex+1 {
		return 0, fmt.Errorf("/proc/%d/stat has only %d fields", pid, len(fields))
	}
	userTicks, userErr := strconv.ParseInt(fields[userTimeIndex], 10, 64)
	systemTicks, systemErr := strconv.ParseInt(fields[userTimeIndex+1], 10, 64)
	return time.Duration(userTicks+systemTicks) * tick, errors.Join(userErr, systemErr)
}
