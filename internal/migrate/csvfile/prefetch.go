package csvfile

import (
	"context"
	"io"
)

// A rowChunk ends at chunkSize bytes, or one row later. prefetchedChunkCount bounds the memory of forEachPrefetchedRow.
const chunkSize, prefetchedChunkCount = 256 << 10, 4

// rowChunk holds consecutive rows.
type rowChunk struct {
	fields []string
	rows   []chunkRow
	size   int
}

type chunkRow struct{ line, fieldStart, fieldEnd int }

func (c *rowChunk) addRow(fields []string, line int) {
	const stringHeaderSize = 16
	c.rows = append(c.rows, chunkRow{line, len(c.fields), len(c.fields) + len(fields)})
	c.fields = append(c.fields, fields...)
	for _, field := range fields {
		c.size += len(field) + stringHeaderSize
	}
}

// forEachPrefetchedRow is forEachRow, but decodes and splits text on another goroutine, which is half of the work.
// As there, the error is that of the earliest line.
func forEachPrefetchedRow(text io.Reader, delimiter rune, visit func(fields []string, line int) error) (err error) {
	chunks := make(chan rowChunk, prefetchedChunkCount)
	ctx, stopReading := context.WithCancel(context.Background())
	defer stopReading()
	var readErr error
	go func() {
		defer close(chunks)
		var chunk rowChunk
		readErr = forEachRow(text, delimiter, func(fields []string, line int) error {
			if chunk.addRow(fields, line); chunk.size >= chunkSize {
				chunks <- chunk
				chunk = rowChunk{fields: make([]string, 0, len(chunk.fields)), rows: make([]chunkRow, 0, len(chunk.rows))}
			}
			return ctx.Err()
		})
		chunks <- chunk
	}()
	// After an error, this loop discards chunks until the goroutine has stopped using text.
	for chunk := range chunks {
		if err == nil {
			err = chunk.visitRows(visit)
		}
		if err != nil {
			stopReading()
		}
	}
	if err != nil {
		return err
	}
	return readErr
}

func (c *rowChunk) visitRows(visit func(fields []string, line int) error) error {
	for _, row := range c.rows {
		if err := visit(c.fields[row.fieldStart:row.fieldEnd:row.fieldEnd], row.line); err != nil {
			return addLine(row.line, err)
		}
	}
	return nil
}
