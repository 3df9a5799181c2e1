package sqlengine

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// TestLoadSavedFiles loads the same two records in the forms in which spreadsheets and scripts save them.
func TestLoadSavedFiles(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "TestLoadSavedFiles")
	c.mustRun("CREATE TABLE products (sku VARCHAR(20) PRIMARY KEY, name VARCHAR(20))")
	c.mustRun("CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, sku VARCHAR(20) NOT NULL, name VARCHAR(20))")
	const (
		lf           = ` FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' `
		crlf         = lf + `LINES TERMINATED BY '\r\n' `
		records      = "A,a\r\nB,b\r\n"
		expectedRows = "A | a\nB | b"
	)
	for _, test := range []struct {
		table, clauses, content, expectedRows string
		warningCount                          int
	}{
		{"products", lf + "IGNORE 1 LINES", "\"Product\nSKU\",Title\r\n" + records, expectedRows, 1},
		{"products", lf + "IGNORE 1 LINES", "sku,\"name\r\n\"\"full\"\"\r\n\"\r\n" + records, expectedRows, 1},
		{"products", lf + "IGNORE 3 LINES", "\"Product\nSKU\",Title\nX,x\n" + records, expectedRows, 0},
		{"products", crlf + "IGNORE 2 LINES", "Sale\r\n\"Product\r\nSKU\",Title\r\n" + records, expectedRows, 1},
		{"products", lf + "IGNORE 1 LINES", "\"Sale\nA,a\nB,\"b\"\n", expectedRows, 0},
		{"products", lf + "IGNORE 2 LINES", "sku,\"Price\n(EUR, net)\"\n" + records, expectedRows, 0},
		{"products", lf + "IGNORE 2 LINES", "\"Sale\nMarch, 2024\"\n" + records, expectedRows, 0},
		{"products", lf + "IGNORE 1 LINES", "\"Sale\nMarch\"\n" + records, expectedRows, 1},
		{"products", lf + "IGNORE 1 LINES", "sku,\"Product\nname\",,\n" + records, expectedRows, 1},
		{"products", crlf, "A,a\r\nB,b\n", expectedRows, 0},
		{"products", crlf, "A,a\r\nB,\"b\"\n\n", expectedRows, 0},
		{"products", crlf, "A,a\r\nB,b\\\n", "A | a\nB | b\n", 0},
		{"products", crlf, "A,a\nx\r\n", "A | a\nx", 1},
		{"items", crlf, "1,A,a\r\n2,B,b\r\n,,\r\n , ,\r\n\"\",\"\",\"\"\r\n", expectedRows, 3},
		{"items", crlf + "(@id, sku, name) SET id = @id", "1,A,a\r\n2,B,b\r\n,,\r\n", expectedRows, 1},
		{"items", " (sku, name)", "\t\nA\ta\n", "'' | ''\nA | a", 1},
		{"items", crlf + "(sku, name)", "\"\",\"\"\r\n", "'' | ''", 1},
	} {
		c.mustRun("DELETE FROM " + test.table)
		c.fileContent = test.content
		_, err := c.run("LOAD DATA LOCAL INFILE 'f' INTO TABLE " + test.table + test.clauses)
		assert.NoError(t, err, "%q", test.content)
		assert.Equal(t, strconv.Itoa(test.warningCount), c.mustRun("SHOW COUNT(*) WARNINGS"), "%q", test.content)
		assert.Equal(t, test.expectedRows, c.mustRun("SELECT sku, name FROM "+test.table+" ORDER BY sku"), "%q", test.content)
	}

	for content, columns := range map[string]string{"A\r\nB\nC\n": "(sku)", "A,a\r\n\nB,b\r\n": "", "A,a\r\nB,b\nC,c\r\n": ""} {
		c.fileContent = content
		_, err := c.run("LOAD DATA LOCAL INFILE 'f' INTO TABLE products" + crlf + columns)
		assert.ErrorContains(t, err, `LINES TERMINATED BY '\n'`, "%q", content)
	}

	// The last record can be an empty row or a row of empty values.
	for clauses, content := range map[string]string{
		"items" + crlf + "(sku, name)": records + ",\r\n",
		"items" + lf + "(sku, name)":   "A,a\n , \n",
		"items (sku, name)":            "A\ta\r\n\t\r\n",
		"products":                     "A\ta\n\t\n",
		"products" + crlf:              records + "\"\",\"\"\r\n",
		"products" + crlf + "(@sku, name) SET sku = TRIM(@sku)": records + ",\r\n",
	} {
		c.fileContent = content
		_, err := c.run("LOAD DATA LOCAL INFILE 'f' INTO TABLE " + clauses)
		assert.ErrorContains(t, err, "only empty fields; if it is an empty row", clauses)
	}

	// The lines up to the closing quote can be records or a heading.
	c.mustRun("DELETE FROM products")
	for content, columns := range map[string]string{
		"\"Sale\nA,a\nB,5\"\nC,c\n": "", "sku,\"name\nA,5\"\nB,b\n": "", "sku,\"name\n5\",a\n": "", "\"sku,name\r\n5\",a\r\n": "",
		"\"sku\nA\nB\"\n": "(sku)", "sku,\"Price\n(EUR, net)\"\n" + records: "",
	} {
		c.fileContent = content
		_, err := c.run("LOAD DATA LOCAL INFILE 'f' INTO TABLE products" + lf + "IGNORE 1 LINES " + columns)
		assert.ErrorContains(t, err, "count them in IGNORE n LINES", "%q", content)
	}
	c.expect("SELECT COUNT(*) FROM products", "0")

	c.mustRun("CREATE TABLE tokens (id INT PRIMARY KEY, token VARBINARY(8), label VARCHAR(8))")
	c.fileContent = "\ufeff1\tł\n"
	c.mustRun("LOAD DATA LOCAL INFILE 'f' INTO TABLE tokens CHARACTER SET latin1 (id, @text) SET token = @text, label = @text")
	c.expect("SELECT HEX(token), label FROM tokens", "C582 | ł")
}

// SELECT ... INTO OUTFILE does not escape a CR, so one before an LF can be the last byte of a value.
func TestLoadCarriageReturnBeforeLineFeed(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "TestLoadCarriageReturn")
	c.mustRun("CREATE TABLE tokens (id INT PRIMARY KEY, token MEDIUMBLOB, label VARCHAR(8))")
	const exported = "1\tA\r\n2\tB\n3\t\r\n4\tC\n5\tD\n"
	for _, test := range []struct {
		clauses, content, expectedSuffixes string
		warningCount                       int
	}{
		{"(id, token)", exported, "410D,42,0D,43,44", 0},
		{"CHARACTER SET binary (id, label)", exported, "410D,42,0D,43,44", 0},
		{"CHARACTER SET binary (id, @token) SET token = @token", exported, "410D,42,0D,43,44", 0},
		{"(id, label)", exported, "41,42,,43,44", 2},
		{"(id, token)", "1\tA\n2\t" + strings.Repeat("B", 70_000) + "\r\n", "41,420D", 0},
		{"CHARACTER SET binary (id, token)", "1\t\xff\r\n", "FF0D", 0},
		{`FIELDS ENCLOSED BY '"' (id, token)`, "1\tA\n2\tNULL\r\n", "41,4C0D", 0},
		{`FIELDS ENCLOSED BY '"' (id, token)`, "1\tA\n2\tB\n3\t\"C\"\r\n4\t\\N\r\n", "41,42,43,4E0D", 0},
		{"(id, label)", "1\tA\n2\t\\N\r\n", "41", 1},
		{"(id, @token) SET token = @token", exported, "410D,42,0D,43,44", 0},
		{"(id, @token) SET token = UNHEX(TRIM(@token))", "1\t41\n2\t42\r\n", "41,42", 1},
		{"(id, @token) SET token = IF(@token = '', NULL, UNHEX(@token))", "1\t41\n2\t42\r\n", "41,42", 1},
		{"(id, @token) SET token = IF(@token = '', NULL, UNHEX(@token))", "1\t41\n2\t\\N\r\n", "41", 1},
		// These files have CRLF line ends, or are too short to tell.
		{"(id, label)", "1\tA\r\n2\tB\r\n", "41,42", 0},
		{`LINES TERMINATED BY '\r\n' (id, token)`, "1\tA\r\n2\tB\r\n", "41,42", 0},
		{"(id, @token) SET token = UNHEX(@token)", "1\t41\r\n2\t42\r\n", "41,42", 0},
		{"(id, label)", "1\tA\r\n2\t\\N\r\n", "41", 0},
	} {
		c.mustRun("DELETE FROM tokens")
		c.fileContent = test.content
		c.mustRun("LOAD DATA LOCAL INFILE 'f' INTO TABLE tokens " + test.clauses)
		assert.Equal(t, strconv.Itoa(test.warningCount), c.mustRun("SHOW COUNT(*) WARNINGS"), "%s: %.40q", test.clauses, test.content)
		assert.Equal(t, test.expectedSuffixes, c.mustRun("SELECT GROUP_CONCAT(HEX(RIGHT(COALESCE(token, label), 2)) ORDER BY id) FROM tokens"),
			"%s: %.40q", test.clauses, test.content)
	}
	for _, test := range []struct{ clauses, content string }{
		{"(id, token)", "1\t\xff\r\n"},
		{"(id, token)", "1\tA\r\n\n\n2\tB\n"},
		{"(id, token)", "1\t\\N\r\n"},
		{"CHARACTER SET binary (id, label)", "1\tA\r\n2\tB\r\n"},
		{`FIELDS ENCLOSED BY '"' (id, token)`, "1\tA\r\n2\t\"\n\n\nB\"\r\n"},
		{"(id, @token) SET token = @token", "1\tA\r\n2\tB\r\n"},
	} {
		c.fileContent = test.content
		_, err := c.run("LOAD DATA LOCAL INFILE 'f' INTO TABLE tokens " + test.clauses)
		assert.ErrorContains(t, err, "can be data or part of the line end", "%s: %q", test.clauses, test.content)
	}
}

func TestLoadWarnsOfAlteredField(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "TestLoadWarnsOfAlteredField")
	c.mustRun("CREATE TABLE items (id INT PRIMARY KEY, size ENUM('S', 'M'), quantity INT, token BLOB, grade ENUM('', 'A'))")
	for _, test := range []struct{ clauses, content, expectedHex, expectedWarningCount string }{
		{"(id, size)", "1\t\n", "none", "1"},
		{"(id, grade)", "1\t\n", "0", "0"},
		{"(id, grade)", "1\t", "none", "1"},
		{"(id, quantity)", "1\t\n", "none", "1"},
		{"(id, size)", "1\t\\N\n", "none", "0"},
		{"(token, id)", "\xef\xbb\xbfA\t1\n", "41", "1"},
		{"CHARACTER SET binary (token, id)", "\xef\xbb\xbfA\t1\n", "EFBBBF41", "0"},
		{"IGNORE 1 LINES (token, id)", "\xef\xbb\xbftoken\tid\nA\t1\n", "41", "0"},
		{"(id, token)", "\xef\xbb\xbf1\tA\n", "41", "0"},
	} {
		c.mustRun("DELETE FROM items")
		c.fileContent = test.content
		c.mustRun("LOAD DATA LOCAL INFILE 'f' INTO TABLE items " + test.clauses)
		assert.Equal(t, test.expectedWarningCount, c.mustRun("SHOW COUNT(*) WARNINGS"), "%s: %q", test.clauses, test.content)
		assert.Equal(t, test.expectedHex, c.mustRun("SELECT COALESCE(HEX(size), HEX(quantity), HEX(token), LENGTH(grade), 'none') FROM items"),
			"%s: %q", test.clauses, test.content)
	}
}

func TestLoadSubqueryStaysCheckedAfterADuplicate(t *testing.T) {
	f := startFixture(t)
	c, writer := f.connectToNewDatabase(t, "counted"), f.connect(t, 0, "root")
	c.mustRun("CREATE TABLE orders (seller INT, id INT, PRIMARY KEY (seller, id))")
	c.mustRun("CREATE TABLE totals (id INT PRIMARY KEY, order_count INT)")
	c.mustRun("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
	c.mustRun("BEGIN")
	c.fileContent = "1\n"
	c.mustRun("LOAD DATA LOCAL INFILE 'f' INTO TABLE totals (id) SET order_count = (SELECT COUNT(*) FROM orders WHERE seller = 2)")
	writer.mustRun("INSERT INTO counted.orders VALUES (2, 20)")
	c.expect("INSERT INTO orders VALUES (2, 20)", "error 1062")
	c.expect("COMMIT", "error 1213")
}
