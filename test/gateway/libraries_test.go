package gateway_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"
)

// workersPerLibrary workers share one client of each library.
const workersPerLibrary = 3

// libraryCall is one pipeline or transaction, and one line of a driver's input.
type libraryCall struct {
	Worker   int        `json:"worker"`
	Commands [][]string `json:"commands"`
	IsAtomic bool       `json:"isAtomic"`
}

// callFunc returns the replies, or the text of an error as the only one.
type callFunc func(ctx context.Context, call libraryCall) []any

// requireLibrary skips t if the command probe fails, or fails t if CI=true.
func requireLibrary(t *testing.T, probe []string) {
	if output, err := exec.Command(probe[0], probe[1:]...).CombinedOutput(); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "%q: %v\n%s", probe, err, output)
		t.Skipf("%q: %v", probe, err)
	}
}

// connectLibraries returns a plain client of each library, with its default options. A library that is not installed
// is a skipped subtest, or a failed one if CI=true.
func connectLibraries(t *testing.T, selectAddress func() string) map[string]callFunc {
	python := cmp.Or(os.Getenv("LEASEKV_TEST_PYTHON"), "python3")
	pythonProbe := []string{python, "-c", "import redis; assert redis.VERSION >= (7, 4)"}
	listNodeProbe := func(name string) []string {
		return []string{"node", "-e", "require('../../examples/clients/node/node_modules/" + name + "/package.json')"}
	}
	libraries := map[string]callFunc{
		"go-redis": connectGoRedis(t, selectAddress()), "go-redis-full-duplex": connectFullDuplex(t, selectAddress()), "rueidis": connectRueidis(t, selectAddress()),
	}
	for name, driver := range map[string]struct{ probe, command []string }{
		"ioredis":          {listNodeProbe("ioredis"), []string{"node", "testdata/driver.mjs", "ioredis"}},
		"node-redis":       {listNodeProbe("redis"), []string{"node", "testdata/driver.mjs", "node-redis"}},
		"valkey-glide":     {listNodeProbe("@valkey/valkey-glide"), []string{"node", "testdata/driver.mjs", "valkey-glide"}},
		"redis-py-threads": {pythonProbe, []string{python, "-B", "testdata/driver.py", "threads"}},
		"redis-py-asyncio": {pythonProbe, []string{python, "-B", "testdata/driver.py", "asyncio"}},
		"phpredis":         {[]string{"php", "--ri", "redis"}, []string{"php", "testdata/driver.php"}},
	} {
		t.Run(name+" is installed", func(subtest *testing.T) {
			requireLibrary(subtest, driver.probe)
			_, port, _ := net.SplitHostPort(selectAddress())
			libraries[name] = startDriver(t, append(driver.command, port))
		})
	}
	return libraries
}

func connectGoRedis(t *testing.T, address string) callFunc {
	client := redis.NewClient(&redis.Options{Addr: address})
	t.Cleanup(func() { client.Close() })
	return func(ctx context.Context, call libraryCall) (replies []any) {
		pipeline := client.Pipeline()
		if call.IsAtomic {
			pipeline = client.TxPipeline()
		}
		for _, command := range call.Commands {
			pipeline.Do(ctx, convertArguments(command)...)
		}
		results, err := pipeline.Exec(ctx)
		if err != nil {
			return []any{err}
		}
		for _, result := range results {
			replies = append(replies, result.(*redis.Cmd).Val())
		}
		return replies
	}
}

func convertArguments(command []string) (arguments []any) {
	for _, argument := range command {
		arguments = append(arguments, argument)
	}
	return arguments
}

// connectFullDuplex ignores IsAtomic, because the autopipeline has no transactions.
func connectFullDuplex(t *testing.T, address string) callFunc {
	client := redis.NewClient(&redis.Options{Addr: address})
	t.Cleanup(func() { client.Close() })
	pipeline, err := client.AsyncAutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: true})
	require.NoError(t, err)
	return func(ctx context.Context, call libraryCall) (replies []any) {
		var results []*redis.Cmd
		for index, command := range call.Commands {
			results = append(results, redis.NewCmd(ctx, convertArguments(command)...))
			if err := pipeline.Process(ctx, results[index]); err != nil {
				return []any{err}
			}
		}
		for _, result := range results {
			reply, err := result.Result()
			if replies = append(replies, reply); err != nil {
				return []any{err}
			}
		}
		return replies
	}
}

func connectRueidis(t *testing.T, address string) callFunc {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}, ForceSingleClient: true})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return func(ctx context.Context, call libraryCall) (replies []any) {
		var commands rueidis.Commands
		for _, command := range call.Commands {
			built := client.B().Arbitrary(command...).Build()
			if command[0] == "CREDIT" {
				built = built.ToRetryable()
			}
			commands = append(commands, built)
		}
		if call.IsAtomic {
			commands = append(append(rueidis.Commands{client.B().Multi().Build()}, commands...), client.B().Exec().Build())
		}
		for _, result := range client.DoMulti(ctx, commands...) {
			reply, err := result.ToAny()
			if replies = append(replies, reply); err != nil {
				return []any{err}
			}
		}
		if call.IsAtomic {
			return replies[len(replies)-1].([]any)
		}
		return replies
	}
}

func startDriver(t *testing.T, command []string) callFunc {
	process := exec.CommandContext(t.Context(), command[0], command[1:]...)
	process.Stderr = t.Output()
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, process.Start()))
	var results [workersPerLibrary]chan []any
	for worker := range results {
		results[worker] = make(chan []any, 1)
	}
	var reader sync.WaitGroup
	t.Cleanup(reader.Wait)
	reader.Go(func() {
		decoder := json.NewDecoder(output)
		for decoder.UseNumber(); ; {
			var line struct {
				Worker  int
				Replies []any
			}
			if decoder.Decode(&line) != nil {
				break
			}
			results[line.Worker] <- line.Replies
		}
		for _, channel := range results {
			close(channel)
		}
		_ = process.Wait() // The end of the test kills it, and an earlier exit fails the calls.
	})
	return func(ctx context.Context, call libraryCall) []any {
		// Encode makes one call of Write, which os.File serializes.
		if err := json.NewEncoder(input).Encode(call); err != nil {
			return []any{err}
		}
		select {
		case replies := <-results[call.Worker]:
			return replies
		case <-ctx.Done():
			return []any{ctx.Err()}
		}
	}
}
