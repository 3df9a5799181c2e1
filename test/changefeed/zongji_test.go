package changefeed

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZongJiFollowsFromTheEnd(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE products (id INT PRIMARY KEY, name VARCHAR(20), price DECIMAL(6,2), state ENUM('new', 'sold'), details JSON, created DATETIME(3))",
		"INSERT INTO products (id, state) VALUES (1, 'new')")
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	host, port := f.getHostAndPort(0)
	output, err := exec.CommandContext(ctx, "node", "../clients/testdata/node/binlog.js", host, port).CombinedOutput()
	require.NoError(t, err, "%s", output)
	const oldRow, newRow = `{"id":1,"name":null,"price":null,"state":"new","details":null,"created":null}`,
		`{"id":1,"name":null,"price":null,"state":"sold","details":null,"created":null}`
	require.Equal(t, `writerows [{"id":2,"name":"café","price":"19.90","state":"new","details":{"tags":[1,"a"]},"created":"2024-02-29T12:00:00.500Z"}]
updaterows [{"before":`+oldRow+`,"after":`+newRow+`}]
deleterows [`+newRow+"]\n", string(output))
}
