// Package loaddata splits the file of LOAD DATA into records.
//
// It follows MySQL's FIELDS and LINES clauses. For files that spreadsheets save
// it also honours a byte order mark and takes LF and CRLF for each other.
package loaddata

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// MaxRecordBytes limits one record, counting one extra byte for each field.
const MaxRecordBytes = 2 << 20

// maxDelimiterBytes keeps a delimiter within the reader's buffer.
const maxDelimiterBytes = 256

// Format holds the FIELDS and LINES clauses.
type Format struct {
	FieldTerminator, LineTerminator, LinePrefix string
	// Enclosure and Escape have at most one byte.
	Enclosure, Escape string
	CharacterSet      string
}

// Field is one value of a record.
type Field struct {
	Text   string
	IsNull bool
}

// Reader reads records.
type Reader struct {
	format          Format
	input           *bufio.Reader
	lineTerminators []string
	// specialBytes marks the bytes that can start a delimiter or an escape.
	specialBytes [256]bool
	text         []byte
	recordBytes  int
	newlineCount int
	lineNumber   int
	advice       string
	err          error
}

// NewReader validates format and returns a Reader of input.
func NewReader(input io.Reader, format Format) (*Reader, error) {
	if format.FieldTerminator == "" || format.LineTerminator == "" || len(format.Enclosure) > 1 || len(format.Escape) > 1 ||
		len(format.FieldTerminator)+len(format.LineTerminator)+len(format.LinePrefix) > maxDelimiterBytes {
		return nil, sqlerror.New(sqlerror.WrongFieldTerminators, "LOAD DATA needs short, non-empty terminators, and at most one character in ENCLOSED BY and ESCAPED BY")
	}
	switch strings.ToLower(format.CharacterSet) {
	case "binary":
	case "latin1":
		input = transform.NewReader(input, unicode.BOMOverride(charmap.Windows1252.NewDecoder()))
	case "", "utf8", "utf8mb3", "utf8mb4", "ascii":
		input = transform.NewReader(input, unicode.BOMOverride(encoding.Nop.NewDecoder()))
	default:
		return nil, sqlerror.New(sqlerror.UnknownCharacterSet, "Unknown character set: '%.64s'; use utf8mb4, latin1 or binary", format.CharacterSet)
	}
	reader := &Reader{format: format, input: bufio.NewReaderSize(input, 64<<10), lineTerminators: []string{format.LineTerminator}}
	if format.LineTerminator == "\n" || format.LineTerminator == "\r\n" {
		reader.lineTerminators = []string{"\r\n", "\n"}
	}
	if format.Escape == format.Enclosure {
		reader.format.Escape = ""
	}
	for _, special := range append([]string{format.FieldTerminator, format.Enclosure, format.Escape}, reader.lineTerminators...) {
		if special != "" {
			reader.specialBytes[special[0]] = true
		}
	}
	return reader, nil
}

// GetLineNumber returns the line, from 1, on which the latest record starts.
func (r *Reader) GetLineNumber() int { return r.lineNumber }

// ReadRecord appends the fields of the next record. It returns io.EOF at the end.
func (r *Reader) ReadRecord(fields []Field) ([]Field, error) {
	for r.format.LinePrefix != "" && !r.accept(r.format.LinePrefix) && !r.isAtEnd() {
		r.readByte()
	}
	r.lineNumber, r.recordBytes = r.newlineCount+1, 0
	if r.isAtEnd() && r.err == nil {
		return nil, io.EOF
	}
	for isLast := false; !isLast && r.err == nil; {
		var field Field
		field, isLast = r.readField()
		fields = append(fields, field)
	}
	return fields, r.err
}

func (r *Reader) readField() (field Field, isLast bool) {
	r.text = r.text[:0]
	isEnclosed, hasNullEscape := r.accept(r.format.Enclosure), false
	for isOpen := isEnclosed; ; {
		if r.recordBytes++; r.recordBytes > MaxRecordBytes {
			r.fail("the record is longer than %d bytes; check the quotes and LINES TERMINATED BY", MaxRecordBytes)
		}
		next := r.peek(1)
		if len(next) == 0 || r.err != nil {
			if isOpen {
				r.fail("a field that starts with %s is never closed", r.format.Enclosure)
			}
			isLast = true
			break
		}
		if !r.specialBytes[next[0]] {
			r.text = append(r.text, r.readByte())
		} else if r.accept(r.format.Escape) {
			hasNullEscape = r.readEscape()
		} else if isOpen && r.accept(r.format.Enclosure) {
			// A doubled quote, or one that no terminator follows, is text.
			isDoubled := r.accept(r.format.Enclosure)
			if isOpen = isDoubled || !r.isAtFieldEnd(); isOpen {
				if !isDoubled {
					r.guessTerminator()
				}
				r.text = append(r.text, r.format.Enclosure...)
			}
		} else if isLast = !isOpen && r.acceptLineTerminator(); isLast || !isOpen && r.accept(r.format.FieldTerminator) {
			break
		} else {
			r.text = append(r.text, r.readByte())
		}
	}
	field.Text = string(r.text)
	field.IsNull = hasNullEscape && field.Text == "N" || !isEnclosed && r.format.Enclosure != "" && field.Text == "NULL"
	return field, isLast
}

// readEscape appends the character after an escape and reports whether it is N.
func (r *Reader) readEscape() bool {
	if r.isAtEnd() {
		r.text = append(r.text, r.format.Escape...)
		return false
	}
	character := r.readByte()
	if index := strings.IndexByte("0bnrtZ", character); index >= 0 {
		character = "\x00\b\n\r\t\x1a"[index]
	}
	r.text = append(r.text, character)
	return character == 'N'
}

// guessTerminator examines what follows a quote that does not close its field. A line end there
// is an error. A separator may be text, and only explains a later error.
func (r *Reader) guessTerminator() {
	switch next := r.peek(1)[0]; next {
	case '\r', '\n':
		r.advice = ""
		r.fail("a quoted field is followed by another line end; the file may need LINES TERMINATED BY %q", next)
	case ',', ';', '\t', '|':
		r.advice = fmt.Sprintf("; the file may need FIELDS TERMINATED BY %q", string(next))
	}
}

func (r *Reader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = sqlerror.New(sqlerror.DataTruncated, "%s%s", fmt.Sprintf(format, arguments...), r.advice)
	}
}

func (r *Reader) peek(byteCount int) []byte {
	next, err := r.input.Peek(byteCount)
	if err != nil && !errors.Is(err, io.EOF) && r.err == nil {
		r.err = err
	}
	return next
}

func (r *Reader) isAtEnd() bool { return len(r.peek(1)) == 0 }

func (r *Reader) isAt(text string) bool {
	return text != "" && bytes.Equal(r.peek(len(text)), []byte(text))
}

func (r *Reader) isAtFieldEnd() bool {
	return r.isAtEnd() || r.isAt(r.format.FieldTerminator) || r.isAt(r.lineTerminators[0]) || r.isAt(r.lineTerminators[len(r.lineTerminators)-1])
}

// readByte consumes a byte that peek has returned.
func (r *Reader) readByte() byte {
	character, _ := r.input.ReadByte()
	if character == '\n' || character == '\r' && r.format.LineTerminator == "\r" {
		r.newlineCount++
	}
	return character
}

func (r *Reader) accept(text string) bool {
	if !r.isAt(text) {
		return false
	}
	for range len(text) {
		r.readByte()
	}
	return true
}

func (r *Reader) acceptLineTerminator() bool {
	return r.accept(r.lineTerminators[0]) || r.accept(r.lineTerminators[len(r.lineTerminators)-1])
}
