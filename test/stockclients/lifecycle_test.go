package stockclients

import (
	"bufio"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestStoreFollowsTheLifecycleOfItsProcess(t *testing.T) {
	node := startMockGateways(t, 1)[0]
	node.setDebitScript(func(command []string) string {
		if slices.Contains(command, "answered") {
			return approvalReply
		}
		return stopReplying
	})
	for _, entry := range findInstalledLibraries(t) {
		if entry.probe == nil {
			continue
		}
		program, expected := "testdata/close.mjs", "0 timers\n"
		if entry.name == "redis-py" {
			program, expected = "testdata/lifecycle.py", "child\nworker\n"
		}
		var errorOutput strings.Builder
		process := exec.CommandContext(testcluster.NewContext(t), entry.probe[0], program, entry.probe[len(entry.probe)-1], fmt.Sprint(node.port))
		process.Stderr = &errorOutput
		actual, err := process.Output()
		assert.Equal(t, []any{expected, nil}, []any{string(actual), err}, "%s: %s", entry.name, &errorOutput)
	}
}

func TestIoredisStoreIsCreatedBeforeItsClusterAnswers(t *testing.T) {
	for _, entry := range findInstalledLibraries(t) {
		if entry.name != "ioredis" {
			continue
		}
		node := startMockGateways(t, 1)[0]
		node.setResult(closeConnection)
		process := exec.CommandContext(testcluster.NewContext(t), "node", "testdata/start.mjs", entry.probe[1], fmt.Sprint(node.port))
		output, err := process.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, process.Start())
		var lines []string
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			lines = append(lines, scanner.Text())
			node.setResult(replyAsLeader)
		}
		require.NoError(t, process.Wait())
		require.Equal(t, []string{"created", "card"}, lines)
	}
}
