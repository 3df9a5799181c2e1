package changefeed

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

const testKeyID, testSecret = "test-key-id", "test-secret-of-the-archive"

// startS3Server runs SeaweedFS on loopback, and returns the location of an empty bucket.
func startS3Server(t *testing.T) (string, *os.Process) {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, testKeyID, testSecret), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-dir=" + directory, "-master.peers=none",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	port := testenv.ReservePort(t)
	arguments = append(arguments, "-s3.port="+port)
	for _, name := range []string{"s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		arguments = append(arguments, "-"+name+"="+testenv.ReservePort(t))
	}
	server := exec.CommandContext(t.Context(), testenv.FindProgram(t, "seaweedfs", "weed"), arguments...)
	server.Dir = directory
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test kills it.
	endpoint := "127.0.0.1:" + port
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(testKeyID, testSecret, ""), MaxRetries: 1})
	require.NoError(t, err)
	clustertest.WaitUntil(t, waitTimeout, func() error { return client.MakeBucket(t.Context(), "archive", minio.MakeBucketOptions{}) })
	return "s3://archive/some/prefix?endpoint=http://" + endpoint, server.Process
}

func TestArchiveInS3(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", testKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", testSecret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	location, server := startS3Server(t)
	f := startFixture(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1, Archive: &location})
	f.createShop()
	first, load := f.readStatus(f.db), f.startLoad()
	load.waitForCommits(t, 50)
	require.NoError(t, server.Signal(syscall.SIGSTOP)) // Writes continue while the archive does not answer.
	load.waitForCommits(t, 200)
	require.NoError(t, server.Signal(syscall.SIGCONT))
	load.stop()
	consumer := newShopConsumer()
	require.NoError(t, consumer.consumeUntil(f, f.readStatus(f.db)))
	consumer.requireEqualTables(t, f)
	testDocumentedUndo(t, f)
	testLargeTransactions(t, f)

	last := f.insertInSegments(1)[0]
	f.runSettings("--archive-retention", "1s")
	f.waitForPurge(last)
	f.requireFatalError(first, 0, "has expired|no longer has")

	for _, location := range []string{"s3://id:" + testSecret + "@archive", "s3://archive?secret=" + testSecret, "ftp://id:" + testSecret + "@127.0.0.1"} {
		output, err := clustertest.RunCommand(t, "settings", "--dir", f.Directory, "--archive", location)
		require.Error(t, err)
		require.Contains(t, output, "invalid archive location")
		require.NotContains(t, output, testSecret)
	}
	for _, node := range f.ListNodes() {
		require.NotContains(t, node.ReadLogTail(10000), testSecret)
	}
}
