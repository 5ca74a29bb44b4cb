package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestDamagedEpochRecordYieldsNoEpoch(t *testing.T) {
	expected := epochRecord{origin: 1<<63 + 7, epochs: []raft.Epoch{0, 536_000}}
	data := encodeEpochRecord(expected)
	actual, err := decodeEpochRecord(data, 2)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	actual, err = decodeEpochRecord(data, 1) // The cluster has grown from one shard.
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	requireRejection := func(data []byte, minShardCount int) {
		actual, err := decodeEpochRecord(data, minShardCount)
		require.Error(t, err)
		require.Zero(t, actual)
	}
	requireRejection(data, 3)
	for index := range data {
		damaged := slices.Clone(data)
		damaged[index] ^= 1
		requireRejection(damaged, 2)
		requireRejection(data[:index], 2)
	}
}

func TestEpochRecordOfRelease199cdc2Decodes(t *testing.T) {
	actual, err := decodeEpochRecord([]byte("\x01\x87\x80\x80\x80\x80\x80\x80\x80\x80\x01\x02\x00\xc0\xdb\x20\xcb\x7b\x0f\x70\xe6\x25\x63\xc5"), 2)
	require.NoError(t, err)
	require.Equal(t, epochRecord{origin: 1<<63 + 7, epochs: []raft.Epoch{0, 536_000}}, actual)
}
