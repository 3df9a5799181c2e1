package temporal

import (
	"archive/zip"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryZoneOfGoIgnoresLetterCase(t *testing.T) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	archive, err := zip.OpenReader(filepath.Join(strings.TrimSpace(string(root)), "lib/time/zoneinfo.zip"))
	require.NoError(t, err)
	defer archive.Close()
	require.NotEmpty(t, archive.File)
	for _, file := range archive.File {
		location, found := LoadZone(strings.ToLower(file.Name))
		require.True(t, found, "zonenames.txt lacks %s; run go generate", file.Name)
		require.Equal(t, file.Name, location.String())
	}
}
