package main

import (
	"fmt"
	"io"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

type downNodeView struct {
	Node    string `json:"node"`
	Address string `json:"address"`
	// Since is zero if the controller has not recorded the failure yet.
	Since time.Time `json:"since,omitzero"`
}

// listDownNodes takes stores and controllers from view, which is newer than the controller's records.
func listDownNodes(view *statusView, records []*protocol.NodeLiveness) []downNodeView {
	nodes, downTimes := []downNodeView{}, map[string]time.Time{}
	for _, record := range records {
		downTimes[record.Address] = time.Unix(0, record.DownUnixNanoseconds)
	}
	addNode := func(name, address string) { nodes = append(nodes, downNodeView{name, address, downTimes[address]}) }
	for _, member := range view.Controllers {
		if !member.IsUp {
			addNode("controller", member.Address)
		}
	}
	for _, store := range view.Stores {
		if store.State == "down" || store.State == "dead" {
			addNode(fmt.Sprint("store ", store.ID), store.Address)
		}
	}
	for _, record := range records {
		if record.Kind == "router" {
			addNode("router", record.Address)
		}
	}
	return nodes
}

func printDownNodes(output io.Writer, nodes []downNodeView) {
	for _, node := range nodes {
		fmt.Fprintf(output, "%s at %s is down", node.Node, escapeText(node.Address))
		if !node.Since.IsZero() {
			fmt.Fprint(output, " since ", node.Since.Format(time.DateTime))
		}
		fmt.Fprintln(output)
	}
}
