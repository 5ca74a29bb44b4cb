package respconn

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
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

func encodeArray(fill byte, sizes ...int) []byte {
	data := resp.AppendArrayHeader(nil, len(sizes))
	for _, size := range sizes {
		data = resp.AppendBulk(data, bytes.Repeat([]byte{fill}, size))
	}
	return data
}

func TestLargeReplyIsReadIntoOneBufferAndTakenWithoutACopy(t *testing.T) {
	const size = 1 << 20
	for _, data := range [][]byte{resp.AppendBulk(nil, make([]byte, size)), encodeArray('a', size, size, size, size, size)} {
		for largeBufferPool.Get() != nil {
			continue
		}
		var reader Reader
		source := bytes.NewReader(data)
		replies, err := reader.ReadReplies(source)
		require.NoError(t, err)
		require.Empty(t, replies)
		replies, err = reader.ReadReplies(source)
		require.NoError(t, err)
		require.Len(t, replies, 1)
		require.Same(t, &replies[0].Bytes[0], &reader.TakeBytes(replies[0].Bytes)[0])
	}
}

func TestTakenBytesSurviveLaterReplies(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var stream []byte
	var expected, actual [][]byte
	for index := range 200 {
		sizes := make([]int, 1+random.IntN(4))
		for element := range sizes {
			sizes[element] = random.IntN(1 << random.IntN(21))
		}
		data := encodeArray(byte(index), sizes...)
		stream, expected = append(stream, data...), append(expected, data[len("*1\r\n"):])
	}
	var reader Reader
	for source := bytes.NewReader(stream); source.Len() > 0; {
		replies, err := reader.ReadReplies(io.LimitReader(source, 1+random.Int64N(2<<20)))
		require.NoError(t, err)
		for _, reply := range replies {
			taken := reader.TakeBytes(reply.Bytes)
			actual = append(actual, taken)
			clear(taken[len(taken):cap(taken)]) // as an append by the caller may
		}
	}
	require.Len(t, actual, len(expected))
	for index := range expected {
		require.True(t, bytes.Equal(expected[index], actual[index]), "reply %d", index)
	}
}
