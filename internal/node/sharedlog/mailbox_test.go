package sharedlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func FuzzDecodeHello(f *testing.F) {
	f.Add(encodeHello(hello{node: 2, members: []raft.NodeID{1, 2, 3}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		if expected, err := decodeHello(message); err == nil {
			actual, err := decodeHello(encodeHello(expected))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestHelloOfAnotherVersionIsRefused(t *testing.T) {
	_, err := decodeHello([]byte{protocolVersion + 1})
	require.ErrorContains(t, err, "protocol version 2, expected 1")
}
