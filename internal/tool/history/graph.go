package history

import (
	"cmp"
	"slices"
	"sort"
)

// graph holds the successors of each node.
type graph [][]int

// buildDependencyGraph has node i for committed[i]. Further nodes form a chain of
// acknowledgement times, which represents real-time order with O(n) edges.
func buildDependencyGraph(committed []*Transaction, writers map[versionKey]int) graph {
	var acknowledged []int
	for index, transaction := range committed {
		if transaction.Outcome == Acknowledged {
			acknowledged = append(acknowledged, index)
		}
	}
	slices.SortFunc(acknowledged, func(a, b int) int { return cmp.Compare(committed[a].End, committed[b].End) })
	g := make(graph, len(committed)+len(acknowledged))
	for rank, index := range acknowledged {
		g.addEdge(index, len(committed)+rank)
		if rank > 0 {
			g.addEdge(len(committed)+rank-1, len(committed)+rank)
		}
	}
	for index, transaction := range committed {
		if rank := sort.Search(len(acknowledged), func(i int) bool { return committed[acknowledged[i]].End >= transaction.Start }); rank > 0 {
			g.addEdge(len(committed)+rank-1, index)
		}
		// A writer read the previous version, so these edges order the writes too.
		for _, read := range transaction.Reads {
			if writer, ok := writers[versionKey{read.Row, read.Version}]; ok {
				g.addEdge(writer, index)
			}
			if overwriter, ok := writers[versionKey{read.Row, read.Version + 1}]; ok {
				g.addEdge(index, overwriter)
			}
		}
	}
	return g
}

func (g graph) addEdge(from, to int) {
	if from != to {
		g[from] = append(g[from], to)
	}
}

// findCycle returns the nodes of a short cycle, or nil if there is none.
func (g graph) findCycle() []int {
	const unvisited, active, finished = 0, 1, 2
	states := make([]uint8, len(g))
	var visit func(node int) (nodeOnCycle int)
	visit = func(node int) int {
		states[node] = active
		for _, next := range g[node] {
			switch states[next] {
			case active:
				return next
			case unvisited:
				if found := visit(next); found >= 0 {
					return found
				}
			}
		}
		states[node] = finished
		return -1
	}
	for node := range g {
		if states[node] == unvisited {
			if found := visit(node); found >= 0 {
				return g.findShortestCycle(found)
			}
		}
	}
	return nil
}

// findShortestCycle searches breadth first. start must be on a cycle.
func (g graph) findShortestCycle(start int) []int {
	parents := make(map[int]int)
	for queue := []int{start}; ; queue = queue[1:] {
		for _, next := range g[queue[0]] {
			if next == start {
				cycle := []int{queue[0]}
				for node := queue[0]; node != start; node = parents[node] {
					cycle = append(cycle, parents[node])
				}
				slices.Reverse(cycle)
				return cycle
			}
			if _, ok := parents[next]; !ok {
				parents[next], queue = queue[0], append(queue, next)
			}
		}
	}
}
