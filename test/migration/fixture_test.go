package migration

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const waitTimeout = 2 * time.Minute

// migration is the import of one database, which has the same name in each source and in the cluster.
type migration struct {
	t        testing.TB
	cluster  *clustertest.Cluster
	database string
	user     string // The importer's account.
	servers  []*testmysql.Source
	// Each of sources has one connection, so its session variables last.
	sources []*sql.DB
	target  *sql.DB
}

func startSmallCluster(t testing.TB) *clustertest.Cluster {
	return clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1})
}

// newMigration creates database in each server, and runs statements there.
func newMigration(t testing.TB, c *clustertest.Cluster, database string, servers []*testmysql.Source, statements ...string) *migration {
	m := &migration{t: t, cluster: c, database: database, user: "root", servers: servers, target: testmysql.Open(t, c.FormatDSN(0, database))}
	for _, server := range servers {
		testmysql.Execute(t, server.Open(t, ""), "CREATE DATABASE "+database)
		source := server.Open(t, database)
		source.SetMaxOpenConns(1)
		testmysql.Execute(t, source, statements...)
		m.sources = append(m.sources, source)
	}
	return m
}

// execute runs statements in the first source.
func (m *migration) execute(statements ...string) {
	m.t.Helper()
	testmysql.Execute(m.t, m.sources[0], statements...)
}

// importer is a process of "hotsplit import".
type importer struct {
	t          testing.TB
	process    *os.Process
	outputPath string
	exited     chan struct{}
	exitErr    error // Set before exited is closed.
}

func (m *migration) startImporter(flags ...string) *importer {
	arguments := append([]string{"import", "--dir", m.cluster.Directory}, flags...)
	for _, server := range m.servers {
		arguments = append(arguments, "--from", fmt.Sprintf("mysql://%s@%s/%s", m.user, server.Address, m.database))
	}
	p := &importer{t: m.t, outputPath: filepath.Join(m.t.TempDir(), "output"), exited: make(chan struct{})}
	output, err := os.Create(p.outputPath)
	require.NoError(m.t, err)
	defer output.Close()
	command := exec.Command(clustertest.BuildBinary(m.t), arguments...)
	command.Stdout, command.Stderr = output, output
	require.NoError(m.t, command.Start())
	p.process = command.Process
	go func() {
		p.exitErr = command.Wait()
		close(p.exited)
	}()
	m.t.Cleanup(func() {
		if p.kill(); m.t.Failed() {
			m.t.Logf("output of import %s:\n%s", flags, p.readOutput())
		}
	})
	return p
}

// startFollowing returns once the copy is complete.
func (m *migration) startFollowing(flags ...string) *importer {
	p := m.startImporter(append(flags, "--follow")...)
	p.waitForOutput("following from")
	return p
}

func (p *importer) kill() {
	_ = p.process.Kill()
	<-p.exited
}

func (p *importer) readOutput() string {
	output, err := os.ReadFile(p.outputPath)
	require.NoError(p.t, err)
	return string(output)
}

func (p *importer) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// waitUntil fails at once if the importer exits before check returns nil.
func (p *importer) waitUntil(check func() error) {
	p.t.Helper()
	clustertest.WaitUntil(p.t, waitTimeout, func() error {
		hasExited := p.hasExited()
		err := check()
		if err != nil && hasExited {
			p.t.Fatalf("the importer has exited: %v", err)
		}
		return err
	})
}

func (p *importer) waitForOutput(text string) {
	p.t.Helper()
	p.waitUntil(func() error {
		if !strings.Contains(p.readOutput(), text) {
			return fmt.Errorf("the output lacks %q", text)
		}
		return nil
	})
}

func (p *importer) waitForExit() error {
	p.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(waitTimeout):
		p.t.Fatal("the importer has not exited")
	}
	return p.exitErr
}

// requireFailure waits for an exit with an error that has texts, and returns the flags that it suggests.
func (p *importer) requireFailure(texts ...string) (skipFlags []string) {
	p.t.Helper()
	require.Error(p.t, p.waitForExit())
	lines := strings.Split(strings.TrimSpace(p.readOutput()), "\n")
	for _, text := range texts {
		require.Contains(p.t, lines[len(lines)-1], text)
	}
	for _, match := range regexp.MustCompile(`(--\w+-transaction) '(.*?)'`).FindAllStringSubmatch(lines[len(lines)-1], -1) {
		skipFlags = append(skipFlags, match[1:]...)
	}
	return skipFlags
}

// listRows returns the sorted rows of a query in all of databases.
func listRows(query string, databases ...*sql.DB) (lines []string, err error) {
	for _, database := range databases {
		rows, err := database.Query(query)
		if err != nil {
			return nil, err
		}
		part, err := testmysql.FormatRows(rows, "|")
		if err != nil {
			return nil, err
		}
		lines = append(lines, part...)
	}
	slices.Sort(lines)
	return lines, nil
}

// compareTables compares the tables' names and rows by SQL, independently of --verify.
func (m *migration) compareTables() error {
	compare := func(query string, sources ...*sql.DB) ([]string, error) {
		expected, sourceErr := listRows(query, sources...)
		stored, targetErr := listRows(query, m.target)
		if err := errors.Join(sourceErr, targetErr); err != nil || slices.Equal(expected, stored) {
			return expected, err
		}
		index := 0
		for index < min(len(expected), len(stored)) && expected[index] == stored[index] {
			index++
		}
		return nil, fmt.Errorf("%s: %d rows in the sources and %d in the cluster; the first difference is %.2000q against %.2000q",
			query, len(expected), len(stored), append(expected, "")[index], append(stored, "")[index])
	}
	tables, err := compare("SHOW TABLES", m.sources[0])
	for index := 0; index < len(tables) && err == nil; index++ {
		_, err = compare("SELECT * FROM "+tables[index], m.sources...)
	}
	return err
}

// requireApplied runs statements in the first source, and waits until the cluster equals the sources.
func (m *migration) requireApplied(p *importer, statements ...string) {
	m.t.Helper()
	m.execute(statements...)
	p.waitUntil(m.compareTables)
}

func (m *migration) requireVerified() {
	m.t.Helper()
	p := m.startImporter("--verify")
	require.NoError(m.t, p.waitForExit())
	require.Contains(m.t, p.readOutput(), "no differences")
}
