package respconn

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/resp"
)

func readBulkReply(t *testing.T, reader *Reader, value []byte) []byte {
	for source := bytes.NewReader(resp.AppendBulk(nil, value)); ; {
		replies, err := reader.ReadReplies(source)
		require.NoError(t, err)
		if len(replies) > 0 {
			return replies[0].Bytes
		}
	}
}

func TestLargeReplyStaysValidWhileAnotherReaderUsesThePool(t *testing.T) {
	var readers [2]Reader
	var expected, actual [2][]byte
	for index, size := range []int{1 << 20, 300 << 10, 10, 4 << 20, 1 << 20, 10, 2 << 20, 5 << 20, 0, 1 << 20} {
		current := index % len(readers)
		expected[current] = bytes.Repeat([]byte{byte('a' + index)}, size)
		actual[current] = readBulkReply(t, &readers[current], expected[current])
		for reader := range readers {
			require.True(t, bytes.Equal(expected[reader], actual[reader]), "reader %d after reply %d", reader, index)
		}
		if size < initialBufferSize {
			require.LessOrEqual(t, cap(readers[current].buffer), maxRetainedBufferSize)
		}
	}
}
