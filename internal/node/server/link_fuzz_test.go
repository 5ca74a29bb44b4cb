package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// FuzzLinkCommand requires that a write which a gateway may sequence is one that every node can decode.
func FuzzLinkCommand(f *testing.F) {
	for _, command := range []string{
		"GET b", "MGET b c", "DEBIT b 1 id", "CREDIT b 1 id", "AUTHORIZE 2 {b}1 {b}2 5 id HOLD 60", "CAPTURE b target 1 id", "VOID b target id", "SETLIMIT b 9 id",
	} {
		f.Add(encodeCommands(command), []byte("user"))
	}
	_, handler := startHarness(f).connectWithHandler()
	f.Fuzz(func(t *testing.T, command, user []byte) {
		for operation := range readlink.OperationWrite {
			if keys := new(SharedReadParser).ParseKeys(operation, command); keys != nil {
				require.NotEmpty(t, AppendSharedReply(nil, operation, make([]kv.SharedValue, len(keys))))
			}
		}
		var write LinkWrite
		if len(command) > readlink.MaxWriteSize || !write.ParseWrite(handler, &readlink.Write{User: user, Command: command}) {
			return
		}
		var decoded kv.Command
		require.NoError(t, kv.DecodeCommand(kv.AppendCommand(nil, &write.Command), &decoded))
		require.Equal(t, write.Keys, decoded.Keys)
		for _, key := range decoded.Keys {
			require.Equal(t, write.Slot, slot.ComputeSlot(key))
		}
	})
}

// FuzzConnectionState requires that a second handover passes on what the first one has decoded.
func FuzzConnectionState(f *testing.F) {
	pending := &transaction{commandCount: 2, dataCommands: []byte("data"), localCommands: []localCommand{{index: 1, arguments: [][]byte{[]byte("PING")}}}}
	pending.watches.addKeys([][]byte{[]byte("b")})
	f.Add(connectionStateFields.AppendFields(nil, &connectionState{name: "name", keptInput: "*1", transaction: pending, relay: &relayState{}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected, actual connectionState
		reader := wire.NewReader(encoded)
		if connectionStateFields.ReadFields(&reader, &expected); reader.Finish() != nil {
			return
		}
		reader = wire.NewReader(connectionStateFields.AppendFields(nil, &expected))
		connectionStateFields.ReadFields(&reader, &actual)
		require.NoError(t, reader.Finish())
		require.Equal(t, expected, actual)
	})
}
