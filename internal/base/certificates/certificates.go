// Package certificates creates and loads the files for mutual TLS between nodes.
//
// A cluster has one certificate authority. Every certificate that it signs
// grants full access to the cluster's internal protocol and HTTP endpoints.
// Existing files are never overwritten.
package certificates

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// File names in an authority's and in a node's directory. Both hold AuthorityFile.
const (
	AuthorityFile    = "ca.crt"
	AuthorityKeyFile = "ca.key"
	NodeFile         = "node.crt"
	NodeKeyFile      = "node.key"
)

// clockSkewAllowance makes a new certificate valid on a machine with a slow clock.
const clockSkewAllowance = time.Hour

// CreateAuthority writes a new certificate authority to directory.
func CreateAuthority(directory string, lifetime time.Duration) error {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "hotsplit CA"},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, key, err := signCertificate(template, lifetime, nil)
	if err != nil {
		return err
	}
	return writeNewFiles(directory, map[string][]byte{AuthorityFile: certificate, AuthorityKeyFile: key})
}

// IssueCertificate writes to directory a key and a certificate for hosts, which
// are DNS names or IP addresses, and a copy of the authority's certificate.
// Without hosts, the certificate serves only to connect.
func IssueCertificate(authorityDirectory, directory string, hosts []string, lifetime time.Duration) error {
	authority, err := tls.LoadX509KeyPair(filepath.Join(authorityDirectory, AuthorityFile), filepath.Join(authorityDirectory, AuthorityKeyFile))
	if err != nil {
		return fmt.Errorf("load the certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "hotsplit client"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if len(hosts) > 0 {
		template.Subject.CommonName = hosts[0]
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host == "" || strings.ContainsAny(host, ":/ ") {
			return fmt.Errorf("invalid host %q: expected a DNS name or an IP address, without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := signCertificate(template, lifetime, &authority)
	if err != nil {
		return err
	}
	return writeNewFiles(directory, map[string][]byte{AuthorityFile: encodeCertificate(authority.Leaf.Raw), NodeFile: certificate, NodeKeyFile: key})
}

// signCertificate returns a PEM certificate and its new key. A nil authority
// makes it self-signed.
func signCertificate(template *x509.Certificate, lifetime time.Duration, authority *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	if lifetime <= 0 {
		return nil, nil, fmt.Errorf("invalid lifetime %v: expected a positive duration", lifetime)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(lifetime)
	parent, signer := template, crypto.PrivateKey(key)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return nil, nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}

func encodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}

func writeNewFiles(directory string, contents map[string][]byte) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for name := range contents {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("%s exists and is not overwritten; choose an empty directory", filepath.Join(directory, name))
		}
	}
	for name, content := range contents {
		mode := os.FileMode(0o644)
		if strings.HasSuffix(name, ".key") {
			mode = 0o600
		}
		file, err := os.OpenFile(filepath.Join(directory, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY, mode)
		if err != nil {
			return err
		}
		_, err = file.Write(content)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// LoadConfig returns the TLS configuration of a node's directory: its identity,
// and the authorities that verify its peers. It fails if the certificate is
// expired, from another authority, or not valid for host, unless that is empty.
func LoadConfig(directory, host string) (*tls.Config, error) {
	identity, err := tls.LoadX509KeyPair(filepath.Join(directory, NodeFile), filepath.Join(directory, NodeKeyFile))
	if err != nil {
		return nil, err
	}
	authorityPEM, err := os.ReadFile(filepath.Join(directory, AuthorityFile))
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s holds no PEM certificate", filepath.Join(directory, AuthorityFile))
	}
	options := x509.VerifyOptions{Roots: authorities, DNSName: host, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := identity.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("verify %s: %w", filepath.Join(directory, NodeFile), err)
	}
	return &tls.Config{Certificates: []tls.Certificate{identity}, RootCAs: authorities, ClientCAs: authorities, MinVersion: tls.VersionTLS12}, nil
}
