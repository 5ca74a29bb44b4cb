package shardfile

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzHeader parses payload as a header frame with a valid checksum.
func FuzzHeader(f *testing.F) {
	f.Add([]byte{version, 5, 7})
	f.Fuzz(func(t *testing.T, payload []byte) {
		file := bytes.NewBufferString(magic)
		require.NoError(t, writeFrame(file, payload))
		expected, err := NewReader(file)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		require.NoError(t, WriteChunks(file, expected.Header, func() ([]byte, error) { return nil, io.EOF }))
		actual, err := NewReader(file)
		require.NoError(t, err)
		require.Equal(t, expected.Header, actual.Header)
	})
}
