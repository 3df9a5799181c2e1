package operations_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func (s *shop) listZoneStores(zone string) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(s.Stores), func(node *cluster.Node) bool { return node.Zone != zone })
}

// waitForMetrics returns the controllers' metrics once they match each of patterns.
func (s *shop) waitForMetrics(patterns ...string) (metrics string) {
	clustertest.WaitUntil(s.t, waitTimeout, func() error {
		metrics = ""
		for _, node := range s.Controllers {
			response, err := http.Get("http://" + node.HTTPAddress + "/metrics")
			require.NoError(s.t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(s.t, err)
			require.NoError(s.t, response.Body.Close())
			metrics += string(body)
		}
		for _, pattern := range patterns {
			if !regexp.MustCompile(`(?m)^hotsplit_controller_` + pattern + `$`).MatchString(metrics) {
				return fmt.Errorf("no metric matches %s", pattern)
			}
		}
		return nil
	})
	return metrics
}

// requireAlertSeries requires that metrics has each metric and state that the alerting rules select.
func requireAlertSeries(t *testing.T, metrics string) {
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	selectors := regexp.MustCompile(`(hotsplit_\w+)(?:\{state=~?"([^"]+)"\})?`).FindAllStringSubmatch(string(rules), -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		for state := range strings.SplitSeq(selector[2], "|") {
			require.Regexp(t, fmt.Sprintf(`(?m)^%s\b.*%s`, selector[1], state), metrics)
		}
	}
}

func TestZonesRestartInTurnWithCheckStop(t *testing.T) {
	s := startShop(t, cluster.Options{StoreCount: 6, ZoneCount: 3})
	s.runCommand("settings", "--store-dead-timeout", "30s")
	first, second := s.Stores[0].Zone, s.Stores[1].Zone
	requireRefusal := func(expected string, arguments ...string) {
		output, err := s.tryCommand(append([]string{"store", "check-stop"}, arguments...)...)
		require.Error(t, err, output)
		require.Contains(t, output, expected)
	}
	stopZone := func(zone string) {
		require.Contains(t, s.runCommand("store", "check-stop", "--wait", waitTimeout.String(), "--zone", zone), "every partition stays available")
		for _, node := range s.listZoneStores(zone) {
			require.NoError(t, node.Stop())
		}
	}
	requireRefusal("unknown zone", "--zone", "absent")
	requireRefusal("unknown store", "99")
	requireRefusal("8 partitions would have no majority", "--zone", first, "--zone", second)
	s.waitForStatusText("would not survive the loss of one more store: 0, of one more zone: 0")

	stopZone(first)
	requireRefusal("8 partitions would have no majority", "--zone", second)
	requireRefusal("would have no majority", s.Stores[1].Address, s.Stores[4].Address)
	s.waitForStatusText("down; rebuilt in the other zones in 5h59m")
	s.waitForStatusText("would not survive the loss of one more store: 8, of one more zone: 8")
	requireAlertSeries(t, s.waitForMetrics(`zone_stores\{state="running",zone="`+first+`"\} 0`,
		`zone_critical_partitions\{zone="`+second+`"\} 8`, `partitions\{state="at_zone_risk"\} 8`, `partitions\{state="unavailable"\} 0`))
	s.waitForVoterCount(2)
	s.cutPower(s.listZoneStores(first)...)
	s.Restart(s.listZoneStores(first)...)

	stopZone(second)
	s.waitForOrders()
	s.Restart(s.listZoneStores(second)...)
	s.waitForMetrics(`partitions\{state="at_zone_risk"\} 0`, `partitions\{state="under_replicated"\} 0`)
	require.Empty(t, s.verifyOrders())
	require.NotContains(t, s.runCommand("events"), "is dead")
}

// waitForRemedy returns the arguments of the command that status prints for node, once that has the given form.
func (s *shop) waitForRemedy(node *cluster.Node, pattern string) (arguments []string) {
	clustertest.WaitUntil(s.t, waitTimeout, func() error {
		output, _ := s.tryCommand("status")
		match := regexp.MustCompile(regexp.QuoteMeta(node.Address) + ` is missing.*\n.*gone for good: hotsplit (` + pattern + `)\n`).FindStringSubmatch(output)
		if match == nil {
			return fmt.Errorf("expected %q for %s in the status:\n%s", pattern, node.Address, output)
		}
		arguments = strings.Fields(match[1])
		return nil
	})
	return arguments
}

func TestStatusPrintsTheCommandForASecondLostStore(t *testing.T) {
	s := startShop(t, cluster.Options{})
	s.Stores[2].Kill()
	s.waitForVoterCount(2)
	s.Stores[1].Kill()
	arguments := s.waitForRemedy(s.Stores[1], `store forget \d+`)
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if events := s.runCommand("events"); !strings.Contains(events, "8 partitions of shop.orders cannot serve") {
			return fmt.Errorf("no event names the table:\n%s", events)
		}
		return nil
	})
	s.runCommand(arguments...)
	s.waitForOrders()
	s.Restart(s.Stores[2])
	s.verifyOrders()
}

func TestStatusPrintsTheCommandsForTwoStoresMissingAfterAPowerLoss(t *testing.T) {
	s := startShop(t, cluster.Options{StoreCount: 5})
	s.runCommand("settings", "--store-dead-timeout", "1h")
	s.Execute(s.db, "CREATE TABLE carts (id BIGINT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 40")
	s.cutPower(s.Stores...)
	require.NoError(t, s.StartNodes(s.Stores[2:]...))
	for _, node := range s.Stores[:2] {
		s.runCommand(s.waitForRemedy(node, `store forget --partial \d+`)...)
	}
	// Only the partitions that have both stores remain.
	s.waitForRemedy(s.Stores[0], `store forget --force \d+`)
	s.waitForRemedy(s.Stores[1], `store forget --force \d+`)
	require.NoError(t, s.Stores[0].Start())
	s.waitForStatusText("unavailable: 0,")
	s.waitForOrders()
	s.Restart(s.Stores[1])
	s.waitUntilReplicated()
	s.verifyOrders()
}
