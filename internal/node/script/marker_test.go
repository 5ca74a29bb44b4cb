package script

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
)

func TestErrorOfAScriptIsNoMarker(t *testing.T) {
	markers := unordered.AppendResumed(unordered.AppendDeferred(unordered.AppendThrottled(unordered.AppendQuorumEnd(unordered.AppendQuorumBegin(nil)))), 1)
	for line := range strings.Lines(string(markers)) {
		for _, separator := range []string{" ", "\n", "\r"} {
			frame, _, err := resp.ParseReply(appendScriptError(nil, strings.ReplaceAll(strings.TrimSpace(line[1:]), " ", separator)))
			require.NoError(t, err)
			require.False(t, unordered.IsMarker(&frame), "%q", frame.Bytes)
		}
	}
	require.Equal(t, "-QUORUM not reached\r\n", string(appendScriptError(nil, "QUORUM not reached")))
}

func TestLineEndsHideNoReservedCode(t *testing.T) {
	for _, code := range reservedCodes {
		for _, separator := range []string{" ", "\n", "\r"} {
			for _, message := range []string{code + " cause", "ERR " + code + " cause"} {
				require.Equal(t, "-ERR script error: "+message+"\r\n", string(appendScriptError(nil, strings.ReplaceAll(message, " ", separator))))
			}
		}
	}
}

func TestReturnedErrorDoesNotEndLikeARaisedOne(t *testing.T) {
	engine, digest := NewEngine(), strings.Repeat("a1", 20)
	for _, text := range []string{"'ERR declined script: " + digest + "'", `'ERR declined\nscript: ` + digest + "'", "string.rep('x', 4096 - 49) .. ' script: " + digest + " truncated'"} {
		reply, hasFailed := runSource(engine, untimedLimits, "redis.call('SET', 'a', '1') return {err = "+text+"}")
		require.False(t, hasFailed)
		require.True(t, strings.HasSuffix(reply, " script: "+digest+".\r\n"), reply)
	}
}
