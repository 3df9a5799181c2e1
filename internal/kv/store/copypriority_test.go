package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopyPriorityEndsWithTheCopies(t *testing.T) {
	var p copyPriority
	p.extend(time.Millisecond)
	require.False(t, p.isActive(time.Millisecond), "a copy without a hot split has no priority")
	p.start(time.Second)
	require.True(t, p.isActive(time.Second))
	p.extend(time.Second + 100*time.Millisecond)
	require.True(t, p.isActive(time.Second+copyPriorityTimeout))
	require.False(t, p.isActive(time.Second+100*time.Millisecond+copyPriorityTimeout))
}

func TestCopyPriorityLeavesMostOfTheTimeToCompactions(t *testing.T) {
	const step, duration = 10 * time.Millisecond, 10 * minCopyPriorityInterval
	var p copyPriority
	var activeDuration time.Duration
	for now := time.Duration(0); now < duration; now += step {
		p.start(now)
		if p.extend(now); p.isActive(now) {
			activeDuration += step
		}
	}
	require.Equal(t, duration/4, activeDuration)
}

func TestOnlyBusyEarlierCopiesDelayACopy(t *testing.T) {
	future, past := time.Now().Add(time.Hour), time.Now().Add(-time.Hour)
	waiting := &snapshotSession{snapshotReader: viewReader{}, sequence: 5, userCount: 1}
	sources := snapshotSources{sessions: map[uint64]*snapshotSession{
		1: {snapshotReader: viewReader{}, sequence: 1, lastUse: past, userCount: 1},
		2: {snapshotReader: viewReader{}, sequence: 2, lastUse: future},
		3: {snapshotReader: viewReader{}, sequence: 3, lastUse: past},
		4: {snapshotReader: &relay{}, sequence: 4, userCount: 1},
		5: waiting,
		6: {snapshotReader: viewReader{}, sequence: 6, userCount: 1},
	}}
	require.Equal(t, 2, sources.countEarlierCopies(waiting))
}
