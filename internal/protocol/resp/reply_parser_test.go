package resp

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplyParserGivesTheSameRepliesForEverySplit(t *testing.T) {
	stream := []byte("*3\r\n%1\r\n+a\r\n*2\r\n:1\r\n_\r\n$3\r\nb\r\n\r\n*0\r\n$1\r\nc\r\n*2\r\n*1\r\n:2\r\n-ERR d\r\n*2\r\n:3\r\n?\r\n")
	for readSize := 1; readSize <= len(stream); readSize++ {
		var parser ReplyParser
		for start, end := 0, 0; ; {
			expected, expectedSize, expectedErr := ParseReply(stream[start:end])
			actual, size, err := parser.ParseReply(stream[start:end])
			require.Equal(t, []any{expected, expectedSize, expectedErr}, []any{actual, size, err}, "readSize %d, end %d", readSize, end)
			if err != nil {
				break
			}
			if start += size; size == 0 {
				end = min(end+readSize, len(stream))
			}
		}
	}
}

func TestReplyParserDoesNotParseAnElementAgain(t *testing.T) {
	var parser ReplyParser
	input := []byte("*2\r\n*2\r\n:1\r\n:2\r\n:3\r\n")
	_, size, err := parser.ParseReply(input[:len(input)-1])
	require.NoError(t, err)
	require.Zero(t, size)
	// A second pass would fail at the invalid types.
	_, size, err = parser.ParseReply(bytes.Replace(input, []byte(":"), []byte("?"), 2))
	require.NoError(t, err)
	require.Equal(t, len(input), size)
}
