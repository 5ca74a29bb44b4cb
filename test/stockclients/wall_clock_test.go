package stockclients

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Under these, the wall clock runs backward, and the monotonic one 100 times too fast.
const (
	nodeClocks   = `const now = performance.now.bind(performance); performance.now = () => 100 * now(); Date.now = () => 1e12 - now();`
	pythonClocks = `import runpy, sys, time; now = time.monotonic; time.monotonic = lambda: 100 * now(); time.time = lambda: 1e9 - now(); `
)

func TestExamplesStopResendingAlthoughTheWallClockIsSetBack(t *testing.T) {
	forEachLibrary(t, func(t *testing.T, entry library) {
		node := startMockGateways(t, 1)[0]
		node.isLocal.Store(true)
		node.setDebitScript(func([]string) string { return "-UNCERTAIN no leader\r\n" })
		port := strconv.Itoa(node.port)
		var commands [][]string
		switch entry.name {
		case "ioredis":
			const callStore = `const { createStore } = await import("./%s/ioredis.js");
				await createStore([{ host: "127.0.0.1", port: %s }]).debit(new AbortController().signal, "card", 10, "swipe");`
			commands = [][]string{
				{"node", "--import", "data:text/javascript," + nodeClocks, nodeDirectory + "/debit.js", port, "card", "10", "swipe"},
				{"node", "--input-type=module", "-e", nodeClocks + fmt.Sprintf(callStore, nodeDirectory, port)},
			}
		case "redis-py":
			const callStore = `runpy.run_path("%s/limit_store.py")["LimitStore"]([("127.0.0.1", %s)]).debit(30, "card", 10, "swipe")`
			commands = [][]string{
				{entry.probe[0], "-B", "-c", pythonClocks + fmt.Sprintf(`runpy.run_path("%s/debit.py", run_name="__main__")`, pythonDirectory), port, "card", "10", "swipe"},
				{entry.probe[0], "-B", "-c", pythonClocks + fmt.Sprintf(callStore, pythonDirectory, port)},
			}
		default:
			t.Skip("the Go examples use no wall clock, and node-redis has the store of ioredis")
		}
		for _, command := range commands {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			output, _ := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
			cancel()
			require.Contains(t, string(output), "outcome unknown: ", "%s", command)
		}
	})
}
