package stockclients

import (
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

const expectedPythonArgumentOutput = `debit, bytes: 90
debit, int key: 90
debit, None key: DataError
debit, Decimal amount: DataError
debit, None ID: DataError
debit, UUID ID: DataError
get, bytes key: a
get, int key: 1
get, None key: DataError
`

// nodeArgumentOutputFormat takes the results of the debit and the read with a numeric key.
const nodeArgumentOutputFormat = `debit, Buffer: 90
debit, number key: %s
debit, null key: TypeError
debit, undefined ID: TypeError
debit, Promise ID: TypeError
debit, function ID: TypeError
debit, ID without toString: TypeError
get, Buffer key: a
get, number key: %s
get, undefined key: TypeError
`

func TestArgumentsAreEncodedBeforeRoutingAndRetries(t *testing.T) {
	t.Parallel()
	// The keys "a" and "1" belong to shard 1.
	allCommands := []string{"shard 1: DEBIT a 1 bytes", "shard 1: GET a", "shard 1: DEBIT 1 1 7", "shard 1: GET 1"}
	cases := map[string]struct {
		program, expectedOutput string
		expectedCommands        []string
	}{
		"redis-py":   {"testdata/arguments.py", expectedPythonArgumentOutput, allCommands},
		"ioredis":    {"testdata/arguments.mjs", fmt.Sprintf(nodeArgumentOutputFormat, "90", "1"), allCommands},
		"node-redis": {"testdata/arguments.mjs", fmt.Sprintf(nodeArgumentOutputFormat, "TypeError", "TypeError"), allCommands[:2]},
	}
	for _, entry := range findInstalledLibraries(t) {
		testCase, hasCase := cases[entry.name]
		if !hasCase {
			continue // The Go stores take only strings and an int64.
		}
		t.Run(entry.name, func(t *testing.T) {
			var mutex sync.Mutex
			commands := map[string]bool{}
			nodes := startMockCluster(t, 2)
			for shardIndex, node := range nodes {
				node.setScript(func(command []string) string {
					if isDebit(command) || command[0] == "GET" {
						mutex.Lock()
						defer mutex.Unlock()
						commands[fmt.Sprintf("shard %d: %s", shardIndex, strings.Join(command, " "))] = true
					}
					return replyAsLeader
				})
			}
			var errorOutput strings.Builder
			process := exec.CommandContext(testcluster.NewContext(t), entry.probe[0], testCase.program, entry.probe[len(entry.probe)-1], fmt.Sprint(nodes[0].port))
			process.Stderr = &errorOutput
			output, err := process.Output()
			assert.Equal(t, testCase.expectedOutput, string(output))
			require.NoError(t, err, errorOutput.String())
			mutex.Lock()
			defer mutex.Unlock()
			assert.ElementsMatch(t, testCase.expectedCommands, slices.Collect(maps.Keys(commands)))
		})
	}
}
