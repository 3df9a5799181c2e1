package main

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/adminhttp"
	"github.com/hotsplit/hotsplit/internal/base/certificates"
)

// securityFlags select mutual TLS, or explicitly go without it.
type securityFlags struct {
	certificateDirectory string
	isInsecure           bool
}

func (f *securityFlags) addSecurityFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.certificateDirectory, "cert-dir", "", "`directory` from \"hotsplit cert issue\"; enables mutual TLS (default $HOTSPLIT_CERT_DIR)")
	flags.BoolVar(&f.isInsecure, "insecure", false, "allow addresses off loopback without TLS or passwords")
	command.MarkFlagsMutuallyExclusive("cert-dir", "insecure")
}

// loadTLS returns the configuration for a certificate that must be valid for
// host, unless that is empty. Without certificates it returns nil, provided
// that all addresses are on loopback or --insecure is set.
func (f *securityFlags) loadTLS(host string, addresses ...string) (*tls.Config, error) {
	if f.isInsecure {
		return nil, nil
	}
	if directory := cmp.Or(f.certificateDirectory, os.Getenv("HOTSPLIT_CERT_DIR")); directory != "" {
		config, err := certificates.LoadConfig(directory, host)
		if err != nil {
			return nil, fmt.Errorf("invalid --cert-dir: %w", err)
		}
		return config, nil
	}
	for _, address := range addresses {
		if address != "" && !adminhttp.IsLoopback(address) {
			return nil, fmt.Errorf("address %s is not on loopback: set --cert-dir for mutual TLS (see \"hotsplit cert --help\"), or --insecure on a trusted network", address)
		}
	}
	return nil, nil
}
