package parametersweep

import (
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// bindingSocket replaces the parameters of each COM_STMT_EXECUTE, because go-sql-driver binds only some of the types.
type bindingSocket struct {
	net.Conn
	values []value
}

func (s *bindingSocket) Write(packet []byte) (int, error) {
	const packetHeaderLength, executeHeaderLength, commandExecute, unsignedFlag = 4, 14, 0x17, 0x80
	if len(packet) <= executeHeaderLength || packet[3] != 0 || packet[packetHeaderLength] != commandExecute {
		return s.Conn.Write(packet)
	}
	nullBitmap, types, encoded := make([]byte, (len(s.values)+7)/8), []byte{1}, []byte{}
	for index, bound := range s.values {
		if types, encoded = append(types, bound.fieldType, 0), append(encoded, bound.encoded...); bound.isUnsigned {
			types[len(types)-1] = unsignedFlag
		} else if bound.encoded == nil {
			nullBitmap[index/8] |= 1 << (index % 8)
		}
	}
	replaced := slices.Concat(packet[:executeHeaderLength], nullBitmap, types, encoded)
	binary.LittleEndian.PutUint32(replaced, uint32(len(replaced)-packetHeaderLength))
	_, err := s.Conn.Write(replaced)
	return len(packet), err
}

type client struct {
	t       *testing.T
	socket  bindingSocket
	session *sql.Conn
}

func connectClient(t *testing.T, dataSourceName string, statements ...string) *client {
	c := &client{t: t}
	config, err := mysql.ParseDSN(dataSourceName)
	require.NoError(t, err)
	config.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		c.socket.Conn, err = (&net.Dialer{}).DialContext(ctx, network, address)
		return &c.socket, err
	}
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	pool := sql.OpenDB(connector)
	c.session, err = pool.Conn(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(c.session.Close(), pool.Close()) })
	c.mustExecute(statements...)
	return c
}

func (c *client) mustExecute(statements ...string) {
	for _, statement := range statements {
		_, err := c.session.ExecContext(c.t.Context(), statement)
		require.NoError(c.t, err, statement)
	}
}

// outcome is an error, the rows of a query, or the table after a write.
type outcome struct {
	rows []string
	err  *mysql.MySQLError
}

func (c *client) readOutcome(rows *sql.Rows, err error) (result outcome) {
	if err == nil {
		result.rows, err = testmysql.FormatRows(rows, "|")
	}
	require.True(c.t, err == nil || errors.As(err, &result.err), err)
	return result
}

// runCase returns the outcome of each execution. It rolls writes back.
func (c *client) runCase(current testCase) (outcomes []outcome) {
	ctx, execute := c.t.Context(), c.executeNamed
	var err error
	if current.isNamed {
		_, err = c.session.ExecContext(ctx, "PREPARE named FROM "+ast.QuoteString(current.text))
	} else if prepared, prepareErr := c.session.PrepareContext(ctx, current.text); prepareErr != nil {
		err = prepareErr
	} else {
		defer prepared.Close()
		execute = func(values []value) outcome {
			c.socket.values = values
			return c.readOutcome(prepared.QueryContext(ctx, make([]any, len(values))...))
		}
	}
	for _, values := range current.executions {
		switch {
		case err != nil:
			outcomes = append(outcomes, c.readOutcome(nil, err))
		case strings.HasPrefix(current.text, "SELECT"):
			outcomes = append(outcomes, execute(values))
		default:
			c.mustExecute("BEGIN")
			result := execute(values)
			if result.err == nil {
				result = c.readOutcome(c.session.QueryContext(ctx, "SELECT * FROM t ORDER BY id"))
			}
			c.mustExecute("ROLLBACK")
			outcomes = append(outcomes, result)
		}
	}
	return outcomes
}

func (c *client) executeNamed(values []value) outcome {
	var names, assignments []string
	for index, bound := range values {
		names = append(names, fmt.Sprint("@p", index))
		assignments = append(assignments, names[index]+" = "+bound.literal)
	}
	c.mustExecute("SET " + strings.Join(assignments, ", "))
	return c.readOutcome(c.session.QueryContext(c.t.Context(), "EXECUTE named USING "+strings.Join(names, ", ")))
}
