package redisclients_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// placeholders gives the arguments that a word of a template stands for.
var placeholders = map[string][]string{
	"key":     {"{tag}0", "{tag}1", "{tag}2", "{tag}3"},
	"field":   {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "", "1"},
	"value":   {"0", "7", "-3", "1.5", "text", "", "\x00\r\n", " 1", "9223372036854775807", "1e3"},
	"integer": {"0", "1", "-1", "2", "5", "-4", "30", "9223372036854775807", "text"},
	"offset":  {"0", "1", "9", "-1", "text"},
	"float":   {"0.1", "-1.5", "3", "5.0e3", "1e-5", "123456789.123456789", ".5", "text", "", "1 ", "nan"},
	"future":  {"4000000000", "4100000000", "1", "0", "-1", "text"},
	"flag":    {"NX", "XX", "nx", "other"},
}

var commandTemplates = []string{
	"GET key", "GET key", "MGET key key", "EXISTS key key", "TOUCH key key", "STRLEN key", "TYPE key", "GETRANGE key integer integer", "SUBSTR key 0 -1",
	"SET key value", "SET key value flag GET", "SET key value IFEQ value", "SET key value KEEPTTL", "SET key value EXAT future", "SET key value PXAT 1 GET",
	"SET key value EX 1000 EXAT future", "SETNX key value", "MSET key value key value", "MSETNX key value key value", "MSETNX key value key",
	"DEL key key", "DELIFEQ key value", "GETDEL key", "GETSET key value", "GETEX key", "GETEX key PERSIST", "GETEX key EX 1000",
	"GETEX key PXAT 4000000000000", "GETEX key EXAT 1", "GETEX key PERSIST EX 1", "APPEND key value", "SETRANGE key offset value",
	"SETBIT key integer 1", "SETBIT key offset 0", "SETBIT key offset integer", "GETBIT key integer",
	"INCR key", "DECRBY key integer", "INCRBYFLOAT key float", "INCRBYFLOAT key inf",
	"EXPIREAT key future", "EXPIREAT key future flag", "PEXPIREAT key 4000000000000", "EXPIRE key 1000 flag", "PERSIST key",
	"RENAME key key", "RENAMENX key key", "COPY key key", "COPY key key REPLACE", "COPY key key DB 0",
	"HSET key field value", "HSET key field value field value field value", "HSET key field value field", "HMSET key field value field value",
	"HSET key" + strings.Repeat(" field value", 30), "HDEL key" + strings.Repeat(" field", 30), "HMGET key" + strings.Repeat(" field", 30),
	"HSETNX key field value", "HDEL key field field", "HINCRBY key field integer", "HINCRBYFLOAT key field float",
	"HGET key field", "HMGET key field field", "HEXISTS key field", "HSTRLEN key field", "HLEN key", "HGETALL key", "HKEYS key", "HVALS key",
	"HSCAN key 0", "HSCAN key 0 MATCH [a-d] NOVALUES COUNT 2", "HRANDFIELD key 0",
}

// forwardingScript executes the command in its arguments.
const forwardingScript = "return redis.pcall(unpack(ARGV))"

func drawCommand(random *rand.Rand) []string {
	command := strings.Fields(commandTemplates[random.IntN(len(commandTemplates))])
	for index, word := range command {
		if choices := placeholders[word]; choices != nil {
			command[index] = choices[random.IntN(len(choices))]
		}
	}
	if random.IntN(4) == 0 {
		return append(append([]string{"EVAL", forwardingScript, "4"}, placeholders["key"]...), command...)
	}
	return command
}

func drawPipeline(random *rand.Rand) (commands [][]string) {
	if random.IntN(8) == 0 {
		commands = append(commands, []string{"WATCH", "{tag}0"}, drawCommand(random))
	}
	isTransaction := len(commands) > 0 || random.IntN(4) == 0
	if isTransaction {
		commands = append(commands, []string{"MULTI"})
	}
	for range 1 + random.IntN(12) {
		commands = append(commands, drawCommand(random))
	}
	if isTransaction {
		commands = append(commands, []string{"EXEC"})
	}
	return commands
}

func startGateway(t *testing.T, cluster *testcluster.Cluster) (address string) {
	address = fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1))
	seeds := strings.Join(cluster.GetAddresses(), ",")
	testcluster.WaitForOutput(t, testcluster.StartCommand(t, "gateway", "--threads", "2", "--listen", address, "--allow-any-incarnation", "--seeds", seeds), "listens on")
	connection := dialServer(t, address)
	testcluster.WaitForValue(t, "+OK\r\n", func() string { return exchangePipeline(t, connection, "SCRIPT FLUSH")[0] })
	return address
}

// forEachServer runs test on a node and on a gateway, in both protocol versions. exchange returns the replies of Valkey and of that server.
func forEachServer(t *testing.T, test func(t *testing.T, seed uint64, exchange func(...[]string) (expected, actual []string))) {
	cluster, valkeyAddress := testcluster.Start(t, testcluster.Options{ShardCount: 1, ReplicaCount: 1}), startValkey(t)
	for index, address := range []string{cluster.WaitForLeader(0).GetClientAddress(), startGateway(t, cluster)} {
		for _, version := range []int{2, 3} {
			t.Run(fmt.Sprint([]string{"node", "gateway"}[index], "/RESP", version), func(t *testing.T) {
				reference, subject := dialServer(t, valkeyAddress), dialServer(t, address)
				exchange := func(commands ...[]string) (expected, actual []string) {
					return exchangeCommands(t, reference, commands...), exchangeCommands(t, subject, commands...)
				}
				exchange([]string{"HELLO", fmt.Sprint(version)}, append([]string{"DEL"}, placeholders["key"]...))
				test(t, uint64(2*index+version), exchange)
			})
		}
	}
}

func TestRandomCommandsMatchValkey(t *testing.T) {
	forEachServer(t, func(t *testing.T, seed uint64, exchange func(...[]string) (expected, actual []string)) {
		random, prefixCounts := rand.New(rand.NewPCG(seed, 1)), map[string]int{}
		for range 600 {
			commands := drawPipeline(random)
			expected, actual := exchange(commands...)
			for index := range commands {
				require.Equal(t, expected[index], actual[index], "%q", commands[:index+1])
				prefixCounts[expected[index][:2]]++
			}
		}
		for _, prefix := range []string{"-W", "-E", ":1", "$1", "*2", "+O"} {
			require.Greater(t, prefixCounts[prefix], 10, "replies that begin with %q", prefix)
		}
	})
}

// errorTextPattern matches what follows the code of an error that a script has raised. Those messages differ from Valkey's.
var errorTextPattern = regexp.MustCompile(` .*(script: |Error compiling).*`)

func TestScriptsMatchValkey(t *testing.T) {
	sources, err := os.ReadFile("testdata/scripts.txt")
	require.NoError(t, err)
	forEachServer(t, func(t *testing.T, _ uint64, exchange func(...[]string) (expected, actual []string)) {
		for source := range strings.Lines(string(sources)) {
			expected, actual := exchange([]string{"DEL", "{tag}0"}, []string{"EVAL", source, "1", "{tag}0", "3", "010", "text"})
			assert.Equal(t, errorTextPattern.ReplaceAllString(expected[1], ""), errorTextPattern.ReplaceAllString(actual[1], ""), "%s%q\n%q", source, expected, actual)
		}
	})
}

func TestRandomPatternsMatchValkey(t *testing.T) {
	const source = `local subject, pattern, matches = ARGV[1], ARGV[2], {}
		for first, second in subject:gmatch(pattern) do matches[#matches + 1] = {first, second} end
		return {{subject:find(pattern, ARGV[3])}, {subject:match(pattern)}, {subject:gsub(pattern, '<%1>')}, matches}`
	items := strings.Fields("a b . %a %d %W [ab] [^a] []] [a-c%d] * + - ? ^ $ ( ) () (a*) (.-) %1 %b() %f[%w] %( %")
	forEachServer(t, func(t *testing.T, seed uint64, exchange func(...[]string) (expected, actual []string)) {
		random := rand.New(rand.NewPCG(seed, 2))
		var commands [][]string
		for range 1500 {
			var subject, pattern string
			for range random.IntN(6) {
				subject, pattern = subject+[]string{"a", "ab", "(", ")", "1", " ", "]c"}[random.IntN(7)], pattern+items[random.IntN(len(items))]
			}
			commands = append(commands, []string{"EVAL_RO", source, "0", subject, pattern, fmt.Sprint(random.IntN(7) - 3)})
		}
		expected, actual := exchange(commands...)
		for index, command := range commands {
			require.Equal(t, errorTextPattern.ReplaceAllString(expected[index], ""), errorTextPattern.ReplaceAllString(actual[index], ""), "%q", command[3:])
		}
	})
}
