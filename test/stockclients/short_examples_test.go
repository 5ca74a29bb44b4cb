package stockclients

import (
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestShortExamplesResendADebitUntilItIsSettled(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, entry library) {
		var command []string
		switch entry.name {
		case "go-redis":
			command = []string{"go", "run", "../../examples/clients/debit"}
		case "ioredis":
			command = []string{"node", nodeDirectory + "/debit.js"}
		case "redis-py":
			command = []string{entry.probe[0], "-B", pythonDirectory + "/debit.py"}
		default:
			t.Skip("there is one short example for each language")
		}
		node := startMockGateways(t, 1)[0]
		node.isLocal.Store(true)
		for finalReply, expected := range map[string]string{
			"*2\r\n:1\r\n:9007199254740993\r\n": "approved: true, remaining: 9007199254740993", "-NOKEY no card\r\n": "nokey no card", "-OOM full\r\n": "outcome unknown: ",
		} {
			results, attemptCount := []string{closeConnection, "-UNCERTAIN no leader\r\n", finalReply}, new(atomic.Int64)
			node.setDebitScript(func(command []string) string {
				assert.Equal(t, []string{"DEBIT", "card", "10", "swipe"}, command)
				return results[min(attemptCount.Add(1), 3)-1]
			})
			output, err := exec.CommandContext(t.Context(), command[0], append(command[1:], strconv.Itoa(node.port), "card", "10", "swipe")...).CombinedOutput()
			require.Equal(t, finalReply[0] == '-', err != nil, "%s", output)
			require.Contains(t, strings.ToLower(string(output)), expected)
			require.Equal(t, strings.HasPrefix(finalReply, "-OOM"), strings.Contains(string(output), "outcome unknown"), "%s", output)
			require.EqualValues(t, len(results), attemptCount.Load())
		}
	})
}
