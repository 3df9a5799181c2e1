package controller

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const maxListedGroupCount = 8

// availabilityLog holds the names of table groups with unavailable partitions.
type availabilityLog struct {
	sampled  []string // At the previous sample.
	reported []string // In an event, since all partitions were last available.
	// The numbers of unavailable partitions at the previous sample, and in the last such event.
	sampledCount, reportedCount int
}

// observeAvailability records an event once a table group has been unavailable in two consecutive samples,
// which outlasts an election, once two samples agree on more partitions than were reported, and once no group is.
func (m *monitor) observeAvailability(overview *protocol.Overview) {
	log, names := &m.availability, overview.UnavailableGroups
	isNew := func(name string) bool {
		return slices.Contains(log.sampled, name) && !slices.Contains(log.reported, name)
	}
	var description string
	var groupID uint32
	count := int(overview.Sample.UnavailableCount)
	hasGrown := log.reported != nil && len(names) > 0 && count == log.sampledCount && count > log.reportedCount
	if hasGrown || slices.ContainsFunc(names, isNew) {
		listed := strings.Join(names[:min(len(names), maxListedGroupCount)], ", ")
		if len(names) > maxListedGroupCount {
			listed += fmt.Sprintf(" and %d more", len(names)-maxListedGroupCount)
		}
		description = fmt.Sprintf("%s of %s cannot serve", english.Plural(count, "partition", ""), listed)
		log.reportedCount = count
		for id, name := range overview.GroupNames {
			if name == names[max(slices.IndexFunc(names, isNew), 0)] {
				groupID = id
			}
		}
		log.reported = slices.Compact(slices.Sorted(slices.Values(slices.Concat(log.reported, names))))
	} else if len(names) == 0 && log.reported != nil {
		description, log.reported = "all partitions serve again", nil
	}
	if log.sampled, log.sampledCount = names, count; description != "" {
		m.state.queueEvent(&protocol.ClusterEvent{Kind: "availability", GroupId: groupID, Description: description})
	}
}
