package gateway_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// paritySamples has requests for each command with keys. @s is the string 10, @h is a hash, and @n is missing.
const paritySamples = `GET @s|GET @n|MGET @s @n|EXISTS @s @n|TOUCH @s|STRLEN @s|TYPE @h|TTL @s|PTTL @n|EXPIRETIME @s|PEXPIRETIME @s|
SET @s 1 GET|SET @n 1 GET|SET @s 1 NX|SETNX @s 1|SETEX @s 90 1|PSETEX @s 90000 1|MSET @s 1 @n 2|DEL @s|UNLINK @s|DELIFEQ @s 10|
INCR @s|INCR @h|INCRBY @s 2|DECR @s|DECRBY @s 2|EXPIRE @s 90|PEXPIRE @s 90000|EXPIREAT @s 1|PEXPIREAT @s 1|PERSIST @s|
DEBIT @s 1 a|DEBIT @n 1 a|CREDIT @s 1 a|AUTHORIZE 1 @s 1 a|CAPTURE @s a 1 b|VOID @s a b|SETLIMIT @s 5 a|BALANCE @s|BALANCE @n|OUTCOME @s a|
HOLDS @s 0|FCALL debit 1 @s 1 a|FCALL_RO balance 1 @s|GETRANGE @s 0 0|SUBSTR @n 0 0|GETDEL @s|GETDEL @n|GETEX @s|GETSET @n 1|MSETNX @n 1|
APPEND @s 1|SETRANGE @s 1 x|GETBIT @s 2|SETBIT @s 1 1|INCRBYFLOAT @s 0.5|RENAME @s @n|RENAMENX @s @h|COPY @s @n|
IMPORTKEY @n run 0 0 0 STRING 1 2|IMPORTKEY @h run 0 0 0 HASH f 1|HGET @h f|HGET @h g|HMGET @h f g|HEXISTS @h f|HSTRLEN @h f|HLEN @h|HGETALL @h|HGETALL @n|HKEYS @h|HVALS @h|HSCAN @h 0|HSCAN @h 0 NOVALUES|
HRANDFIELD @h|HRANDFIELD @n|HRANDFIELD @h 1|HRANDFIELD @h -3 WITHVALUES|HRANDFIELD @n 1 WITHVALUES|HRANDFIELD @s 1 WITHVALUES|
HSET @h g 1|HMSET @h g 1|HSETNX @h f 1|HDEL @h f|HINCRBY @h f 1|HINCRBYFLOAT @h f 0.5|WATCH @s|XREAD STREAMS @s 0|FEEDREAD @s 0 1 RAW|
EVAL "return {false,redis.call('HRANDFIELD',KEYS[1],1,'WITHVALUES')}" 1 @h|EVAL_RO "return redis.call('HGETALL',KEYS[1])" 1 @h|
EVAL "return {err='QUORUM END'}" 1 @s|EVAL_RO "return {err='QUORUM BEGIN'}" 1 @s|EVAL "return {err='DEFERRED'}" 1 @s|
EVALSHA 0000000000000000000000000000000000000000 1 @s|EVALSHA_RO 0000000000000000000000000000000000000000 1 @s`

func listParitySamples() []string {
	return strings.Split(strings.ReplaceAll(paritySamples, "\n", ""), "|")
}

// runParitySamples returns the replies to each sample, alone and in a transaction. It ends the connection.
func (c *connection) runParitySamples(prefix string) []string {
	const separator = "next-sample"
	var pipeline strings.Builder
	for index, sample := range listParitySamples() {
		for formIndex, form := range []string{"%s", "MULTI|GET @n|%s|PING|EXEC"} {
			requests := "SET @s 10|HSET @h f 1|" + fmt.Sprintf(form, sample) + "|UNWATCH|ECHO " + separator + "|"
			pipeline.WriteString(strings.NewReplacer("@", fmt.Sprintf("{%d.%d%s}", index, formIndex, prefix), "|", "\r\n").Replace(requests))
		}
	}
	_, err := io.WriteString(c, pipeline.String()+"QUIT\r\n")
	require.NoError(c.t, err)
	output, err := io.ReadAll(c)
	require.NoError(c.t, err)
	return strings.Split(strings.ReplaceAll(string(output), prefix+"}", "}"), separator)
}

func TestEveryCommandHasTheReplyOfANode(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault, Arguments: []string{"--rebalance-delay", "1h"}}), testcluster.NewContext(t)
	current := startGateway(t, cluster)
	stock := redis.NewClient(&redis.Options{Addr: current.address})
	defer stock.Close()
	commands, err := stock.Command(ctx).Result()
	require.NoError(t, err)
	for name, command := range commands {
		if (command.FirstKeyPos > 0 || slices.Contains(command.Flags, "movablekeys")) && name != "revision" {
			require.Contains(t, "|"+strings.Join(listParitySamples(), "|"), "|"+strings.ToUpper(name)+" ")
		}
	}
	testcluster.WaitForValue(t, "OK", func() string { return dialServer(t, current.address).executeCommand("WATCH a") })
	for version := 2; version <= 3; version++ {
		dialWithVersion := func(address string) *connection {
			c := dialServer(t, address)
			c.runScript(fmt.Sprintf("Hello %d => [server...\nDEL a => 0", version))
			return c
		}
		expected := dialWithVersion(cluster.WaitForLeader(0).GetClientAddress()).runParitySamples(fmt.Sprint("a", version))
		require.Len(t, expected, 2*len(listParitySamples())+1)
		first, second := dialWithVersion(current.address), dialWithVersion(current.address)
		require.Equal(t, expected, first.runParitySamples(fmt.Sprint("b", version)))
		successor := startGateway(t, cluster, "--listen", current.address, "--replace")
		require.NoError(t, current.WaitForExit(ctx))
		current = successor
		second.runScript("DEL a => 0")
		_, err := cluster.Admin.TransferLeadership(ctx, 0, raft.None)
		require.NoError(t, err)
		require.Equal(t, expected, second.runParitySamples(fmt.Sprint("c", version)))
	}
}

// startParitySamples sends each sample on a connection of its own, directly after beforeSamples. The server has read
// them when it returns. readReplies also returns a later read of the sample's keys.
func startParitySamples(t *testing.T, address string, version int, prefix string, beforeSamples func()) (readReplies func() []string) {
	var connections []*connection
	expandKeys := func(index int, text string) string {
		return strings.ReplaceAll(text, "@", fmt.Sprintf("{%d%s}", index, prefix))
	}
	for index := range listParitySamples() {
		connections = append(connections, dialServer(t, address))
		connections[index].runScript(expandKeys(index, fmt.Sprintf("Hello %d => [server...\nSET @s 10 => OK\nHSET @h f 1 => 1", version)))
	}
	beforeSamples()
	for index, sample := range listParitySamples() {
		_, err := io.WriteString(connections[index], expandKeys(index, "PING\r\n"+sample+"\r\nMGET @s @n\r\nQUIT\r\n"))
		require.NoError(t, err)
		_, err = io.ReadFull(connections[index], make([]byte, len("+PONG\r\n")))
		require.NoError(t, err)
	}
	return func() (replies []string) {
		for _, c := range connections {
			output, err := io.ReadAll(c)
			require.NoError(t, err)
			replies = append(replies, strings.ReplaceAll(string(output), prefix+"}", "}"))
		}
		return replies
	}
}

// The samples are in flight at a paused leader when it dies. Only a write without a request ID may then be uncertain.
func TestEveryCommandHasTheReplyOfANodeAcrossAKillOfTheLeader(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 5, Profile: topology.ProfileDefault, Arguments: []string{"--rebalance-delay", "1h"}})
	ctx, address := testcluster.NewContext(t), startGateway(t, cluster).address
	stock := redis.NewClient(&redis.Options{Addr: address})
	defer stock.Close()
	commands, err := stock.Command(ctx).Result()
	require.NoError(t, err)
	isPlainWrite := func(sample string) bool {
		name := strings.ToLower(strings.Fields(sample)[0])
		hasRequestID := slices.Contains([]string{"debit", "credit", "authorize", "capture", "void", "setlimit", "fcall"}, name)
		return !hasRequestID && (slices.Contains(commands[name].Flags, "write") || name == "eval" || name == "evalsha")
	}
	testcluster.WaitForValue(t, "OK", func() string { return dialServer(t, address).executeCommand("WATCH a") })
	for version := 2; version <= 3; version++ {
		leader := []topology.Node{cluster.WaitForLeader(0)}
		expected := startParitySamples(t, leader[0].GetClientAddress(), version, fmt.Sprint("a", version), func() {})()
		readReplies := startParitySamples(t, address, version, fmt.Sprint("b", version), func() { require.NoError(t, cluster.Faults.PauseNodes(leader)) })
		require.NoError(t, cluster.Faults.KillNodes(ctx, leader))
		for index, actual := range readReplies() {
			if sample := listParitySamples()[index]; !isPlainWrite(sample) || !strings.HasPrefix(actual, "-UNCERTAIN ") {
				require.Equal(t, expected[index], actual, "%s in RESP%d", sample, version)
			}
		}

		// Now every sample reaches the next leader, alone and in a transaction.
		direct, forwarded := dialServer(t, cluster.WaitForLeader(0).GetClientAddress()), dialServer(t, address)
		for _, c := range []*connection{direct, forwarded} {
			c.runScript(fmt.Sprintf("Hello %d => [server...", version))
		}
		require.Equal(t, direct.runParitySamples(fmt.Sprint("c", version)), forwarded.runParitySamples(fmt.Sprint("d", version)))
	}
}
