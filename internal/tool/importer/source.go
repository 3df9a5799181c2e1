package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/adminhttp"
	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

const (
	connectTimeout     = 10 * time.Second
	maxIdleConnections = 16
	// sourceReadTimeout ends the wait for a source that has disappeared. A chunk is read in seconds.
	sourceReadTimeout = 10 * time.Minute
	// passwordVariable has the password of each source without a password-file.
	passwordVariable = "HOTSPLIT_SOURCE_PASSWORD"
)

// sessionVariables make the results independent of a source's configuration.
var sessionVariables = map[string]string{
	"time_zone": "'+00:00'", "sql_mode": "''", "sql_quote_show_create": "1", "sql_select_limit": "18446744073709551615",
	"sql_big_selects": "1", "autocommit": "1", "wait_timeout": "604800", "net_write_timeout": "3600",
}

// server is a database on a running MySQL or MariaDB server. It implements input.
type server struct {
	*follow.Source
	// binlogProblems are the reasons why its binary log cannot be used.
	binlogProblems []Problem
}

// parseServer reads mysql://USER@HOST[:PORT]/DATABASE[?OPTIONS]. Its errors never contain location, which may have a password.
func parseServer(location string) (*server, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "mysql" || parsed.User.Username() == "" || parsed.Hostname() == "" || len(parsed.Path) < 2 || parsed.Fragment != "" {
		return nil, errors.New("expected mysql://USER@HOST:PORT/DATABASE or the directory of a dump")
	} else if _, hasPassword := parsed.User.Password(); hasPassword {
		return nil, fmt.Errorf("other users can read a command line; put the password in $%s, or append ?password-file=FILE", passwordVariable)
	}
	source := &follow.Source{
		Address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "3306")), User: parsed.User.Username(),
		Password: os.Getenv(passwordVariable), Database: parsed.Path[1:],
	}
	source.Name = source.Address + "/" + source.Database
	options, err := url.ParseQuery(parsed.RawQuery)
	for name := range options {
		if !strings.Contains(" password-file tls tls-ca tls-cert tls-key ", " "+name+" ") || options.Get(name) == "" {
			err = fmt.Errorf("unknown or empty option %q: expected password-file, tls, tls-ca, tls-cert or tls-key", name)
		}
	}
	if path := options.Get("password-file"); err == nil && path != "" {
		var content []byte
		content, err = os.ReadFile(path)
		source.Password = strings.TrimRight(strings.TrimPrefix(string(content), byteOrderMark), "\r\n")
	}
	if err == nil {
		source.TLS, err = newTLSConfig(source.Address, options)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source.Name, err)
	}
	return &server{Source: source}, nil
}

const byteOrderMark = "\uFEFF"

// newTLSConfig returns nil for a connection without TLS, which is the default only on loopback.
func newTLSConfig(address string, options url.Values) (*tls.Config, error) {
	host, _, _ := net.SplitHostPort(address)
	config := &tls.Config{ServerName: host, MinVersion: tls.VersionTLS12}
	hasFiles := options.Has("tls-ca") || options.Has("tls-cert") || options.Has("tls-key")
	if path := options.Get("tls-ca"); path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		} else if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("tls-ca %s has no certificate in PEM format", path)
		}
	}
	if options.Has("tls-cert") || options.Has("tls-key") {
		certificate, err := tls.LoadX509KeyPair(options.Get("tls-cert"), options.Get("tls-key"))
		if err != nil {
			return nil, fmt.Errorf("load tls-cert and tls-key: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	switch mode := options.Get("tls"); {
	case !hasFiles && (mode == "disabled" || mode == "" && adminhttp.IsLoopback(address)):
		return nil, nil
	case mode == "" || mode == "verify-identity":
	case mode == "verify-ca" && config.RootCAs != nil: // The certificates that MySQL generates name no host.
		config.InsecureSkipVerify, config.VerifyConnection = true, func(state tls.ConnectionState) error {
			intermediates := x509.NewCertPool()
			for _, certificate := range state.PeerCertificates[1:] {
				intermediates.AddCert(certificate)
			}
			_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: config.RootCAs, Intermediates: intermediates})
			return err
		}
	case mode == "required" && config.RootCAs == nil:
		config.InsecureSkipVerify = true
	default:
		return nil, fmt.Errorf("invalid tls=%s: expected verify-identity, verify-ca with tls-ca, or required or disabled without it", mode)
	}
	return config, nil
}

func (s *server) getName() string { return s.Name }

// open sets DB and IsMariaDB.
func (s *server) open(ctx context.Context) error {
	config := mysql.NewConfig()
	config.Net, config.Addr, config.User, config.Passwd, config.DBName, config.TLS = "tcp", s.Address, s.User, s.Password, s.Database, s.TLS
	config.Timeout, config.Params, config.InterpolateParams, config.Logger = connectTimeout, sessionVariables, true, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return err
	}
	s.DB = sql.OpenDB(connector)
	s.DB.SetMaxIdleConns(maxIdleConnections)
	ctx, cancel := context.WithTimeout(ctx, 3*connectTimeout)
	defer cancel()
	var version string
	if err := s.DB.QueryRowContext(ctx, "SELECT VERSION()").Scan(&version); err != nil {
		if _, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err); isCertificateError || errors.Is(err, mysql.ErrNoTLS) {
			err = fmt.Errorf(`%w; see the tls options in "hotsplit import --help"`, err)
		}
		return fmt.Errorf("connect as %s: %w", s.User, err)
	}
	s.IsMariaDB = strings.Contains(version, "MariaDB")
	return nil
}

func (s *server) close() {
	if s.DB != nil {
		_ = s.DB.Close()
	}
}

// connectReader returns a connection for rows. Their text comes in the character set of its column, so the server replaces nothing.
func (s *server) connectReader(ctx context.Context) (*client.Conn, error) {
	connection, err := client.ConnectWithContext(ctx, s.Address, s.User, s.Password, s.Database, connectTimeout, func(connection *client.Conn) error {
		if connection.ReadTimeout = sourceReadTimeout; s.TLS != nil {
			connection.SetTLSConfig(s.TLS)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("connect as %s: %w", s.User, err)
	}
	connection.EnableReadBuffering(connection.BufferSize)
	assignments := "SET NAMES utf8mb4, character_set_results = binary, max_execution_time = 0"
	if s.IsMariaDB {
		assignments = "SET NAMES utf8mb4, character_set_results = binary, max_statement_time = 0"
	}
	for name, value := range sessionVariables {
		assignments += ", " + name + " = " + value
	}
	if _, err := connection.Execute(assignments); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// queryTexts returns all rows, with "" for NULL.
func (s *server) queryTexts(ctx context.Context, query string, arguments ...any) (table [][]string, _ error) {
	rows, err := s.DB.QueryContext(ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	fields, pointers := make([]sql.RawBytes, len(names)), make([]any, len(names))
	for index := range fields {
		pointers[index] = &fields[index]
	}
	for err == nil && rows.Next() {
		err = rows.Scan(pointers...)
		row := make([]string, len(fields))
		for index, field := range fields {
			row[index] = string(field)
		}
		table = append(table, row)
	}
	return table, cmp.Or(err, rows.Err())
}
