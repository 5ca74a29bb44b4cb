// Package textfile reads small files that an operator may have edited or replaced.
package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// ReadFile returns the content of the file at path. It reads at most maxSize+1 bytes, and fails if there are that many.
func ReadFile(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1))
	if len(data) > maxSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxSize)
	}
	return data, err
}

// TrimByteOrderMark removes the UTF-8 byte-order mark with which some editors start a file.
func TrimByteOrderMark(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\ufeff")) }
