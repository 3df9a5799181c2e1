package rowcodec

import (
	"bytes"
	"compress/gzip"
	"database/sql"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var (
	weightServer  = flag.String("weight-server", "", "data source name of the server to compare weights with; utf8mb4_0900_ai_ci needs MySQL 8")
	updateWeights = flag.Bool("update-weights", false, "rewrite weights/*.gz from the server, which changes the on-disk format if they differ")
)

// visitServerWeights calls visit with the weights of each character of the
// collation's character set, in code point order.
func visitServerWeights(t *testing.T, database *sql.DB, collation *Collation, visit func(character rune, weights string)) {
	const pageSize = 1024
	var selects []string
	for offset := range pageSize {
		selects = append(selects, fmt.Sprintf("SELECT %d AS n", offset))
	}
	for start := rune(0); start <= utf8.MaxRune; start += pageSize * 64 {
		if start > 0 && collation.CharacterSet != "utf8mb4" {
			return
		}
		rows, err := database.Query(fmt.Sprintf(`WITH offsets AS (%s)
			SELECT code, WEIGHT_STRING(CONVERT(CONVERT(UNHEX(LPAD(HEX(code), 8, '0')) USING utf32) USING %s) COLLATE %s)
			FROM (SELECT %d + high.n * %d + low.n AS code FROM offsets high, offsets low WHERE high.n < 64) codes ORDER BY code`,
			strings.Join(selects, " UNION ALL "), collation.CharacterSet, collation.Name, start, pageSize))
		if err != nil {
			t.Fatal(err)
		}
		for rows.Next() {
			var character rune
			var weights []byte
			if err := rows.Scan(&character, &weights); err != nil {
				t.Fatal(err)
			}
			if collation.MaxCharacterBytes == 1 {
				weights = append([]byte{0}, weights...)
			}
			if utf8.ValidRune(character) && collation.CanRepresent(string(character)) {
				visit(character, string(weights))
			}
		}
		if err := rows.Err(); err != nil {
			t.Fatal(err)
		}
	}
}

func writeWeightFile(t *testing.T, database *sql.DB, collation *Collation) {
	var data []byte
	var previous rune
	visitServerWeights(t, database, collation, func(character rune, weights string) {
		if weights != collation.weights.getDefaultWeights(character, new([4]byte)) {
			data = append(append(binary.AppendUvarint(data, uint64(character-previous)), byte(len(weights))), weights...)
			previous = character
		}
	})
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(data)
	_ = writer.Close()
	if err := os.WriteFile("weights/"+collation.Name+".gz", compressed.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestWeightsMatchServer(t *testing.T) {
	dataSourceName := *weightServer
	if dataSourceName == "" {
		dataSourceName = testmysql.Start(t) + "/information_schema"
	}
	database := testmysql.Open(t, dataSourceName)
	for _, collation := range collations {
		if collation.weights == nil {
			continue
		}
		t.Run(collation.Name, func(t *testing.T) {
			t.Parallel()
			if _, err := database.Exec("DO CONVERT('' USING " + collation.CharacterSet + ") COLLATE " + collation.Name); err != nil {
				t.Skip(err)
			}
			if *updateWeights {
				if collation.weights.name == collation.Name {
					writeWeightFile(t, database, collation)
				}
				return
			}
			visitServerWeights(t, database, collation, func(character rune, expected string) {
				if actual := collation.AppendWeights(nil, character); string(actual) != expected {
					t.Fatalf("weights of %U are %x, expected %x", character, actual, expected)
				}
			})
		})
	}
}
