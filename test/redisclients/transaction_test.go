package redisclients_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// startValkey returns the address of a Valkey cluster of one node.
func startValkey(t *testing.T) string {
	path, err := exec.LookPath("valkey-server")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("valkey-server is not in PATH")
	}
	require.NoError(t, err)
	port := testcluster.ReservePorts(t, 1)
	server := exec.Command(path, "--bind", "127.0.0.1", "--port", fmt.Sprint(port), "--cluster-enabled", "yes", "--cluster-port", fmt.Sprint(port+1), "--save", "")
	server.Dir = t.TempDir()
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		assert.NoError(t, server.Process.Kill())
		assert.Error(t, server.Wait())
	})
	client := redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", port)})
	defer client.Close()
	testcluster.WaitUntil(t, func() error { return client.ClusterAddSlotsRange(t.Context(), 0, 16383).Err() })
	testcluster.WaitUntil(t, func() error { return client.Exists(t.Context(), "key").Err() })
	return client.Options().Addr
}

func dialServer(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// exchangePipeline returns the encoded replies to commands, whose arguments are separated by spaces.
func exchangePipeline(t *testing.T, connection net.Conn, commands ...string) []string {
	var arguments [][]string
	for _, command := range commands {
		arguments = append(arguments, strings.Fields(command))
	}
	return exchangeCommands(t, connection, arguments...)
}

func exchangeCommands(t *testing.T, connection net.Conn, commands ...[]string) (replies []string) {
	var output, input []byte
	for _, command := range commands {
		output = resp.AppendCommand(output, command...)
	}
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err := connection.Write(output)
	require.NoError(t, err)
	for buffer := make([]byte, 4096); len(replies) < len(commands); {
		_, size, err := resp.ParseReply(input)
		require.NoError(t, err)
		if size > 0 {
			replies, input = append(replies, string(input[:size])), input[size:]
			continue
		}
		size, err = connection.Read(buffer)
		require.NoError(t, err)
		input = append(input, buffer[:size]...)
	}
	return replies
}

var (
	dataTemplates = []string{
		"GET key", "MGET key key", "EXISTS key key", "STRLEN key", "TYPE key", "SET key 1", "SET key text", "SET key 1 NX", "SET key 2 XX GET",
		"SET key 3 IFEQ 1", "SET key 1 NX XX", "SETNX key 1", "SETEX key 1000 1", "MSET key 1 key 2", "DEL key", "DEL key key", "DELIFEQ key 1",
		"INCR key", "INCRBY key 0", "DECRBY key text", "EXPIRE key 1000", "EXPIRE key 1000 NX", "EXPIRE key 0", "PERSIST key", "PING", "ECHO text",
		"CLIENT SETNAME key", "CLIENT GETNAME",
	}
	irregularTemplates = []string{"MULTI", "EXEC", "DISCARD", "WATCH key", "UNWATCH", "RESET", "GET", "WATCH", "DEL key other", "MULTI 1"}
)

// drawTransaction returns mostly well-formed commands.
func drawTransaction(random *rand.Rand) (commands []string) {
	for _, template := range []string{"WATCH key key", "", "WATCH key", "MULTI", "", "", "", "EXEC", ""} {
		switch choice := random.IntN(30); {
		case choice == 0:
			template = irregularTemplates[random.IntN(len(irregularTemplates))]
		case choice < 10 && template != "MULTI" && template != "EXEC":
			continue
		case template == "":
			template = dataTemplates[random.IntN(len(dataTemplates))]
		}
		for strings.Contains(template, "key") {
			template = strings.Replace(template, "key", fmt.Sprint("{tag}", random.IntN(6)), 1)
		}
		commands = append(commands, template)
	}
	return commands
}

func waitForTransactions(t *testing.T, address string) {
	connection := dialServer(t, address)
	testcluster.WaitForValue(t, "+OK\r\n", func() string { return exchangePipeline(t, connection, "WATCH {tag}")[0] })
}

// compareWithValkey interleaves the pipelines of three connections, and requires the same bytes from both servers.
func compareWithValkey(t *testing.T, address string, seed uint64) {
	const connectionCount, pipelineCount = 3, 2000
	valkeyAddress, random := startValkey(t), rand.New(rand.NewPCG(seed, 0))
	waitForTransactions(t, address)
	var references, subjects [connectionCount]net.Conn
	for index := range connectionCount {
		references[index], subjects[index] = dialServer(t, valkeyAddress), dialServer(t, address)
	}
	var unsent [connectionCount][]string
	var history []string
	outcomeCounts := map[string]int{}
	for range pipelineCount {
		index := random.IntN(connectionCount)
		if len(unsent[index]) == 0 {
			if unsent[index] = drawTransaction(random); random.IntN(20) == 0 {
				hello := fmt.Sprint("HELLO ", 2+random.IntN(2))
				exchangePipeline(t, references[index], "RESET", hello)
				exchangePipeline(t, subjects[index], "RESET", hello)
			}
		}
		count := 1 + random.IntN(len(unsent[index]))
		commands := unsent[index][:count]
		unsent[index], history = unsent[index][count:], append(history, fmt.Sprint(index, commands))
		expected, actual := exchangePipeline(t, references[index], commands...), exchangePipeline(t, subjects[index], commands...)
		require.Equal(t, expected, actual, "seed %d, after %q", seed, history[max(0, len(history)-12):])
		if position := slices.Index(commands, "EXEC"); position >= 0 {
			outcomeCounts[expected[position][:3]]++
		}
	}
	for _, prefix := range []string{"*0\r", "*3\r", "*-1", "_\r\n", "-EX", "-ER"} {
		require.Positive(t, outcomeCounts[prefix], "replies to EXEC that begin with %q", prefix)
	}
}

func TestTransactionsMatchValkey(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, ReplicaCount: 1})
	compareWithValkey(t, cluster.WaitForLeader(0).GetClientAddress(), 1)
}

func TestTransactionsThroughAGatewayMatchValkey(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	address := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1))
	testcluster.WaitForOutput(t, testcluster.StartCommand(t, "gateway", "--listen", address, "--allow-any-incarnation", "--seeds", cluster.GetAddresses()[0]), "listens on")
	compareWithValkey(t, address, 2)
}

func TestWatchOfGoRedisLosesNoUpdateAndSeesExpiry(t *testing.T) {
	const workerCount, incrementCount, key = 4, 25, "{tag}counter"
	cluster, ctx := testcluster.Start(t, testcluster.Options{ShardCount: 1, ReplicaCount: 3}), testcluster.NewContext(t)
	waitForTransactions(t, cluster.WaitForLeader(0).GetClientAddress())
	waitForSlotMaps(t, cluster)
	client := newClusterClient(t, cluster, 3)
	increment := func(beforeExec func()) error {
		return client.Watch(ctx, func(transaction *redis.Tx) error {
			value, err := transaction.Get(ctx, key).Int()
			if err == nil {
				beforeExec()
				_, err = transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Set(ctx, key, value+1, 0).Err() })
			}
			return err
		}, key)
	}
	require.NoError(t, client.Set(ctx, key, 0, 0).Err())
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for count := 0; count < incrementCount; {
				if err := increment(func() {}); !errors.Is(err, redis.TxFailedErr) {
					assert.NoError(t, err)
					count++
				}
			}
		})
	}
	workers.Wait()
	require.Equal(t, fmt.Sprint(workerCount*incrementCount), client.Get(ctx, key).Val())

	// The pipeline watches the key before it can expire.
	connection := dialServer(t, cluster.WaitForLeader(0).GetClientAddress())
	require.Equal(t, []string{":1\r\n", "+OK\r\n"}, exchangePipeline(t, connection, "EXPIRE "+key+" 1", "WATCH "+key))
	testcluster.WaitForValue(t, "none", func() string { return client.Type(ctx, key).Val() })
	require.Equal(t, "*-1\r\n", exchangePipeline(t, connection, "MULTI", "INCR "+key, "EXEC")[2])
}
