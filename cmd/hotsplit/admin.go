package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

const defaultAdminTimeout = 15 * time.Second

// adminSession is one run of a command that talks to the controller.
type adminSession struct {
	pool       *transport.Pool
	controller *controlclient.Client
	output     io.Writer
	isJSON     bool
	timeout    time.Duration
}

// newAdminCommand completes command with the connection and output flags. run
// gets the command's context. --timeout bounds each call to the controller, and
// session.limitTime bounds several together.
func newAdminCommand(command *cobra.Command, run func(ctx context.Context, session *adminSession, arguments []string) error) *cobra.Command {
	var connection connectionFlags
	session := &adminSession{}
	connection.addControllerFlags(command)
	command.Flags().BoolVar(&session.isJSON, "json", false, "print JSON")
	command.Flags().DurationVar(&session.timeout, "timeout", defaultAdminTimeout, "how long to wait for the controller")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if session.pool, session.controller, err = connection.connectController(); err != nil {
			return err
		}
		defer session.pool.Close()
		session.controller.SetLeaderTimeout(session.timeout)
		session.output = command.OutOrStdout()
		if err := session.checkHandshake(command.Context()); err != nil {
			return err
		}
		return run(command.Context(), session, arguments)
	}
	return command
}

// checkHandshake fails if every controller refuses the handshake, which no retry would change.
func (s *adminSession) checkHandshake(ctx context.Context) (err error) {
	ctx, cancel := s.limitTime(ctx)
	defer cancel()
	for _, address := range s.controller.GetAddresses() {
		if _, err = s.controller.ProbeController(ctx, address, &protocol.ProbeControllerRequest{}); !errors.Is(err, transport.ErrHandshakeRefused) {
			return nil
		}
	}
	return fmt.Errorf("%w: %w", controlclient.ErrUnavailable, err)
}

func (s *adminSession) limitTime(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, s.timeout)
}

func (s *adminSession) getStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	ctx, cancel := s.limitTime(ctx)
	defer cancel()
	return s.controller.GetStatus(ctx)
}

func (s *adminSession) getCatalog(ctx context.Context) (*catalog.Snapshot, error) {
	ctx, cancel := s.limitTime(ctx)
	defer cancel()
	definition, err := s.controller.GetCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return catalog.NewSnapshot(definition, nil)
}

// resolveGroup returns the catalog and the table group that arguments name,
// directly or as database.table, or zero for no arguments.
func (s *adminSession) resolveGroup(ctx context.Context, arguments []string) (snapshot *catalog.Snapshot, groupID uint32, err error) {
	if snapshot, err = s.getCatalog(ctx); err != nil || len(arguments) == 0 {
		return snapshot, 0, err
	}
	if group := snapshot.GetGroup(arguments[0]); group != nil {
		return snapshot, group.Id, nil
	}
	database, table, _ := strings.Cut(arguments[0], ".")
	if schema := snapshot.GetTable(database, table); schema != nil {
		return snapshot, schema.Table.GroupId, nil
	}
	return nil, 0, fmt.Errorf("unknown table %q: expected DATABASE.TABLE or the name of a table group", arguments[0])
}

func (s *adminSession) printJSON(value any) error {
	encoder := json.NewEncoder(s.output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printMessage prints the outcome of a change, as text or as {"message": text}.
func (s *adminSession) printMessage(format string, arguments ...any) error {
	message := fmt.Sprintf(format, arguments...)
	if s.isJSON {
		return s.printJSON(map[string]string{"message": message})
	}
	_, err := fmt.Fprintln(s.output, escapeText(message))
	return err
}

// printTable prints rows in aligned columns under the space-separated headings.
func printTable[Row any](output io.Writer, headings string, rows []Row, getCells func(Row) []any) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(headings, " ", "\t"))
	for _, row := range rows {
		var cells []string
		for _, cell := range getCells(row) {
			text := escapeText(fmt.Sprint(cell))
			if text == "" {
				text = "-"
			}
			cells = append(cells, text)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// escapeText quotes text that holds control characters, so that names and
// column values cannot drive the terminal.
func escapeText(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) || character == unicode.ReplacementChar }) {
		return strconv.Quote(text)
	}
	return text
}

func formatRate(rate float64) string {
	return strconv.FormatFloat(rate, 'f', 0, 64)
}

// formatCount returns count and noun, which gets an s unless count is 1.
func formatCount[Count int | int64 | uint64](count Count, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
