// Package dumpfile reads the rows of a data file of mydumper: SET statements, then INSERT statements with literals.
//
// Such a file escapes the line feeds in its strings, so a reader can start at any line that begins a statement.
// Anything else than that format is an error.
package dumpfile

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	bufferBytes  = 256 << 10
	maxLineBytes = 64 << 20
	// maxIntegerDigits always fit in an int64.
	maxIntegerDigits = 18
)

const namePattern = "`(?:[^`]|``)+`"

var (
	insertPattern   = regexp.MustCompile(`^(?:INSERT(?: IGNORE)?|REPLACE) INTO (` + namePattern + `) ?(?:\(((?:` + namePattern + `,? ?)+)\) ?)?VALUES`)
	columnPattern   = regexp.MustCompile(namePattern)
	settingPattern  = regexp.MustCompile(`^(?:/\*!\d+ )?SET (NAMES |TIME_ZONE=|SQL_MODE=|FOREIGN_KEY_CHECKS=|UNIQUE_CHECKS=)'?([^' ;*]*)'? ?(?:\*/)?;$`)
	errMissingValue = errors.New("expected a literal")
)

// Settings are what the start of a file declares.
type Settings struct {
	// CharacterSet is that of SET NAMES, in lower case.
	CharacterSet, TimeZone string
}

// Reader reads one file. It is not safe for concurrent use.
type Reader struct {
	input  *bufio.Reader
	buffer []byte // For a line that exceeds input's.
	// line is the unread part of the line at lineOffset. The next one is at nextOffset.
	line                   []byte
	lineOffset, nextOffset int64

	// TableName and ColumnNames, which may be nil, are those of the current statement.
	TableName   string
	ColumnNames []string
	header      []byte // Of that statement.
}

// NewReader returns a Reader at the start of input.
func NewReader(input io.Reader) *Reader {
	return &Reader{input: bufio.NewReaderSize(input, bufferBytes)}
}

// readLine returns io.EOF after the last line.
func (r *Reader) readLine() error {
	line, err := r.input.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		for r.buffer = append(r.buffer[:0], line...); errors.Is(err, bufio.ErrBufferFull); r.buffer = append(r.buffer, line...) {
			if len(r.buffer) > maxLineBytes {
				return fmt.Errorf("a line exceeds %d bytes", maxLineBytes)
			}
			line, err = r.input.ReadSlice('\n')
		}
		line = r.buffer
	}
	r.line, r.lineOffset, r.nextOffset = line, r.nextOffset, r.nextOffset+int64(len(line))
	if len(line) > 0 && errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (r *Reader) isAtInsert() bool {
	return bytes.HasPrefix(r.line, []byte("INSERT ")) || bytes.HasPrefix(r.line, []byte("REPLACE "))
}

func (r *Reader) isAtBlankLine() bool {
	return len(bytes.TrimSpace(r.line)) == 0 || bytes.HasPrefix(r.line, []byte("-- "))
}

// ReadSettings reads the statements before the first INSERT. It must be the first call.
func (r *Reader) ReadSettings() (settings Settings, _ error) {
	for {
		if err := r.readLine(); errors.Is(err, io.EOF) {
			return settings, nil
		} else if err != nil {
			return settings, err
		} else if r.line = bytes.TrimPrefix(r.line, []byte("\uFEFF")); r.isAtInsert() {
			return settings, nil
		}
		switch match := settingPattern.FindStringSubmatch(string(bytes.TrimSpace(r.line))); {
		case r.isAtBlankLine():
		case match == nil || strings.Contains(match[2], "NO_BACKSLASH_ESCAPES"):
			return settings, r.describeError(errors.New("unsupported statement"))
		case match[1] == "NAMES ":
			settings.CharacterSet = strings.ToLower(match[2])
		case match[1] == "TIME_ZONE=":
			settings.TimeZone = match[2]
		}
	}
}

// SkipTo continues with the first statement that starts at offset or later. input must be that of NewReader.
func (r *Reader) SkipTo(input io.ReadSeeker, offset int64) error {
	if offset <= r.lineOffset {
		return nil
	} else if _, err := input.Seek(offset-1, io.SeekStart); err != nil {
		return err
	}
	r.input.Reset(input)
	r.nextOffset = offset - 1
	err := r.readLine() // The rest of a line that starts before offset.
	for isFound := false; err == nil && !isFound; isFound = r.isAtInsert() {
		err = r.readLine()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// ReadRows visits the rows of the statements that start before endOffset. A value is NULL, KindInt, KindString for any
// other number, KindHex, or KindBytes for a quoted string. The values are valid only during the call, which may change them.
func (r *Reader) ReadRows(endOffset int64, visit func(row []rowcodec.Value) error) error {
	for r.lineOffset < endOffset || !r.isAtInsert() {
		if r.isAtInsert() {
			if err := r.readStatement(visit); err != nil {
				return r.describeError(err)
			}
		}
		if !r.isAtBlankLine() {
			return r.describeError(errors.New("expected INSERT at the start of a line"))
		} else if err := r.readLine(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return r.describeError(err)
		}
	}
	return nil
}

func (r *Reader) describeError(err error) error {
	return fmt.Errorf("in the line at byte %d, before %.40q: %w", r.lineOffset, r.line, err)
}

func unquoteName(name string) string { return strings.ReplaceAll(name[1:len(name)-1], "``", "`") }

func (r *Reader) readHeader() error {
	if r.header == nil || !bytes.HasPrefix(r.line, r.header) {
		match := insertPattern.FindSubmatch(r.line)
		if match == nil {
			return errors.New("expected INSERT INTO `table` [(`column`, ...)] VALUES")
		}
		r.header, r.TableName, r.ColumnNames = bytes.Clone(match[0]), unquoteName(string(match[1])), nil
		for _, name := range columnPattern.FindAllString(string(match[2]), -1) {
			r.ColumnNames = append(r.ColumnNames, unquoteName(name))
		}
	}
	r.line = r.line[len(r.header):]
	return nil
}

func (r *Reader) readStatement(visit func(row []rowcodec.Value) error) error {
	if err := r.readHeader(); err != nil {
		return err
	}
	for row := []rowcodec.Value(nil); ; {
		if _, err := r.readPunctuation("("); err != nil {
			return err
		}
		row = row[:0]
		for separator := byte(','); separator == ','; {
			value, err := r.readValue()
			if err != nil {
				return err
			} else if len(r.line) == 0 || r.line[0] != ',' && r.line[0] != ')' {
				return errors.New("expected , or )")
			}
			row, separator, r.line = append(row, value), r.line[0], r.line[1:]
		}
		if err := visit(row); err != nil {
			return err
		} else if separator, err := r.readPunctuation(",;"); err != nil || separator == ';' {
			return err
		}
	}
}

// readPunctuation skips white space, also across lines.
func (r *Reader) readPunctuation(expected string) (byte, error) {
	for {
		for ; len(r.line) > 0; r.line = r.line[1:] {
			if next := r.line[0]; next == expected[0] || next == expected[len(expected)-1] {
				r.line = r.line[1:]
				return next, nil
			} else if next != ' ' && next != '\n' && next != '\r' {
				return 0, fmt.Errorf("expected one of %q", expected)
			}
		}
		if err := r.readLine(); errors.Is(err, io.EOF) {
			return 0, errors.New("the file ends inside a statement")
		} else if err != nil {
			return 0, err
		}
	}
}

func (r *Reader) acceptPrefix(prefix string) bool {
	isFound := len(r.line) >= len(prefix) && string(r.line[:len(prefix)]) == prefix
	if isFound {
		r.line = r.line[len(prefix):]
	}
	return isFound
}

func (r *Reader) readValue() (rowcodec.Value, error) {
	switch {
	case len(r.line) == 0:
		return rowcodec.Value{}, errMissingValue
	case r.line[0] == '"' || r.line[0] == '\'':
		return r.readString()
	case r.acceptPrefix("0x"):
		length := max(0, bytes.IndexAny(r.line, ",)"))
		byteCount, err := hex.Decode(r.line, r.line[:length])
		value := rowcodec.NewHex(r.line[:byteCount])
		r.line = r.line[length:]
		return value, err
	case r.line[0] <= '9':
		return r.readNumber()
	case r.acceptPrefix("NULL"):
		return rowcodec.Value{}, nil
	case r.acceptPrefix("_binary "):
		return r.readString()
	case r.acceptPrefix("CONVERT("): // JSON.
		value, err := r.readString()
		if err == nil && !r.acceptPrefix(" USING UTF8MB4)") {
			err = errors.New("expected USING UTF8MB4")
		}
		return value, err
	}
	return rowcodec.Value{}, errMissingValue
}

func (r *Reader) readNumber() (rowcodec.Value, error) {
	line, length, number := r.line, 0, int64(0)
	for ; length < len(line) && line[length]-'0' <= 9; length++ {
		number = 10*number + int64(line[length]-'0')
	}
	digitCount := length
	for length < len(line) && (line[length]-'0' <= 9 || slices.Contains([]byte(".eE+-"), line[length])) {
		length++
	}
	if r.line = line[length:]; length == 0 {
		return rowcodec.Value{}, errMissingValue
	} else if length == digitCount && length <= maxIntegerDigits {
		return rowcodec.NewInt(number), nil
	}
	return rowcodec.NewText(line[:length]), nil
}

// readString removes the escapes in place.
func (r *Reader) readString() (rowcodec.Value, error) {
	if len(r.line) == 0 || r.line[0] != '"' && r.line[0] != '\'' {
		return rowcodec.Value{}, errMissingValue
	}
	quote, line := r.line[0], r.line[1:]
	if end := bytes.IndexByte(line, quote); end >= 0 && end+1 < len(line) && line[end+1] != quote && bytes.IndexByte(line[:end], '\\') < 0 {
		r.line = line[end+1:]
		return rowcodec.NewBytes(line[:end]), nil
	}
	text := line[:0]
	for index := 0; index+1 < len(line); index++ {
		switch next := line[index+1]; {
		case line[index] == '\\' && (next == '%' || next == '_'):
			text = append(text, '\\')
		case line[index] == '\\':
			if position := strings.IndexByte("0bnrtZ", next); position >= 0 {
				next = "\x00\b\n\r\t\x1a"[position]
			}
			text, index = append(text, next), index+1
		case line[index] != quote:
			text = append(text, line[index])
		case next == quote:
			text, index = append(text, quote), index+1
		default:
			r.line = line[index+1:]
			return rowcodec.NewBytes(text), nil
		}
	}
	return rowcodec.Value{}, errors.New("a string does not end in its line")
}
