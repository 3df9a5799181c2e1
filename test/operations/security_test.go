package operations_test

import (
	"crypto/tls"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/certificates"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

// issueCertificate creates an authority and returns the directory of a certificate for 127.0.0.1.
func issueCertificate(t *testing.T) string {
	authority, directory := t.TempDir(), t.TempDir()
	for _, arguments := range [][]string{
		{"cert", "create-ca", "--ca-dir", authority},
		{"cert", "issue", "--ca-dir", authority, "--cert-dir", directory, "--host", "127.0.0.1"},
	} {
		output, err := clustertest.RunCommand(t, arguments...)
		require.NoError(t, err, output)
	}
	return directory
}

func findFreeAddress(t *testing.T) string { return "127.0.0.1:" + testenv.ReservePort(t) }

func startNode(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	command.Env, command.Stderr = append(os.Environ(), "HOTSPLIT_ROOT_PASSWORD=secret"), t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context kills it.
	return command
}

// Each command must fail before it opens a socket.
func TestAddressesOffLoopbackAreRefusedByDefault(t *testing.T) {
	t.Setenv("HOTSPLIT_CERT_DIR", "")
	t.Setenv("HOTSPLIT_ROOT_PASSWORD", "")
	directory, local, certificateDirectory := t.TempDir(), findFreeAddress(t), issueCertificate(t)
	for _, refused := range []struct {
		message   string
		arguments []string
	}{
		{"set --cert-dir", []string{"controller", "--data-dir", directory, "--listen", "0.0.0.0:0", "--advertise", local}},
		{"set --cert-dir", []string{"store", "--data-dir", directory, "--join", local, "--listen", local, "--http-listen", ":0"}},
		{"set --cert-dir", []string{"router", "--join", local, "--listen", ":0"}},
		{"set $HOTSPLIT_ROOT_PASSWORD", []string{"router", "--join", local, "--listen", ":0", "--cert-dir", certificateDirectory}},
		{"invalid --cert-dir", []string{"store", "--data-dir", directory, "--join", local, "--listen", local, "--advertise", "localhost:1", "--cert-dir", certificateDirectory}},
	} {
		output, err := clustertest.RunCommand(t, refused.arguments...)
		require.Error(t, err)
		require.Contains(t, output, refused.message, "%v", refused.arguments)
	}
}

// secureCluster is one controller, three stores and one router with mutual TLS.
type secureCluster struct {
	certificateDirectory, controllerAddress, sqlAddress string

	stores    []*exec.Cmd
	router    *exec.Cmd
	clientTLS *tls.Config
	db        *sql.DB // Logs in as root.
}

// startSecureCluster returns once the table shop.orders has two rows.
func startSecureCluster(t *testing.T) *secureCluster {
	dataDirectory := t.TempDir()
	c := &secureCluster{certificateDirectory: issueCertificate(t), controllerAddress: findFreeAddress(t), sqlAddress: findFreeAddress(t)}
	startMember := func(arguments ...string) *exec.Cmd {
		return startNode(t, append(arguments, "--cert-dir", c.certificateDirectory, "--join", c.controllerAddress)...)
	}
	startMember("controller", "--listen", c.controllerAddress, "--data-dir", filepath.Join(dataDirectory, "controller"))
	for index := range 3 {
		c.stores = append(c.stores, startMember("store", "--listen", findFreeAddress(t), "--memory", "128MiB", "--data-dir", filepath.Join(dataDirectory, fmt.Sprint(index))))
	}
	c.router = startMember("router", "--listen", c.sqlAddress)

	trusted, err := certificates.LoadConfig(c.certificateDirectory, "")
	require.NoError(t, err)
	c.clientTLS = &tls.Config{RootCAs: trusted.RootCAs, ServerName: "127.0.0.1"}
	c.db = c.openDatabase(t, "secret")
	for _, statement := range []string{"CREATE DATABASE IF NOT EXISTS shop", "CREATE TABLE IF NOT EXISTS shop.orders (id BIGINT PRIMARY KEY)", "REPLACE INTO shop.orders VALUES (1), (2)"} {
		clustertest.WaitUntil(t, waitTimeout, func() error {
			_, err := c.db.Exec(statement)
			return err
		})
	}
	return c
}

func (c *secureCluster) openDatabase(t *testing.T, password string) *sql.DB {
	config := mysql.NewConfig()
	config.User, config.Passwd, config.Addr, config.TLS = "root", password, c.sqlAddress, c.clientTLS
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	db := sql.OpenDB(connector)
	t.Cleanup(func() { db.Close() })
	return db
}

func TestClusterWithMutualTLS(t *testing.T) {
	c := startSecureCluster(t)
	controllerAddress, certificateDirectory := c.controllerAddress, c.certificateDirectory
	require.ErrorContains(t, c.openDatabase(t, "").Ping(), "Access denied")

	output, err := clustertest.RunCommand(t, "check", "--controllers", controllerAddress, "--cert-dir", certificateDirectory)
	require.NoError(t, err, output)
	require.Contains(t, output, "2 keys: 0 problems")

	// The hint ends the command before its timeout.
	output, err = clustertest.RunCommand(t, "status", "--controllers", controllerAddress)
	require.Error(t, err)
	require.Contains(t, output, "set --cert-dir")
	require.NotContains(t, output, "deadline exceeded")

	// A certificate of another authority is refused even if its holder trusts ours.
	foreignDirectory := issueCertificate(t)
	ownAuthority, err := os.ReadFile(filepath.Join(certificateDirectory, certificates.AuthorityFile))
	require.NoError(t, err)
	foreignAuthority, err := os.ReadFile(filepath.Join(foreignDirectory, certificates.AuthorityFile))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(foreignDirectory, certificates.AuthorityFile), append(ownAuthority, foreignAuthority...), 0o600))
	for _, security := range [][]string{{"--insecure"}, {"--cert-dir", foreignDirectory}} {
		output, err := clustertest.RunCommand(t, append([]string{"status", "--controllers", controllerAddress, "--timeout", "1s"}, security...)...)
		require.Error(t, err)
		require.Contains(t, output, "controller is unavailable")
	}
}
