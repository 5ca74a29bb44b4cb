package kv

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var (
	sampleKeys   = [][]byte{[]byte("k")}
	sampleValues = [][]byte{[]byte("v")}
)

// logFormatSamples holds one command for each encoded operation, with every field that it uses.
var logFormatSamples = []struct {
	encoding string
	version  raft.FeatureVersion
	command  Command
}{
	{"0101016b01017603016501000a", raft.FeatureVersionBase, Command{
		Op: OpSet, Keys: sampleKeys, Values: sampleValues, Condition: ConditionIfEqual, Expected: []byte("e"), ReturnsPrevious: true, TTL: 5,
	}},
	{"0201016b010176", raft.FeatureVersionBase, Command{Op: OpMSet, Keys: sampleKeys, Values: sampleValues}},
	{"0301016b", raft.FeatureVersionBase, Command{Op: OpDel, Keys: sampleKeys}},
	{"0401016b0165", raft.FeatureVersionBase, Command{Op: OpDelIfEq, Keys: sampleKeys, Expected: []byte("e")}},
	{"0501016b05", raft.FeatureVersionBase, Command{Op: OpIncrBy, Keys: sampleKeys, Amount: -3}},
	{"0601016b080a", raft.FeatureVersionBase, Command{Op: OpExpire, Keys: sampleKeys, ExpireFlags: ExpireIfLess, TTL: 5}},
	{"0701016b", raft.FeatureVersionBase, Command{Op: OpPersist, Keys: sampleKeys}},
	{"0801016b0601690e", raft.FeatureVersionBase, newSampleRequest(OpDebit, false)},
	{"0901016b0601690e", raft.FeatureVersionBase, newSampleRequest(OpCredit, false)},
	{"0a01016b0601690e", ExactRetentionVersion, newSampleRequest(OpDebit, true)},
	{"0b01016b0601690e", ExactRetentionVersion, newSampleRequest(OpCredit, true)},
}

func newSampleRequest(op Op, hasExactRetention bool) Command {
	return Command{Op: op, Keys: sampleKeys, Amount: 3, RequestID: []byte("i"), Retention: 7, HasExactRetention: hasExactRetention}
}

func TestEveryOperationKeepsItsLogFormatAndExecutes(t *testing.T) {
	require.Len(t, logFormatSamples, int(opLimit-OpSet))
	for index, sample := range logFormatSamples {
		encoded := AppendCommand(nil, &sample.command)
		require.Equal(t, OpSet+Op(index), Op(encoded[0]))
		require.Equal(t, sample.encoding, hex.EncodeToString(encoded))
		require.Equal(t, sample.version, GetRequiredVersion(encoded), sample.encoding)

		var decoded Command
		require.NoError(t, DecodeCommand(encoded, &decoded))
		require.Equal(t, sample.command, decoded)

		state := newTestState(t, 1)
		var result Result
		require.NoError(t, state.ApplyCommand(encoded, &result))
		require.NotEqual(t, ResultInvalid, result.Kind, sample.encoding)
		require.Zero(t, testing.AllocsPerRun(10, func() {
			command := sample.command
			checkNoError(t, state.ApplyCommand(AppendCommand(encoded[:0], &command), &result))
		}), "allocations of %s", sample.encoding)
	}
}

func TestUnknownOperationIsRefusedAtEveryStep(t *testing.T) {
	state := newTestState(t, 1)
	applyCommand(t, state, newSet("k", "100", 0))
	for _, op := range []Op{0, opLimit, math.MaxUint8} {
		command := newSampleRequest(op, false)
		require.ErrorIs(t, command.Validate(), ErrInvalidCommand)
		encoded := AppendCommand(nil, &command)
		require.Greater(t, GetRequiredVersion(encoded), raft.NewestFeatureVersion)
		require.ErrorIs(t, state.ApplyCommand(encoded, new(Result)), wire.ErrMalformed)
		require.Equal(t, ResultInvalid, state.executeCommand(&command).Kind)
		checkValue(t, state, "k", "100")
	}
}
