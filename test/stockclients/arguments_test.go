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

const expectedNodeArgumentOutput = `debit, Buffer: TypeError
debit, number key: TypeError
debit, null key: TypeError
debit, undefined ID: TypeError
debit, Promise ID: TypeError
debit, function ID: TypeError
debit, ID without toString: TypeError
get, Buffer key: TypeError
get, number key: TypeError
get, undefined key: TypeError
`

func TestArgumentsAreEncodedBeforeRoutingAndRetries(t *testing.T) {
	t.Parallel()
	allCommands := []string{"DEBIT a 1 bytes", "GET a", "DEBIT 1 1 7", "GET 1"}
	cases := map[string]struct {
		program, expectedOutput string
		expectedCommands        []string
	}{
		"redis-py":   {"testdata/arguments.py", expectedPythonArgumentOutput, allCommands},
		"ioredis":    {"testdata/arguments.mjs", expectedNodeArgumentOutput, nil},
		"node-redis": {"testdata/arguments.mjs", expectedNodeArgumentOutput, nil},
	}
	for _, entry := range findInstalledLibraries(t) {
		testCase, hasCase := cases[entry.name]
		if !hasCase {
			continue // The Go stores take only strings and an int64.
		}
		t.Run(entry.name, func(t *testing.T) {
			var mutex sync.Mutex
			commands := map[string]bool{}
			nodes := startMockGateways(t, 1)
			for _, node := range nodes {
				node.setScript(func(command []string) string {
					if isDebit(command) || command[0] == "GET" {
						mutex.Lock()
						defer mutex.Unlock()
						commands[strings.Join(command, " ")] = true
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
