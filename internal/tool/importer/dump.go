package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// dumpChunkBytes is part of the saved state: a chunk is identified by its index.
	dumpChunkBytes = 8 << 20
	// compressionRatio estimates the size of a compressed file's text.
	compressionRatio     = 4
	maxSchemaFileBytes   = 64 << 20
	databaseSchemaSuffix = "-schema-create.sql"
	// sizesFile has the output of "wc -c *".
	sizesFile = "sizes"
	// dataSuffix matches what follows the table in the name of a data file.
	dataSuffix = `(?:\.\d{5,})*\.(?:sql|dat)(?:\.\w+)*$`
)

var (
	compressedSuffixPattern = regexp.MustCompile(`\.(gz|zst)$`)
	// A file is DATABASE.TABLE, followed by one of these.
	schemaFilePattern = regexp.MustCompile(`^(.+)-schema(?:-(view|triggers|sequence))?\.sql$`)
	dataFilePattern   = regexp.MustCompile(`^(.+?)` + dataSuffix)
	dataSuffixPattern = regexp.MustCompile(`^` + dataSuffix)

	createTablePattern = regexp.MustCompile("(?ms)^CREATE TABLE (?:IF NOT EXISTS )?`((?:[^`]|``)+)`(.*);\\s*\\z")
	collationPattern   = regexp.MustCompile(`COLLATE (\w+)`)
)

// dump is a database in a directory that mydumper has written. It implements input.
type dump struct {
	directory, database string
	target              *target
	// files has all files by name, and dataFiles the sorted names by table name.
	files     map[string]os.FileInfo
	dataFiles map[string][]string
}

func (d *dump) getName() string { return d.directory }
func (d *dump) close()          {}

func (d *dump) open(context.Context) error {
	entries, err := os.ReadDir(d.directory)
	if err != nil {
		return err
	}
	d.files = map[string]os.FileInfo{}
	databases := map[string]bool{}
	for _, entry := range entries {
		information, err := os.Stat(filepath.Join(d.directory, entry.Name()))
		if err != nil {
			return err
		}
		d.files[entry.Name()] = information
		if name, isDatabase := strings.CutSuffix(trimCompression(entry.Name()), databaseSchemaSuffix); isDatabase {
			databases[name] = true
		}
	}
	names := slices.Sorted(maps.Keys(databases))
	switch {
	case len(names) == 0:
		return fmt.Errorf("expected the files of mydumper, and found no DATABASE%s", databaseSchemaSuffix)
	case d.database == "" && len(names) == 1:
		d.database = names[0]
	case !databases[d.database]:
		return fmt.Errorf("choose one of its databases with --dump-database: %s", strings.Join(names, ", "))
	}
	return nil
}

func trimCompression(fileName string) string {
	return compressedSuffixPattern.ReplaceAllString(fileName, "")
}

// readFile calls read with the uncompressed content of a file, which is an io.ReadSeeker unless the file is compressed.
func (d *dump) readFile(name string, read func(io.Reader) error) error {
	file, err := os.Open(filepath.Join(d.directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	switch filepath.Ext(name) {
	case ".gz":
		reader, err := gzip.NewReader(file)
		if err != nil {
			return wrapError(name, err)
		}
		return read(reader)
	case ".zst":
		reader, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return wrapError(name, err)
		}
		defer reader.Close()
		return read(reader)
	}
	return read(file)
}

func (d *dump) readText(name string) (text string, _ error) {
	err := d.readFile(name, func(reader io.Reader) error {
		content, err := io.ReadAll(io.LimitReader(reader, maxSchemaFileBytes))
		text = strings.ReplaceAll(strings.TrimPrefix(string(content), byteOrderMark), "\r\n", "\n")
		return err
	})
	return text, err
}

func (d *dump) readDefinitions(context.Context) (*definitions, error) {
	metadata, err := d.readText("metadata")
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	} else if !strings.Contains(metadata, "Finished dump at") {
		return nil, errors.New(`the dump is incomplete: it has no file "metadata" that says "Finished dump"`)
	}
	if err := d.checkSizes(); err != nil {
		return nil, err
	}
	result := &definitions{databaseName: d.database}
	objects, dataFiles, hasFile := map[string]*sourceObject{}, map[string][]string{}, map[string]bool{}
	for _, fileName := range slices.Sorted(maps.Keys(d.files)) {
		plainName := trimCompression(fileName)
		rest, isTableFile := strings.CutPrefix(plainName, d.database+".")
		if hasFile[plainName] {
			return nil, fmt.Errorf("it has %s both with and without compression", plainName)
		}
		hasFile[plainName] = true
		if plainName == d.database+databaseSchemaSuffix {
			text, err := d.readText(fileName)
			if err != nil {
				return nil, err
			} else if match := collationPattern.FindStringSubmatch(text); match != nil {
				result.collation = match[1]
			}
		} else if plainName == d.database+"-schema-post.sql" {
			result.objects = append(result.objects, &sourceObject{kind: "routines and events in", name: plainName})
		} else if match := schemaFilePattern.FindStringSubmatch(rest); isTableFile && match != nil && match[2] == "triggers" {
			result.objects = append(result.objects, &sourceObject{kind: "triggers in", name: plainName})
		} else if isTableFile && match != nil && match[2] != "" {
			objects[match[1]] = &sourceObject{kind: match[2], name: match[1]}
		} else if isTableFile && match != nil && objects[match[1]] == nil { // A view's file sorts before that of its placeholder.
			objects[match[1]] = d.readTable(fileName, match[1])
		} else if data := dataFilePattern.FindStringSubmatch(rest); isTableFile && match == nil && data != nil {
			stem := strings.TrimSuffix(rest, filepath.Ext(rest)) // A table's name can end like a chunk number or a suffix. Its schema file sorts before its data.
			for stem != data[1] && (objects[stem] == nil || !dataSuffixPattern.MatchString(rest[len(stem):])) {
				stem = strings.TrimSuffix(stem, filepath.Ext(stem))
			}
			dataFiles[stem] = append(dataFiles[stem], fileName)
		}
	}
	d.dataFiles = map[string][]string{}
	for stem, fileNames := range dataFiles {
		if objects[stem] == nil {
			objects[stem] = &sourceObject{kind: tableKind, name: stem, err: fmt.Errorf("%s has no schema file", fileNames[0])}
		}
		object := objects[stem]
		for _, fileName := range fileNames {
			object.fingerprint += xxh3.HashString(fmt.Sprint(fileName, d.files[fileName].Size(), d.files[fileName].ModTime().Unix()))
			object.sizeBytes += d.estimateTextBytes(fileName)
			object.err = cmp.Or(d.checkDataFile(fileName), object.err)
		}
		d.dataFiles[object.name] = fileNames
	}
	result.objects = slices.AppendSeq(result.objects, maps.Values(objects))
	return result, nil
}

// checkSizes compares the files with sizesFile. mydumper lists neither files nor counts, so without
// that list a dump that has lost files or statements equals the complete dump of a smaller database.
func (d *dump) checkSizes() error {
	text, err := d.readText(sizesFile)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf(`it has no file %q, which shows that no file is missing or cut off; run "wc -c * > %[1]s" in the directory that mydumper wrote, before any copy`, sizesFile)
	} else if err != nil {
		return err
	}
	isListed := map[string]bool{sizesFile: true}
	for line := range strings.Lines(text) {
		size, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		if name = strings.TrimPrefix(name, "./"); name == sizesFile || name == "total" || name == "" {
			continue
		} else if isListed[name] = true; d.files[name] == nil {
			return fmt.Errorf("the dump is incomplete: %q lists %q, which is missing", sizesFile, name)
		} else if actual := strconv.FormatInt(d.files[name].Size(), 10); actual != size {
			return fmt.Errorf("the dump is incomplete: %s has %s bytes, and %q lists %s", name, actual, sizesFile, size)
		}
	}
	for name := range d.files {
		if !isListed[name] && (name == "metadata" || strings.HasPrefix(name, d.database+".")) {
			return fmt.Errorf("%q does not list %s, so it is incomplete or from another dump", sizesFile, name)
		}
	}
	return nil
}

// checkDataFile refuses a file whose rows would be missing from its table.
func (d *dump) checkDataFile(fileName string) error {
	switch suffix := filepath.Ext(trimCompression(fileName)); {
	case suffix == ".dat":
		return fmt.Errorf("%s is for LOAD DATA; dump with INSERT statements", fileName)
	case suffix != ".sql":
		return fmt.Errorf("%s has an unknown suffix; expected .sql, .sql.gz or .sql.zst", fileName)
	case d.files[fileName].Size() == 0:
		return fmt.Errorf("%s is empty; copy it again, or delete it if it is from --build-empty-files", fileName)
	}
	return nil
}

func (d *dump) readTable(fileName, stem string) *sourceObject {
	text, err := d.readText(fileName)
	object := &sourceObject{kind: tableKind, name: stem, err: err, isTransactional: true}
	if match := createTablePattern.FindStringSubmatch(text); match != nil {
		object.name, object.statement = strings.ReplaceAll(match[1], "``", "`"), "CREATE TABLE `"+match[1]+"`"+match[2]
	} else if err == nil {
		object.err = fmt.Errorf("%s does not end with CREATE TABLE", fileName)
	}
	return object
}

func (d *dump) estimateTextBytes(fileName string) uint64 {
	if trimCompression(fileName) != fileName {
		return compressionRatio * uint64(d.files[fileName].Size())
	}
	return uint64(d.files[fileName].Size())
}

func (d *dump) checkSettings(_ context.Context, plan *Plan, follows bool) error {
	if follows {
		plan.addProblem(d.directory, "a dump has no binary log to follow", "import from the server")
	}
	return nil
}

// listChunks divides each uncompressed file.
func (d *dump) listChunks(state *copyState, schema *rowcodec.Schema) []*chunk {
	chunks := []*chunk{}
	for _, fileName := range d.dataFiles[schema.Table.Name] {
		if trimCompression(fileName) != fileName {
			chunks = append(chunks, &chunk{File: fileName, End: 1<<63 - 1, SizeBytes: d.estimateTextBytes(fileName)})
			continue
		}
		for start, size := int64(0), d.files[fileName].Size(); start < size; start += dumpChunkBytes {
			chunks = append(chunks, &chunk{File: fileName, Start: start, End: start + dumpChunkBytes, SizeBytes: uint64(min(dumpChunkBytes, size-start))})
		}
	}
	for index, part := range chunks {
		part.tableID, part.index = schema.Table.Id, index
	}
	for _, saved := range state.chunks[schema.Table.Id] {
		chunks[saved.index] = saved
	}
	return chunks
}
