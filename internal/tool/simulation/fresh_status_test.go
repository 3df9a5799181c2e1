package simulation

import "testing"

func TestFreshStatusShowsAStoreThatJustLostItsReplicas(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		c := startCluster(newDefaultOptions())
		victim := chooseOne(c.stores...)
		requireUnderReplication := func(fault string) {
			ctx, cancel := newCallContext()
			defer cancel()
			status, err := c.control.GetFreshStatus(ctx)
			if requireSuccess("get the status", err); status.UnderReplicatedCount == 0 {
				failf("no partition is under-replicated just after %s %s", victim.name, fault)
			}
		}
		waitUntil("start", recoveryTimeout, c.checkHealth)
		victim.kill()
		requireUnderReplication("was killed")
		victim.start()
		waitUntil("recover", recoveryTimeout, c.checkHealth)

		c.intercept = isSnapshotOpening
		victim.kill()
		for _, name := range []string{"tables", "log"} {
			requireSuccess("delete "+name, victim.disk.RemoveAll(dataDirectory+"/"+name))
		}
		victim.start()
		requireUnderReplication("lost its tables")
		c.verifyAndReport()
	})
}
