//go:build linux

package peers

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// startHotsplit starts the default cluster: three controllers, three stores and
// one router, all on the system's CPUs.
func startHotsplit(ctx context.Context, s *System, storeArguments ...string) error {
	pinning := []string{"--cpus", s.CPUs}
	started, err := cluster.Start(ctx, cluster.Options{
		Executable: s.HotsplitExecutable, Directory: s.Directory, SQLPort: s.FirstPort, BasePort: s.FirstPort + 1,
		ExtraArguments: map[cluster.Role][]string{cluster.RoleController: pinning, cluster.RoleStore: append(storeArguments, pinning...), cluster.RoleRouter: pinning},
	})
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, started.Kill)
	s.PIDs = started.BuildManifest().GroupPIDsByRole()
	s.Driver = s.newMySQLDriver(0)
	return nil
}

func (s *System) newMySQLDriver(index int) *mysqlclient.Driver {
	return &mysqlclient.Driver{Addresses: []string{s.getAddress(index)}, User: "root", Database: mysqlclient.DefaultDatabase, TextProtocol: s.TextProtocol}
}
