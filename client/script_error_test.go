package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestErrorThatAScriptMayHaveReturnedHasAnUnknownOutcome(t *testing.T) {
	for _, test := range []struct {
		name, message string
		expected      error
	}{
		{"EVAL", "ERR value is not an integer or out of range", ErrUnknownOutcome},
		{"EVALSHA", "HELD the key has open holds", ErrUnknownOutcome},
		{"EVAL", "ERR user_script:1: declined script: " + strings.Repeat("a1", 20), ErrNotExecuted},
		{"EVALSHA", "NOSCRIPT No matching script. Please use EVAL.", ErrNotExecuted},
		{"EVAL", "OOM the shard is full", ErrNotExecuted},
		{"EVAL", "ERR unsupported feature version: scripts", ErrNotExecuted},
		{"EVAL_RO", "ERR declined", ErrNotExecuted},
	} {
		sent := new(request)
		_, err := encodeRequest(sent, []string{test.name, "source", "1", "key"})
		require.NoError(t, err)
		err = newCompletion(routedRequest{Payload: sent}, &Reply{Kind: resp.KindError, Bytes: []byte(test.message)}).err
		require.ErrorIs(t, err, test.expected, test.message)
		require.ErrorAs(t, err, new(*ServerError))
	}
}
