// Package csvfile reads keys from a CSV file as spreadsheets and databases save it, and formats the rows of an export.
// Input that has two readings is an error that names the line and the option that decides it.
package csvfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

// maxRowSize exceeds the largest valid row. It bounds the memory that an unclosed quote takes.
const maxRowSize = 4 << 20

// Options decide what the file does not. The zero value is valid.
type Options struct {
	// Encoding applies to a file without a byte-order mark. The default is UTF-8.
	Encoding  string
	Delimiter string
	// KeyColumn and ValueColumn are names in the header, or numbers from 1 for a file without one.
	KeyColumn, ValueColumn string
	// LimitColumn, unless empty, is the name of the column of limits. The values are then the available amounts.
	LimitColumn string
	// ReleasesHolds accepts the rows of an export that have open holds, and adds the held amounts to their values.
	ReleasesHolds bool
	// KeyPrefix and KeySuffix are added to each key.
	KeyPrefix, KeySuffix string
	// DecimalMark, unless empty, is "." or ",". Amounts are then multiplied by 10^DecimalCount.
	DecimalMark  string
	DecimalCount int
	// HasVerbatimKeys and HasVerbatimValues store a field as it is, even if a spreadsheet may have altered it.
	HasVerbatimKeys, HasVerbatimValues bool
	// HasMultilineFields accepts a quoted field whose lines could also be rows.
	HasMultilineFields bool
}

// File is a migrate.Source.
type File struct {
	options  Options
	file     *os.File
	info     os.FileInfo
	encoding encoding.Encoding
	// acceptsOverflow accepts a spent amount beyond 64 bits, which decrements can cause but SET refuses.
	acceptsOverflow bool
	layout          layout
	// blockHashes holds the hash of the first read at each offset. All passes read the same blocks.
	blockHashes map[int64]uint64
	hashSeed    maphash.Seed
}

// Open determines the delimiter and the columns of the file at path.
func Open(path string, options Options) (f *File, err error) {
	f = &File{options: options, blockHashes: map[int64]uint64{}, hashSeed: maphash.MakeSeed()}
	if err := options.checkAmountFormat(); err != nil {
		return nil, err
	}
	if f.encoding, err = htmlindex.Get(cmp.Or(options.Encoding, "utf-8")); err != nil {
		return nil, fmt.Errorf("--encoding %q must be a name such as windows-1252 or utf-16le", options.Encoding)
	}
	if f.info, err = os.Stat(path); err != nil {
		return nil, err
	}
	if !f.info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s must be a regular file, because it is read several times", path)
	}
	if f.file, err = os.Open(path); err != nil {
		return nil, err
	}
	if err := f.readLayout(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	return f, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// Describe says how the file is read.
func (f *File) Describe() string { return f.file.Name() + ": " + f.layout.describeColumns() }

func (f *File) readLayout() error {
	sample, err := io.ReadAll(io.LimitReader(f.newTextReader(), maxRowSize))
	if err != nil {
		return err
	}
	if bytes.HasPrefix(sample, []byte("PK\x03\x04")) {
		return errors.New("the file is a workbook or a ZIP archive; save it as CSV")
	}
	if firstLine := firstLinePattern.Find(sample); !isDecoded(string(firstLine)) {
		return fmt.Errorf("line 1: %w", errEncoding)
	}
	if f.layout, err = findLayout(sample, f.options); err != nil || f.options.ValueColumn != "" {
		return err
	}
	return f.layout.checkValueIsUnambiguous(sample)
}

var firstLinePattern = regexp.MustCompile(`^[^\r\n]*`)

var errEncoding = errors.New("the text has a NUL or an invalid character; save the file as CSV UTF-8, or set --encoding, for example to windows-1252 or utf-16le")

// isDecoded is false if a decoder has replaced invalid bytes in text, or if it has the NULs of binary data.
func isDecoded(text string) bool {
	return strings.IndexByte(text, 0) < 0 && !strings.Contains(text, "\ufffd")
}

func (f *File) newByteReader() io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(unchangedFile{f}, 0, f.info.Size()), 1<<20)
}

// unchangedFile fails a read once the file has been modified, so that only checked rows are imported.
type unchangedFile struct{ *File }

func (f unchangedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, readErr := f.file.ReadAt(buffer, offset)
	info, err := f.file.Stat()
	// A writer can preserve the size and the modification time.
	hash := maphash.Bytes(f.hashSeed, buffer[:size])
	if _, isKnown := f.blockHashes[offset]; !isKnown {
		f.blockHashes[offset] = hash
	}
	if err == nil && (info.Size() != f.info.Size() || !info.ModTime().Equal(f.info.ModTime()) || readErr == nil && hash != f.blockHashes[offset]) {
		err = errors.New("the file was modified during the import")
	}
	if err != nil {
		return 0, err
	}
	return size, readErr
}

func (f *File) newTextReader() io.Reader {
	decoder := unicode.BOMOverride(f.encoding.NewDecoder())
	// After the byte-order mark of UTF-8, BOMOverride passes invalid bytes on.
	return transform.NewReader(f.newByteReader(), transform.Chain(decoder, unicode.UTF8.NewDecoder()))
}

// forEachRow calls visit for each row that is not blank. It adds the line to an error.
func forEachRow(text io.Reader, delimiter rune, visit func(fields []string, line int) error) error {
	limited := &io.LimitedReader{R: &rowNormalizer{source: text, keepsSpaces: delimiter == ' '}}
	reader := csv.NewReader(limited)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	for line := 0; ; {
		limited.N = maxRowSize + 1
		fields, err := reader.Read()
		switch {
		case limited.N == 0:
			return fmt.Errorf("the row after line %d exceeds %d bytes; look for an unclosed quote", line, maxRowSize)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		if line, _ = reader.FieldPos(0); countFilledFields(fields) > 0 {
			if err := visit(fields, line); err != nil {
				return addLine(line, err)
			}
		}
	}
}

func addLine(line int, err error) error { return fmt.Errorf("line %d: %w", line, err) }

func countFilledFields(fields []string) (count int) {
	for _, field := range fields {
		if strings.TrimSpace(field) != "" {
			count++
		}
	}
	return count
}

// forEachRecord parses the rows after lastLine. keys may be nil.
func (f *File) forEachRecord(ctx context.Context, lastLine int, keys *keyStatistics, visit func(migrate.Record) error) error {
	err := forEachPrefetchedRow(f.newTextReader(), f.layout.delimiter, func(fields []string, line int) error {
		if ctx.Err() != nil || line <= max(lastLine, f.layout.lastSkippedLine) {
			return context.Cause(ctx)
		}
		if slices.ContainsFunc(fields, func(field string) bool { return !isDecoded(field) }) {
			return errEncoding
		}
		record, err := f.parseRow(fields, line, keys)
		if err != nil {
			return err
		}
		return visit(record)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", f.file.Name(), err)
	}
	return nil
}

// ReadRecords implements migrate.Source. The offset of a position is a line.
func (f *File) ReadRecords(ctx context.Context, start migrate.Position, visit migrate.Visitor) error {
	records := make([]migrate.Record, 1)
	return f.forEachRecord(ctx, int(start.Offset), nil, func(record migrate.Record) error {
		records[0] = record
		next := migrate.Position{Offset: uint64(record.Line)}
		return visit(records, next, next)
	})
}
