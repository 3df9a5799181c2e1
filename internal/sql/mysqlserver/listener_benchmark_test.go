package mysqlserver

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// BenchmarkListener answers every statement with the same row of eight columns, for
// journal/mysql-listener.md. The client is sysbench, so this process's CPU time is the server's alone.
func BenchmarkListener(b *testing.B) {
	for _, protocol := range []struct{ name, mode string }{{"text", "disable"}, {"prepared", "auto"}} {
		b.Run(protocol.name, func(b *testing.B) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			startFixedRowServer(b, listener)
			b.ReportAllocs()
			start := osutil.GetProcessCPUTime()
			if output, err := exec.Command("sysbench", "oltp_point_select", "--mysql-host=127.0.0.1", "--mysql-user=root", "--threads=32", "--time=0",
				fmt.Sprint("--mysql-port=", listener.Addr().(*net.TCPAddr).Port), fmt.Sprint("--events=", b.N), "--db-ps-mode="+protocol.mode, "run").CombinedOutput(); err != nil {
				b.Fatalf("sysbench: %v\n%s", err, output)
			}
			b.ReportMetric(float64(osutil.GetProcessCPUTime()-start)/1000/float64(b.N), "cpu-µs/op")
		})
	}
}

var benchmarkRow = strings.Fields("88 1234567890 424242 7 0 1 2024-02-29T12:34:56 please-leave-it-at-the-door")

const benchmarkIntegerCount = 6

// fixedRowSession is its own Handler and Statement.
type fixedRowSession struct {
	testHandler
	testSession
	columns *ColumnSet
	row     []rowcodec.Value
}

func startFixedRowServer(b *testing.B, listener net.Listener) {
	session := &fixedRowSession{}
	var columns []Column
	for index, text := range benchmarkRow {
		column := Column{Database: "shop", Table: "orders", Name: fmt.Sprint("column_", index), Type: TypeVarString}
		value := rowcodec.NewString(text)
		if index < benchmarkIntegerCount {
			column.Type = TypeLongLong
			value, _ = rowcodec.ParseNumber(text)
		}
		columns, session.row = append(columns, column), append(session.row, value)
	}
	session.columns = NewColumnSet(columns)
	b.Cleanup(Start(listener, Config{Handler: session, ServerVersion: "8.0.36"}).Close)
}

func (s *fixedRowSession) OpenSession(context.Context, Client) (Session, error) { return s, nil }
func (s *fixedRowSession) UseDatabase(context.Context, string) error            { return nil }
func (s *fixedRowSession) Prepare(context.Context, string) (Statement, error)   { return s, nil }
func (s *fixedRowSession) GetParameterKinds() []rowcodec.Kind                   { return make([]rowcodec.Kind, 1) }
func (s *fixedRowSession) GetTypeBytes() int                                    { return 0 }
func (s *fixedRowSession) GetColumns() []Column                                 { return s.columns.columns }

func (s *fixedRowSession) Query(ctx context.Context, _ []byte, writer *ResultWriter) (Result, error) {
	return s.Execute(ctx, nil, writer)
}

func (s *fixedRowSession) Execute(_ context.Context, _ []rowcodec.Value, writer *ResultWriter) (Result, error) {
	writer.WriteColumns(s.columns)
	return Result{}, writer.WriteRow(s.row)
}
