package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

func appendBatchCommand(batch []byte, command *Command) []byte {
	return wire.AppendBytes(batch, AppendCommand(nil, command))
}

func TestBatchStopsAtMalformedCommand(t *testing.T) {
	for name, malformed := range map[string][]byte{"unknown operation": {2, byte(opLimit), 0}, "truncated command": {127}} {
		t.Run(name, func(t *testing.T) {
			state := newTestState(t, 1)
			batch := append(appendBatchCommand(nil, newSet("a", "100", 0)), malformed...)
			batch = appendBatchCommand(batch, newDebit("a", 1, "id"))
			require.ErrorIs(t, state.ApplyBatch(batch, new(Result), nil), wire.ErrMalformed)
			checkValue(t, state, "a", "100")
		})
	}
}

func TestBatchAnswersInvalidRequests(t *testing.T) {
	state := newTestState(t, 1)
	batch := appendBatchCommand(appendBatchCommand(nil, newDebit("a", 0, "id")), &Command{Op: OpDebit, Amount: 1})
	var result Result
	var actual []ResultKind
	require.NoError(t, state.ApplyBatch(batch, &result, func() { actual = append(actual, result.Kind) }))
	require.Equal(t, []ResultKind{ResultInvalid, ResultInvalid}, actual)
	require.Zero(t, state.CountRequestIDs())
}
