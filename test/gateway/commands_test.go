package gateway_test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestCommands(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 3, ReplicaCount: 1})
	address, ctx := startGateway(t, cluster).address, testcluster.NewContext(t)

	// The keys a, b and c are on three shards.
	t.Run("requests span slots", func(t *testing.T) {
		dialServer(t, address).runScript(`
			SET a 1 => OK
			SET b 20 => OK
			MSET {c}1 x {c}2 y => OK
			MGET a {c}2 missing b {c}1 a => [1 y nil 20 x 1]
			DEBIT b 5 first => [1 15]
			FCALL debit 1 b 5 first => [1 15]
			EXISTS a b missing a => 3
			MSET a 1 b 2 => CROSSSLOT...
			DEL a b => CROSSSLOT...
			PING => PONG
			INCR {c}1 => ERR value is not an integer...
			DEBIT b 0 second => ERR amount...
			GET a => 1`)
		dialServer(t, address).runScript(`
			DBSIZE => 4
			DEL {c}1 {c}2 => 2
			DEL a => 1
			DBSIZE => 1
			DEL b => 1
			SCAN 9007199254740991 => ERR invalid cursor
			SCAN 0 COUNT => ERR syntax error`)
	})

	t.Run("SCAN covers the cluster from alternating gateways", func(t *testing.T) {
		c := dialServer(t, address)
		require.Equal(t, createScannedKeys(c), scanKeys(t, c, dialServer(t, startGateway(t, cluster).address)))
	})

	t.Run("replies have the client's version", func(t *testing.T) {
		for version, expected := range map[int]string{2: "$-1\r\n*2\r\n$-1\r\n$-1\r\n", 3: "_\r\n*2\r\n_\r\n_\r\n"} {
			c, actual := dialServer(t, address), make([]byte, len(expected))
			require.Contains(t, c.executeCommand(fmt.Sprint("HELLO ", version)), "mode standalone role master")
			c.sendCommands("GET missing", "MGET missing absent")
			_, err := io.ReadFull(c, actual)
			require.NoError(t, err)
			require.Equal(t, expected, string(actual))
		}
	})

	t.Run("replies equal those of a node", func(t *testing.T) {
		const script = `SET @card 100|SETLIMIT @account 50 l|AUTHORIZE 2 @card @account 80 a|FCALL authorize 1 @card 30 b HOLD 60|CAPTURE @card b 10 c MORE|` +
			`VOID @card b d|OUTCOME @card e|FCALL_RO balance 1 @card|HOLDS @card 0|DEBIT @card 1 a|DEBIT @none 1 f|SET @card 1 NX|SET @text x GET|` +
			`WATCH @text|SET @text y|MULTI|GET @card|EXEC|MULTI|GET @none|PING|INCR @text|EXEC|TYPE @text|TTL @text|QUIT|`
		for version := 2; version <= 3; version++ {
			var outputs []string
			for index, server := range []string{cluster.WaitForLeader(0).GetClientAddress(), address} {
				c, prefix := dialServer(t, server), fmt.Sprintf("{b}%d%d", version, index)
				c.executeCommand(fmt.Sprint("Hello ", version))
				_, err := io.WriteString(c, strings.NewReplacer("@", prefix, "|", "\r\n").Replace(script))
				require.NoError(t, err)
				output, err := io.ReadAll(c)
				require.NoError(t, err)
				outputs = append(outputs, strings.ReplaceAll(string(output), prefix, "@"))
			}
			require.Contains(t, outputs[0], "approved")
			require.Equal(t, outputs[0], outputs[1])
		}
	})

	t.Run("cluster clients find every slot", func(t *testing.T) {
		host, port, _ := net.SplitHostPort(address)
		dialServer(t, address).runScript("CLUSTER SLOTS => [[0 16383 [" + host + " " + port + " ...")
		stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}})
		defer stock.Close()
		own, err := client.Dial(ctx, client.Options{AllowAnyIncarnation: true, Addresses: []string{address}})
		require.NoError(t, err)
		defer own.Close()
		for _, key := range []string{"a", "b", "c"} {
			require.NoError(t, stock.Set(ctx, key, 10, 0).Err())
			_, err := own.Debit(ctx, key, 3)
			require.NoError(t, err)
			actual, _, err := own.GetInteger(ctx, key)
			require.NoError(t, err)
			require.EqualValues(t, 7, actual)
		}
	})

	t.Run("a deep pipeline of large replies keeps its order in bounded memory", func(t *testing.T) {
		c, monitor, value := dialServer(t, address), dialServer(t, address), strings.Repeat("v", 1<<20)
		c.runScript("SET a " + value + " => OK\nSET b " + value + " => OK" + strings.Repeat("\nGET missing => nil", 100))
		commands := append(slices.Repeat([]string{"GET a", "GET b"}, 200), "SET a small")
		c.sendCommands(commands...)
		for range len(commands) - 1 {
			require.Less(t, monitor.readCounter("client_buffer_bytes"), 48<<20)
			require.True(t, c.readReply() == value) //nolint:testifylint // A failure must not print megabytes.
		}
		require.Equal(t, "OK", c.readReply())
		c.runScript("MGET a" + strings.Repeat(" b", 17) + " => ERR limit exceeded...\nSET a " + value + " => OK\nMGET" + strings.Repeat(" a b", 9) + " => ERR limit exceeded...")
	})
}

func TestInvalidFlagsAreRefused(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string]string{
		"[seeds config] is required": "",
		"missing port":               "--seeds 127.0.0.1",
		"between 1s and 50s":         "--seeds 127.0.0.1:1 --allow-any-incarnation --retry-timeout 1h",
		"300ms must be between":      "--seeds 127.0.0.1:1 --allow-any-incarnation --retry-timeout 300ms",
		"missing [certificate]":      "--seeds 127.0.0.1:1 --security-dir .",
	} {
		require.Contains(t, testcluster.RequireFailure(t, strings.Fields("gateway "+arguments)...), expected)
	}
}

func createScannedKeys(c *connection) map[string]bool {
	var script strings.Builder
	expected := map[string]bool{}
	for index := range 500 {
		fmt.Fprintf(&script, "SET scan%d 1 => OK\n", index)
		expected[fmt.Sprint("scan", index)] = true
	}
	c.runScript(script.String())
	return expected
}

// scanKeys alternates between two connections.
func scanKeys(t *testing.T, connections ...*connection) map[string]bool {
	actual := map[string]bool{}
	for cursor, callCount := "0", 0; cursor != "0" || callCount == 0; callCount++ {
		require.Less(t, callCount, 200)
		words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(connections[callCount%2].executeCommand("SCAN " + cursor + " MATCH scan*")))
		cursor = words[0]
		_, err := strconv.ParseUint(cursor, 10, 53)
		require.NoError(t, err)
		for _, key := range words[1:] {
			actual[key] = true
		}
	}
	return actual
}

func TestEvalshaNearTheRequestLimitExecutesAsOnANode(t *testing.T) {
	t.Parallel()
	c := dialServer(t, startGateway(t, testcluster.Start(t, testcluster.Options{ReplicaCount: 1})).address)
	digest, value := c.executeCommand("SCRIPT LOAD return(#ARGV)--"+strings.Repeat("x", 60_000)), strings.Repeat("v", 550_000)
	for _, name := range []string{"EVALSHA", "EVALSHA_RO"} {
		c.runScript(fmt.Sprintf("%s %s 1 card %s %[3]s => 2", name, digest, value))
	}
}
