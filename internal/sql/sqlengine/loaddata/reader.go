// Package loaddata splits the file of LOAD DATA into records.
//
// It follows MySQL's FIELDS and LINES clauses. For files that spreadsheets save
// it also honours a byte order mark, takes CRLF for LF, takes LF for CRLF at the end of a file and in a file
// that has no CRLF, and ignores a heading with a line break as a whole.
package loaddata

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// MaxRecordBytes limits one record, counting one extra byte for each field.
const MaxRecordBytes = 2 << 20

// bufferBytes is also the part of a file that must have a CRLF if that is the line terminator.
const bufferBytes = 64 << 10

var byteOrderMarks = []string{"\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"}

// maxDelimiterBytes keeps a delimiter within the reader's buffer.
const maxDelimiterBytes = 256

// Format holds the FIELDS and LINES clauses.
type Format struct {
	FieldTerminator, LineTerminator, LinePrefix string
	// Enclosure and Escape have at most one byte.
	Enclosure, Escape string
	CharacterSet      string
}

// encodeAsLatin1 converts the delimiters that are text, and leaves those that are given as bytes.
func (f Format) encodeAsLatin1() Format {
	for _, delimiter := range []*string{&f.FieldTerminator, &f.LineTerminator, &f.LinePrefix} {
		if utf8.ValidString(*delimiter) && Latin1.CanRepresent(*delimiter) {
			*delimiter = string(Latin1.EncodeText(*delimiter))
		}
	}
	return f
}

// Field is one value of a record.
type Field struct {
	Text   string
	IsNull bool
	// HasLineFeed says that the field has an LF that is neither quoted nor escaped, although lines end with CRLF.
	HasLineFeed bool
	// PrecedesCRLF says that a CRLF ended the unquoted field although the declared terminator is LF, so the CR may be its last byte.
	PrecedesCRLF bool
	// StartsAtEndOfFile says that the file ends with the separator before the field, which MySQL then treats as missing.
	StartsAtEndOfFile bool
	// isLiteral says that the field has quotes or an escape, and isLatin1 that Text is decoded from latin1.
	isLiteral, isLatin1 bool
}

// IsBlank reports whether the file has nothing but white space for the field.
func (f Field) IsBlank() bool { return !f.isLiteral && strings.TrimSpace(f.Text) == "" }

// GetBytes returns the field for a binary column, to which the file's character set does not apply.
func (f Field) GetBytes() []byte {
	if f.isLatin1 {
		return Latin1.EncodeText(f.Text)
	}
	return []byte(f.Text)
}

// HasFieldCount reports whether record has fieldCount fields, apart from further ones without text.
func HasFieldCount(record []Field, fieldCount int) bool {
	hasText := func(field Field) bool { return strings.TrimSpace(field.Text) != "" }
	return len(record) >= fieldCount && !slices.ContainsFunc(record[fieldCount:], hasText)
}

// Latin1 is the collation of the fields of a file with CHARACTER SET latin1.
var Latin1, _ = rowcodec.LookupCollation("latin1_swedish_ci")

// Reader reads records.
type Reader struct {
	format          Format
	input           *bufio.Reader
	lineTerminators []string
	isLatin1        bool
	// hasByteOrderMark says that NewReader has consumed one.
	hasByteOrderMark bool
	// refusesCRLF is set if LF stands for CRLF. A CRLF then shows that the earlier LFs were text.
	refusesCRLF bool
	// refusesInnerQuotes makes it an error if a quote within a quoted field is neither doubled nor escaped.
	refusesInnerQuotes bool
	// escapedEnclosure is set if ESCAPED BY equals ENCLOSED BY. It is then the only escape sequence, also outside quotes.
	escapedEnclosure string
	// specialBytes marks the bytes that can start a delimiter or an escape.
	specialBytes     [256]bool
	text             []byte
	recordBytes      int
	newlineCount     int
	lineNumber       int
	ignoredLineCount int
	// ambiguousLineCount is the last line of a quoted field that SkipLine did not consume because it may contain records.
	ambiguousLineCount int
	lineEnds           lineEnds
	advice             string
	err                error
}

// NewReader validates format and returns a Reader of input.
func NewReader(input io.Reader, format Format) (*Reader, error) {
	if format.FieldTerminator == "" || format.LineTerminator == "" || len(format.Enclosure) > 1 || len(format.Escape) > 1 ||
		len(format.FieldTerminator)+len(format.LineTerminator)+len(format.LinePrefix) > maxDelimiterBytes {
		return nil, sqlerror.New(sqlerror.WrongFieldTerminators, "LOAD DATA needs short, non-empty terminators, and at most one character in ENCLOSED BY and ESCAPED BY")
	}
	reader := &Reader{format: format, input: bufio.NewReaderSize(input, bufferBytes), lineTerminators: []string{format.LineTerminator}}
	switch characterSet := strings.ToLower(format.CharacterSet); {
	case characterSet == "binary":
	case !slices.Contains([]string{"", "utf8", "utf8mb3", "utf8mb4", "ascii", "latin1"}, characterSet):
		return nil, sqlerror.New(sqlerror.UnknownCharacterSet, "Unknown character set: '%.64s'; use utf8mb4, latin1 or binary", format.CharacterSet)
	case slices.ContainsFunc(byteOrderMarks, reader.isAt):
		reader.hasByteOrderMark = true
		reader.input = bufio.NewReaderSize(transform.NewReader(reader.input, unicode.BOMOverride(encoding.Nop.NewDecoder())), bufferBytes)
	case characterSet == "latin1":
		reader.isLatin1, format = true, format.encodeAsLatin1()
		reader.format, reader.lineTerminators[0] = format, format.LineTerminator
	}
	reader.refusesCRLF = format.LineTerminator == "\r\n" && !bytes.Contains(reader.peek(bufferBytes), []byte("\r\n"))
	if format.LineTerminator == "\n" || reader.refusesCRLF {
		reader.lineTerminators = []string{"\r\n", "\n"}
	}
	if format.Escape == format.Enclosure {
		reader.format.Escape, reader.escapedEnclosure = "", format.Escape+format.Enclosure
	}
	for _, special := range append([]string{format.FieldTerminator, format.Enclosure, format.Escape, "\n"}, reader.lineTerminators...) {
		if special != "" {
			reader.specialBytes[special[0]] = true
		}
	}
	return reader, nil
}

// IsLatin1 reports whether the file is read as latin1, which a byte order mark overrides.
func (r *Reader) IsLatin1() bool { return r.isLatin1 }

// HasByteOrderMark reports whether the first bytes of the file were read as a byte order mark.
func (r *Reader) HasByteOrderMark() bool { return r.hasByteOrderMark }

// GetIgnoredLineCount returns the number of lines that SkipLine has consumed.
func (r *Reader) GetIgnoredLineCount() int { return r.ignoredLineCount }

// HasAmbiguousHeader reports whether the lines after the ignored ones can be both records and the rest of a quoted heading.
func (r *Reader) HasAmbiguousHeader() bool { return r.ambiguousLineCount > r.ignoredLineCount }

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
	firstIndex := len(fields)
	fields = r.readFields(fields)
	r.countLineEnd(fields[firstIndex:])
	if r.err == nil && fields[len(fields)-1].PrecedesCRLF && !r.lineEnds.isDecided {
		r.decideLineEnds()
	}
	return fields, r.err
}

func (r *Reader) readFields(fields []Field) []Field {
	for isLast := false; !isLast && r.err == nil; {
		var field Field
		field, isLast = r.readField()
		fields = append(fields, field)
	}
	return fields
}

// SkipLine consumes a line for IGNORE n LINES, and the following lines of a well-formed quoted field that starts in it,
// unless they can be records of fieldCount fields. It appends the fields of the header, and returns io.EOF at the end.
func (r *Reader) SkipLine(fields []Field, fieldCount int) ([]Field, error) {
	if r.lineNumber = r.newlineCount + 1; r.isAtEnd() && r.err == nil {
		return nil, io.EOF
	}
	var line []byte
	isTerminated := false
	for ; r.err == nil && !r.isAtEnd(); line = append(line, r.readByte()) {
		if isTerminated = r.acceptLineTerminator(); isTerminated {
			break
		} else if r.isAt(r.format.Escape) && len(r.peek(2)) == 2 {
			line = append(line, r.readByte())
		}
		if len(line) > MaxRecordBytes {
			r.fail("the ignored line is longer than %d bytes; check LINES TERMINATED BY", MaxRecordBytes)
		}
	}
	r.ignoredLineCount++
	header := r.newHeaderReader(bytes.NewReader(line))
	headings := header.readFields(nil)
	if header.err != nil && isTerminated && r.err == nil {
		if wrapped := r.skipWrappedHeader(line, fieldCount); wrapped != nil {
			return append(fields, wrapped...), r.err
		}
	}
	fields = append(fields, headings...)
	// With the wrong terminator, one line holds many records.
	for _, lineEnd := range []string{"\r", "\n"} {
		hasLineEnd := func(field Field) bool { return !field.isLiteral && strings.Contains(field.Text, lineEnd) }
		if bytes.Contains(bytes.Trim(line, "\r\n"), []byte(lineEnd)) &&
			(!isTerminated || header.err != nil || slices.ContainsFunc(fields, hasLineEnd)) {
			r.fail("the ignored line contains another line end; the file may need LINES TERMINATED BY %q", lineEnd[0])
		}
	}
	return fields, r.err
}

func (r *Reader) newHeaderReader(input io.Reader) *Reader {
	header := &Reader{
		format: r.format, input: bufio.NewReader(input), lineTerminators: r.lineTerminators,
		isLatin1: r.isLatin1, escapedEnclosure: r.escapedEnclosure, specialBytes: r.specialBytes,
	}
	header.accept(r.format.LinePrefix)
	return header
}

// skipWrappedHeader consumes the rest of the record whose firstLine ends within a quoted field, and
// returns its fields. It consumes nothing and returns nil if the quotes of that record do not pair up,
// or if the closing quote can belong to data.
func (r *Reader) skipWrappedHeader(firstLine []byte, fieldCount int) []Field {
	terminator, following := []byte(r.lineTerminators[len(r.lineTerminators)-1]), r.peek(bufferBytes)
	rest := bytes.NewReader(following)
	header := r.newHeaderReader(io.MultiReader(bytes.NewReader(firstLine), bytes.NewReader(terminator), rest))
	header.refusesInnerQuotes = true
	fields := header.readFields(nil)
	byteCount := len(following) - rest.Len() - header.input.Buffered()
	if header.err != nil || byteCount <= 0 || byteCount == bufferBytes {
		return nil
	}
	lines := bytes.Split(bytes.TrimSuffix(following[:byteCount], terminator), terminator)
	if r.mayContainRecord(fields, lines, fieldCount) {
		r.ambiguousLineCount = max(r.ambiguousLineCount, r.ignoredLineCount+len(lines))
		return nil
	}
	r.ignoredLineCount += len(lines)
	for range byteCount {
		r.readByte()
	}
	return fields
}

// mayContainRecord reports whether one of the continuation lines of a wrapped header can be a record of fieldCount fields.
func (r *Reader) mayContainRecord(headings []Field, lines [][]byte, fieldCount int) bool {
	spansFields := func(heading Field) bool {
		return strings.Contains(heading.Text, r.lineTerminators[len(r.lineTerminators)-1]) &&
			strings.Contains(heading.Text, r.format.FieldTerminator)
	}
	if HasFieldCount(headings, fieldCount) && !slices.ContainsFunc(headings, spansFields) && (fieldCount > 1 || len(lines) == 1) {
		return false // The field count of a line is then only that of the headings that follow the line break.
	}
	return slices.ContainsFunc(lines, func(line []byte) bool {
		return HasFieldCount(r.newHeaderReader(bytes.NewReader(line)).readFields(nil), fieldCount)
	})
}

func (r *Reader) readField() (field Field, isLast bool) {
	r.text, r.lineEnds.latest = r.text[:0], ""
	field.StartsAtEndOfFile = len(r.peek(1)) == 0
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
			field.isLiteral, hasNullEscape = true, r.readEscape()
		} else if r.accept(r.escapedEnclosure) {
			field.isLiteral, r.text = true, append(r.text, r.format.Enclosure...)
		} else if isOpen && r.accept(r.format.Enclosure) {
			// A doubled quote, or one that no terminator follows, is text.
			isDoubled := r.accept(r.format.Enclosure)
			if isOpen = isDoubled || !r.isAtFieldEnd(); isOpen {
				if !isDoubled && r.refusesInnerQuotes {
					r.fail("a quote within a field is not doubled")
				} else if !isDoubled {
					r.guessTerminator()
				}
				r.text = append(r.text, r.format.Enclosure...)
			}
		} else if isLast = !isOpen && r.acceptLineTerminator(); isLast || !isOpen && r.accept(r.format.FieldTerminator) {
			break
		} else {
			field.HasLineFeed = field.HasLineFeed || !isOpen && r.format.LineTerminator == "\r\n" && r.isAt("\n")
			r.text = append(r.text, r.readByte())
		}
	}
	field.Text, field.isLiteral, field.isLatin1 = string(r.text), field.isLiteral || isEnclosed, r.isLatin1
	if r.isLatin1 {
		field.Text = Latin1.DecodeText(rowcodec.NewBytes(r.text))
	}
	field.IsNull = hasNullEscape && field.Text == "N" || !isEnclosed && r.format.Enclosure != "" && field.Text == "NULL"
	field.PrecedesCRLF = r.format.LineTerminator == "\n" && r.lineEnds.latest == "\r\n" && !isEnclosed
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
	return r.isAtEnd() || r.isAt(r.format.FieldTerminator) || r.isAt(r.lineTerminators[0]) ||
		r.isAt(r.lineTerminators[len(r.lineTerminators)-1]) || r.isAtFinalLineFeed()
}

// isAtFinalLineFeed reports whether only a few LFs are left of a file whose lines end with CRLF.
func (r *Reader) isAtFinalLineFeed() bool {
	if r.format.LineTerminator != "\r\n" || !r.isAt("\n") {
		return false
	}
	rest := r.peek(maxDelimiterBytes)
	return len(rest) < maxDelimiterBytes && len(bytes.TrimLeft(rest, "\n")) == 0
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
	if r.refusesCRLF && r.isAt("\r\n") {
		if r.newlineCount > 0 {
			r.fail(`the line ends with CRLF, but earlier ones end with LF; use LINES TERMINATED BY '\n' to accept both`)
		}
		r.refusesCRLF, r.lineTerminators = false, r.lineTerminators[:1]
	}
	for _, terminator := range r.lineTerminators {
		if r.accept(terminator) {
			r.lineEnds.latest = terminator
			return true
		}
	}
	return r.isAtFinalLineFeed() && r.accept("\n")
}
