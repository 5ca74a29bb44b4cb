package feedtext

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestRecordOfSettlementsOnTheLongestKeysFitsAReply(t *testing.T) {
	state := kv.NewState()
	defer state.Close()
	applyCommand := func(command *kv.Command) {
		batch := state.AppendStamp(nil, kv.Stamp{FeedCapacity: kv.MinFeedCapacity, EpochKey: 1})
		require.NoError(t, state.ApplyBatch(wire.AppendBytes(batch, kv.AppendCommand(nil, command)), new(kv.Result), nil))
	}
	// A VOID names only the first key, but its effects have all. Each quotation mark takes two characters.
	const holdCount = 8200
	keys, option := [][]byte{[]byte("a"), bytes.Repeat([]byte(`"`), 4095)}, kv.KeyOption{HasInitial: true, InitialLimit: holdCount}
	var voids kv.Transaction
	for index := range holdCount {
		holdID := []byte(strconv.Itoa(index))
		applyCommand(&kv.Command{Op: kv.OpAuthorize, Keys: keys, KeyOptions: []kv.KeyOption{option, option}, Amount: 1, RequestID: holdID, Retention: time.Hour, TTL: time.Hour})
		void := kv.Command{Op: kv.OpVoid, Keys: keys[:1], Amount: 1, TargetID: holdID, RequestID: append([]byte("v"), holdID...), Retention: time.Hour}
		voids.Steps = append(voids.Steps, kv.AppendCommand(nil, &void))
	}
	cursor := state.GetFeedEnd()
	applyCommand(&kv.Command{Op: kv.OpTransaction, Transaction: &voids})
	var reply []byte
	require.NoError(t, state.ReadFeed(cursor, func(id kv.FeedID, encoded []byte) bool {
		var record kv.FeedRecord
		require.NoError(t, record.DecodeRecord(id, encoded))
		reply = new(FieldFormatter).AppendFields(nil, &record)
		return false
	}))
	_, size, err := resp.ParseReply(reply)
	require.NoError(t, err)
	require.Greater(t, size, 64<<20)
}
