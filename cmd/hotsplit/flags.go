package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// connectionFlags select the cluster that a client command works on: a local
// cluster's directory, or explicit addresses.
type connectionFlags struct {
	securityFlags
	clusterDirectory    string
	controllerAddresses []string
	sqlAddresses        []string
	user                string
	password            string
}

// addControllerFlags adds --dir, --controllers, --cert-dir and --insecure.
func (f *connectionFlags) addControllerFlags(command *cobra.Command) {
	f.addDirectoryFlag(command)
	command.Flags().StringSliceVar(&f.controllerAddresses, "controllers", nil, "controller `addresses` (host:port, comma-separated)")
	f.addSecurityFlags(command)
}

// addSQLFlags adds --dir, --sql, --user and --password.
func (f *connectionFlags) addSQLFlags(command *cobra.Command) {
	f.addDirectoryFlag(command)
	flags := command.Flags()
	flags.StringSliceVar(&f.sqlAddresses, "sql", nil, "router `addresses` (host:port, comma-separated; default 127.0.0.1:4000)")
	flags.StringVar(&f.user, "user", "root", "SQL user")
	flags.StringVar(&f.password, "password", "", "SQL password (default $HOTSPLIT_PASSWORD)")
}

func (f *connectionFlags) addDirectoryFlag(command *cobra.Command) {
	if command.Flags().Lookup("dir") == nil {
		command.Flags().StringVar(&f.clusterDirectory, "dir", "", "`directory` of a running local cluster; supplies its addresses")
	}
}

func (f *connectionFlags) resolveControllerAddresses() ([]string, error) {
	if len(f.controllerAddresses) > 0 {
		return f.controllerAddresses, nil
	}
	if f.clusterDirectory == "" {
		return nil, errors.New("no cluster selected: set --dir to a local cluster's directory or --controllers to host:port")
	}
	return f.readAddresses(cluster.RoleController)
}

// connectController returns a client and its pool, which the caller must close.
func (f *connectionFlags) connectController() (*transport.Pool, *controlclient.Client, error) {
	addresses, err := f.resolveControllerAddresses()
	if err != nil {
		return nil, nil, err
	}
	tlsConfig, err := f.loadTLS("", addresses...)
	if err != nil {
		return nil, nil, err
	}
	pool := transport.NewPool(transport.TCP{TLS: tlsConfig})
	return pool, controlclient.New(pool, addresses), nil
}

func (f *connectionFlags) resolveSQLAddresses() ([]string, error) {
	if len(f.sqlAddresses) > 0 {
		return f.sqlAddresses, nil
	}
	if f.clusterDirectory == "" {
		return []string{fmt.Sprintf("127.0.0.1:%d", cluster.DefaultSQLPort)}, nil
	}
	return f.readAddresses(cluster.RoleRouter)
}

func (f *connectionFlags) resolvePassword() string {
	if f.password != "" {
		return f.password
	}
	return os.Getenv("HOTSPLIT_PASSWORD")
}

func (f *connectionFlags) readAddresses(role cluster.Role) ([]string, error) {
	manifest, err := cluster.ReadManifest(f.clusterDirectory)
	if err != nil {
		return nil, err
	}
	return manifest.ListAddresses(role), nil
}

// byteSize is a flag value such as 512MiB. Zero means unset.
type byteSize int64

func (s *byteSize) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount == 0 || byteCount > math.MaxInt64 {
		return errors.New("expected a positive size, such as 4GiB")
	}
	*s = byteSize(byteCount)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return ""
	}
	return humanize.IBytes(uint64(*s))
}

func (s *byteSize) Type() string { return "size" }

// positiveCount is an integer flag value of at least 1. Zero means unset.
type positiveCount int

func (c *positiveCount) Set(text string) error {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 {
		return errors.New("expected a positive integer")
	}
	*c = positiveCount(count)
	return nil
}

func (c *positiveCount) String() string { return strconv.Itoa(int(*c)) }
func (c *positiveCount) Type() string   { return "int" }
