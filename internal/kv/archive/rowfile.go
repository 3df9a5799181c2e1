package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// MaxRowFileBytes is the size from which a file gets no further page.
	MaxRowFileBytes = 8 << 20
	// compressionStepBytes is compressed in about 200 µs.
	compressionStepBytes = 128 << 10
	// transferStepBytes is sent in about 50 µs.
	transferStepBytes = 32 << 10
	rowFileSuffix     = ".rows"
	rowsPerStep       = 1024
	stepHeaderLength  = 4
)

// RowFileBuilder compresses pages of rows into blocks. The zero value is empty.
type RowFileBuilder struct {
	pages     []*protocol.RowPage
	content   []byte   // The object: a preamble without a message, and the blocks. Empty before the first block.
	tableRows [][]byte // A buffer for each block of a page.
}

// GetSize returns the compressed bytes so far.
func (b *RowFileBuilder) GetSize() int { return len(b.content) }

// Reset empties b, and keeps its buffers.
func (b *RowFileBuilder) Reset() { b.pages, b.content = nil, b.content[:0] }

// AddPage adds the packed rows of span. It calls checkpoint between short steps.
func (b *RowFileBuilder) AddPage(span *protocol.KeySpan, layout *protocol.KeyLayout, rows []byte, checkpoint func()) error {
	page := &protocol.RowPage{Span: span}
	for rowCount := 0; len(rows) > 0; rowCount++ {
		if rowCount%rowsPerStep == 0 {
			checkpoint()
		}
		row, rest, err := protocol.ReadPackedRow(rows)
		if err != nil {
			return err
		}
		tableID, _ := rowcodec.GetIndexID(layout, row.Key)
		index := slices.IndexFunc(page.Blocks, func(block *protocol.RowBlock) bool { return block.TableId == tableID })
		if index < 0 {
			index, page.Blocks = len(page.Blocks), append(page.Blocks, &protocol.RowBlock{TableId: tableID})
			if index == len(b.tableRows) {
				b.tableRows = append(b.tableRows, nil)
			}
		}
		page.Blocks[index].RowCount++
		b.tableRows[index], rows = append(b.tableRows[index], rows[:len(rows)-len(rest)]...), rest
	}
	for index, block := range page.Blocks {
		if len(b.content) == 0 {
			b.content = appendPreamble(b.content, nil)
		}
		start := len(b.content)
		for step := range slices.Chunk(b.tableRows[index], compressionStepBytes) {
			checkpoint()
			if err := b.addStep(step); err != nil {
				return err
			}
		}
		block.SizeBytes, block.Checksum, block.RowBytes = uint32(len(b.content)-start), xxh3.Hash(b.content[start:]), uint32(len(b.tableRows[index]))
		b.tableRows[index] = b.tableRows[index][:0]
	}
	if len(page.Blocks) > 0 {
		b.pages = append(b.pages, page)
	}
	return nil
}

// addStep appends the length of the compressed rows (4 bytes), and those. MinLZ needs a quarter of zstd's CPU time, and 27% more space.
func (b *RowFileBuilder) addStep(rows []byte) error {
	if neededBytes := stepHeaderLength + minlz.MaxEncodedLen(len(rows)); cap(b.content)-len(b.content) < neededBytes {
		b.content = slices.Grow(b.content, max(neededBytes, len(b.content))) // Smaller steps would copy the file five times.
	}
	start := len(b.content) + stepHeaderLength
	compressed, err := minlz.Encode(b.content[start:cap(b.content)], rows, minlz.LevelFastest)
	b.content = append(binary.BigEndian.AppendUint32(b.content, uint32(len(compressed))), compressed...)
	return err
}

// CreateRowFile stores the pages of builder under a new name. It returns nil if there are none.
// It calls waitForTurn, on any goroutine, before it hashes, encrypts or writes each transferStepBytes.
func (b Backup) CreateRowFile(ctx context.Context, spanIndex int, builder *RowFileBuilder, waitForTurn func()) (*protocol.RowFile, error) {
	if len(builder.pages) == 0 {
		return nil, nil
	}
	file := &protocol.RowFile{Name: fmt.Sprintf("%016x%s", rand.Uint64(), rowFileSuffix), Pages: builder.pages}
	return file, b.createEncodedObject(ctx, b.getSpanDirectory(spanIndex)+"/"+file.Name, pacedContent{bytes.NewReader(builder.content), waitForTurn}, len(builder.content))
}

type pacedContent struct {
	content     io.ReaderAt
	waitForTurn func()
}

func (c pacedContent) ReadAt(buffer []byte, offset int64) (int, error) {
	for range (len(buffer) + transferStepBytes - 1) / transferStepBytes {
		c.waitForTurn()
	}
	return c.content.ReadAt(buffer, offset)
}

// CompressedBlock is a verified block of a RowFile.
type CompressedBlock struct {
	*protocol.RowBlock
	Page    *protocol.RowPage
	content []byte
}

// AppendRows appends the block's packed rows.
func (b CompressedBlock) AppendRows(rows []byte) ([]byte, error) {
	rows = slices.Grow(rows, int(min(b.RowBytes, maxMessageBytes)))
	for rest := b.content; len(rest) > 0; {
		if len(rest) < stepHeaderLength || int(binary.BigEndian.Uint32(rest)) > len(rest)-stepHeaderLength {
			return nil, ErrDamaged
		}
		end := stepHeaderLength + int(binary.BigEndian.Uint32(rest))
		decoded, err := minlz.Decode(rows[len(rows):cap(rows)], rest[stepHeaderLength:end])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		rows, rest = append(rows, decoded...), rest[end:]
	}
	return rows, nil
}

// ReadRowFile returns the blocks of file that isSelected accepts, in order. It reads nothing before the first or after the last.
func (b Backup) ReadRowFile(
	ctx context.Context, spanIndex int, file *protocol.RowFile, isSelected func(*protocol.RowPage, *protocol.RowBlock) bool,
) (blocks []CompressedBlock, err error) {
	var offsets []int64
	offset := int64(preambleLength)
	for _, page := range file.Pages {
		for _, block := range page.Blocks {
			if isSelected(page, block) {
				blocks, offsets = append(blocks, CompressedBlock{RowBlock: block, Page: page}), append(offsets, offset)
			}
			offset += int64(block.SizeBytes)
		}
	}
	if strings.ContainsAny(file.Name, `/\`) {
		return nil, fmt.Errorf("the index of %s names the file %q: %w", b.getSpanDirectory(spanIndex), file.Name, ErrDamaged)
	}
	for index := 0; index < len(blocks) && err == nil; {
		err = b.readObject(ctx, b.getSpanDirectory(spanIndex)+"/"+file.Name, offsets[index], func(object io.Reader) (err error) {
			// Skipping a short gap costs less than another request.
			for offset := offsets[index]; index < len(blocks) && offsets[index]-offset < fullBlockBytes/4 && err == nil; index++ {
				_, _ = io.CopyN(io.Discard, object, offsets[index]-offset) // After an error, the block's read fails too.
				block := &blocks[index]
				block.content, err = readVerified(object, block.SizeBytes, block.Checksum)
				offset = offsets[index] + int64(block.SizeBytes)
			}
			return err
		})
	}
	return blocks, err
}
