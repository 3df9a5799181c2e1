package cluster

import (
	"net"
	"slices"
	"strings"
	"testing"
)

func TestInvalidOptionsAreRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for expected, options := range map[string]Options{
		"--controllers 2":        {ControllerCount: 2},
		"--replication-factor 4": {ReplicationFactor: 4, StoreCount: 4},
		"--stores 2":             {StoreCount: 2},
		"--sql-port 70000":       {SQLPort: 70000},
		"--base-port 65530":      {BasePort: 65530},
		"overlaps":               {BasePort: 5000, SQLPort: 5003},
		"CPU":                    {CPUsPerStore: 5000},
		"address already in use": {SQLPort: listener.Addr().(*net.TCPAddr).Port},
		"no such file":           {Executable: "/nonexistent"},
		"exited":                 {Executable: "false"},
	} {
		options.Directory = t.TempDir()
		if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an error with %q", err, expected)
		}
	}
}

func FuzzCPUList(f *testing.F) {
	for _, text := range []string{"0", "0-3,8", "5,1-2,2", "3-1", "-1", "", "0-99999"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		cpus, err := ParseCPUList(text)
		if err != nil {
			return
		}
		if again, err := ParseCPUList(FormatCPUList(cpus)); err != nil || !slices.Equal(again, cpus) || cpus[0] < 0 {
			t.Errorf("%q parsed to %v, and after formatting to %v, %v", text, cpus, again, err)
		}
	})
}
