package simdisk

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func readFile(t *testing.T, disk *Disk, name string) string {
	opened, err := disk.Open(name)
	if err != nil {
		return "missing"
	}
	content, err := io.ReadAll(opened)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestPowerLossKeepsOnlySyncedState(t *testing.T) {
	disk := New()
	directory, _ := disk.OpenDir("/")
	created, _ := disk.Create("a", vfs.WriteCategoryUnspecified)
	write := func(text string) func() error {
		return func() error {
			_, err := created.Write([]byte(text))
			return err
		}
	}
	for _, step := range []struct {
		name          string
		faults        Faults
		run           func() error
		expectedError error
		expected      string // Content of "a" after a power loss.
	}{
		{name: "write", run: write("1"), expected: "missing"},
		{name: "sync file", run: created.Sync, expected: "missing"},
		{name: "sync directory", run: directory.Sync, expected: "1"},
		{name: "write to a full disk", faults: Faults{IsFull: true}, run: write("x"), expectedError: syscall.ENOSPC, expected: "1"},
		{name: "write again", run: write("2"), expected: "1"},
		{name: "failed sync", faults: Faults{SyncErrorRate: 1}, run: created.Sync, expectedError: syscall.EIO, expected: "1"},
		{name: "sync after a failed sync", run: created.Sync, expected: "1\x00"},
		{name: "rename", run: func() error { return disk.Rename("a", "b") }, expected: "1\x00"},
		{name: "sync rename", run: directory.Sync, expected: "missing"},
	} {
		disk.SetFaults(step.faults)
		if err := step.run(); !errors.Is(err, step.expectedError) {
			t.Fatalf("%s: error %v, expected %v", step.name, err, step.expectedError)
		}
		if content := readFile(t, disk.CloneAfterPowerLoss(0), "a"); content != step.expected {
			t.Fatalf("%s: content %q, expected %q", step.name, content, step.expected)
		}
	}
	if content := readFile(t, disk, "b"); content != "12" {
		t.Fatalf("content %q without a power loss, expected \"12\"", content)
	}
}
