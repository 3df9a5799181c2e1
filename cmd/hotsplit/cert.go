package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/certificates"
)

const year = 365 * 24 * time.Hour

func newCertCommand() *cobra.Command {
	command := newGroupCommand("cert", "Create certificates for mutual TLS", newCreateAuthorityCommand(), newIssueCommand())
	command.Example = `  hotsplit cert create-ca --ca-dir ca
  hotsplit cert issue --ca-dir ca --cert-dir certs/db1 --host db1.example.com,10.0.0.1
  hotsplit cert issue --ca-dir ca --cert-dir certs/admin`
	return command
}

func newCreateAuthorityCommand() *cobra.Command {
	var directory string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "create-ca --ca-dir DIRECTORY",
		Short: "Create the cluster's certificate authority",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := certificates.CreateAuthority(directory, lifetime); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "wrote %s and %s to %s; keep the key off the nodes\n", certificates.AuthorityFile, certificates.AuthorityKeyFile, directory)
			return nil
		},
	}
	command.Flags().StringVar(&directory, "ca-dir", "", "`directory` to write")
	command.Flags().DurationVar(&lifetime, "lifetime", 10*year, "time until the authority expires")
	requireFlags(command, "ca-dir")
	return command
}

func newIssueCommand() *cobra.Command {
	var authorityDirectory, directory string
	var hosts []string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "issue --ca-dir DIRECTORY --cert-dir DIRECTORY [--host NAMES]",
		Short: "Issue a certificate for a node or, without --host, for an administrator",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := certificates.IssueCertificate(authorityDirectory, directory, hosts, lifetime); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "wrote %s, %s and %s to %s; pass it as --cert-dir\n", certificates.AuthorityFile, certificates.NodeFile, certificates.NodeKeyFile, directory)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&authorityDirectory, "ca-dir", "", "`directory` from \"hotsplit cert create-ca\"")
	flags.StringVar(&directory, "cert-dir", "", "`directory` to write")
	flags.StringSliceVar(&hosts, "host", nil, "DNS `names` and IP addresses at which the node is reached, comma-separated")
	flags.DurationVar(&lifetime, "lifetime", 2*year, "time until the certificate expires")
	requireFlags(command, "ca-dir", "cert-dir")
	return command
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		_ = command.MarkFlagRequired(name) // Fails only for an undefined flag.
	}
}
