package testmysql

import (
	"strings"
	"testing"
)

func TestStartMySQLRunsVersion84(t *testing.T) {
	var version string
	if err := Open(t, StartMySQL(t)+"/").QueryRow("SELECT VERSION()").Scan(&version); err != nil {
		t.Fatal(err)
	}
	if !strings.HasPrefix(version, "8.4.") {
		t.Errorf("VERSION() = %q, expected 8.4", version)
	}
}
