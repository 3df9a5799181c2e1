package loaddata

import (
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
)

var (
	csvFormat     = Format{FieldTerminator: ",", LineTerminator: "\n", Enclosure: `"`, Escape: `"`, CharacterSet: "binary"}
	defaultFormat = Format{FieldTerminator: "\t", LineTerminator: "\n", Escape: `\`}
)

func readAll(content string, format Format) (records [][]string, err error) {
	reader, err := NewReader(strings.NewReader(content), format)
	for err == nil {
		var fields []Field
		if fields, err = reader.ReadRecord(nil); errors.Is(err, io.EOF) {
			return records, nil
		}
		var record []string
		for _, field := range fields {
			if field.IsNull {
				field.Text = "<null>"
			}
			record = append(record, field.Text)
		}
		records = append(records, record)
	}
	return nil, err
}

func TestReadRecord(t *testing.T) {
	for _, test := range []struct {
		name, content string
		format        Format
		expected      [][]string
	}{
		{"quotes", "\"a,\"\"b\"\"\r\nc\",5\" disk,\"x\"y\"\r\nNULL,\"NULL\",", csvFormat, [][]string{{"a,\"b\"\r\nc", `5" disk`, `x"y`}, {"<null>", "NULL", ""}}},
		{"doubled quote outside quotes", `5"" disk,a"""b,c""` + "\n", csvFormat, [][]string{{`5" disk`, `a""b`, `c"`}}},
		{"quoted field at the end of the file", `a,"b"`, csvFormat, [][]string{{"a", "b"}}},
		{"escapes", "\\N\ta\\tb\\\\\\\n\\0\tNULL\n", defaultFormat, [][]string{{"<null>", "a\tb\\\n\x00", "NULL"}}},
		{"UTF-8 mark", "\xef\xbb\xbfé\r\n", defaultFormat, [][]string{{"é"}}},
		{"UTF-16 mark", "\xff\xfe\xe9\x00\t\x001\x00", defaultFormat, [][]string{{"é", "1"}}},
		{"latin1", "\xe9\x80", Format{FieldTerminator: ",", LineTerminator: "\n", CharacterSet: "latin1"}, [][]string{{"é€"}}},
		{"prefix", "x>>a||b;;none;;>>c", Format{FieldTerminator: "||", LineTerminator: ";;", LinePrefix: ">>"}, [][]string{{"a", "b"}, {"c"}}},
	} {
		if actual, err := readAll(test.content, test.format); err != nil || !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: records %q, error %v; expected %q", test.name, actual, err, test.expected)
		}
	}
}

func TestReadRecordRefusals(t *testing.T) {
	for content, expected := range map[string]string{
		"a,\"b\nc,d\n":                        "never closed",
		strings.Repeat(",", MaxRecordBytes+1): "longer than",
	} {
		if _, err := readAll(content, csvFormat); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.20q: error %v, expected %q", content, err, expected)
		}
	}
}

func TestLineFeedInCRLFFormat(t *testing.T) {
	format := Format{FieldTerminator: ",", LineTerminator: "\r\n"}
	for content, expected := range map[string][][]string{
		"a\nb\n":        {{"a"}, {"b"}},
		"a\nb\r\nc\r\n": {{"a\nb"}, {"c"}},
		// The first CRLF comes too late to take the earlier LFs back.
		strings.Repeat("a\n", bufferBytes) + "b\r\n": nil,
	} {
		if actual, err := readAll(content, format); (err != nil) != (expected == nil) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%.20q: %d records, error %v; expected %q", content, len(actual), err, expected)
		}
	}
}

// FuzzSkipLine checks that an ignored line never takes the next record with it.
func FuzzSkipLine(f *testing.F) {
	f.Add(`"Spring sale" orders`)
	f.Fuzz(func(t *testing.T, line string) {
		reader, err := NewReader(strings.NewReader(strings.ReplaceAll(line, "\n", "")+"\n\"a\"\n"), csvFormat)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := reader.SkipLine(nil, 1); err != nil && strings.Contains(line, "\r") {
			return
		}
		if fields, err := reader.ReadRecord(nil); err != nil || len(fields) != 1 || fields[0].Text != "a" {
			t.Errorf("record %v, error %v; expected the field a", fields, err)
		}
	})
}

// FuzzSkipWrappedHeading checks that a quoted heading is ignored as a whole.
func FuzzSkipWrappedHeading(f *testing.F) {
	f.Add("Product", "\"SKU\"\r\n")
	f.Fuzz(func(t *testing.T, first, second string) {
		heading := strings.ReplaceAll(first+"\n"+second, `"`, `""`)
		reader, err := NewReader(strings.NewReader(`"`+heading+"\",b\r\na\n"), csvFormat)
		if err != nil || len(heading) > bufferBytes/2 {
			t.Skip()
		}
		// No line has as many fields as a record.
		if _, err := reader.SkipLine(nil, bufferBytes); err != nil || reader.GetIgnoredLineCount() != 1+strings.Count(heading, "\n") {
			t.Fatalf("%d ignored lines, error %v", reader.GetIgnoredLineCount(), err)
		}
		if fields, err := reader.ReadRecord(nil); err != nil || len(fields) != 1 || fields[0].Text != "a" {
			t.Errorf("record %v, error %v; expected the field a", fields, err)
		}
	})
}

// FuzzSkipUnclosedHeading checks that a quote in a record does not make it part of the header.
func FuzzSkipUnclosedHeading(f *testing.F) {
	f.Add(`id,"label`, `5"`)
	f.Fuzz(func(t *testing.T, header, label string) {
		if strings.ContainsAny(header+label, "\r\n") || strings.Contains(label, ",") {
			t.Skip()
		}
		record := "1,a" + label + "\n"
		reader, err := NewReader(strings.NewReader(header+"\n"+record), csvFormat)
		if err == nil {
			_, err = reader.SkipLine(nil, 2)
		}
		if err != nil || reader.GetIgnoredLineCount() != 1 {
			t.Errorf("%d ignored lines, error %v; expected 1", reader.GetIgnoredLineCount(), err)
		}
	})
}

func FuzzReadRecord(f *testing.F) {
	f.Add("a\"", ",\r\n\\")
	f.Fuzz(func(t *testing.T, first, second string) {
		// Any text must be read to its end or refused.
		_, _ = readAll(first+second, defaultFormat)
		quote := func(text string) string { return `"` + strings.ReplaceAll(text, `"`, `""`) + `"` }
		actual, err := readAll(quote(first)+","+quote(second)+"\r\n", csvFormat)
		if expected := [][]string{{first, second}}; err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("records %q, error %v; expected %q", actual, err, expected)
		}
	})
}
