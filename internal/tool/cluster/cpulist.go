package cluster

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const maxCPUCount = 1024

// FormatCPUList renders ascending CPU numbers in the kernel's form, such as "0-3,8".
func FormatCPUList(cpus []int) string {
	var ranges []string
	for start := 0; start < len(cpus); {
		end := start
		for end+1 < len(cpus) && cpus[end+1] == cpus[end]+1 {
			end++
		}
		text := strconv.Itoa(cpus[start])
		if end > start {
			text += "-" + strconv.Itoa(cpus[end])
		}
		ranges = append(ranges, text)
		start = end + 1
	}
	return strings.Join(ranges, ",")
}

// ParseCPUList returns the distinct CPU numbers of a list in ascending order.
func ParseCPUList(text string) ([]int, error) {
	var cpus []int
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUCount {
			return nil, fmt.Errorf("invalid CPU list %q: expected numbers and ranges below %d, such as 0-3,8", text, maxCPUCount)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	slices.Sort(cpus)
	return slices.Compact(cpus), nil
}
