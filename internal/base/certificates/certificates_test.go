package certificates

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIssuedCertificateIsValidOnlyForItsHostsAndAuthority(t *testing.T) {
	authority, otherAuthority, node := t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, CreateAuthority(authority, time.Hour))
	require.NoError(t, CreateAuthority(otherAuthority, time.Hour))
	require.NoError(t, IssueCertificate(authority, node, []string{"db1.example", "127.0.0.1"}, time.Hour))
	for _, host := range []string{"db1.example", "127.0.0.1", ""} {
		_, err := LoadConfig(node, host)
		require.NoError(t, err)
	}
	_, err := LoadConfig(node, "db2.example")
	require.ErrorContains(t, err, "not db2.example")

	information, err := os.Stat(filepath.Join(node, NodeKeyFile))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), information.Mode())

	require.NoError(t, os.Rename(filepath.Join(otherAuthority, AuthorityFile), filepath.Join(node, AuthorityFile)))
	_, err = LoadConfig(node, "")
	require.ErrorContains(t, err, "unknown authority")
}

func TestInvalidRequestsWriteNothing(t *testing.T) {
	authority, node := t.TempDir(), t.TempDir()
	require.NoError(t, CreateAuthority(authority, time.Hour))
	require.ErrorContains(t, CreateAuthority(authority, time.Hour), "is not overwritten")
	require.ErrorContains(t, IssueCertificate(authority, node, []string{"db1:7000"}, time.Hour), "without a port")
	require.ErrorContains(t, IssueCertificate(authority, node, nil, 0), "positive duration")
	require.ErrorContains(t, IssueCertificate(node, node, nil, time.Hour), "load the certificate authority")
	entries, err := os.ReadDir(node)
	require.NoError(t, err)
	require.Empty(t, entries)
}
