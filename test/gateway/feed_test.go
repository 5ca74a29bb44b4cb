package gateway_test

import (
	"crypto/tls"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func (c *connection) listFeeds() []string {
	c.runScript("GET missing => nil") // It waits until a new gateway has found the cluster.
	return strings.Fields(strings.Trim(c.executeCommand("FEEDS"), "[]"))
}

func TestStreamReadsAreAlikeOnNodesAndGateways(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	gatewayAddress := startGateway(t, cluster).address
	writer := dialServer(t, gatewayAddress)
	streams := writer.listFeeds()
	for shard, address := range []string{cluster.WaitForLeader(0).GetClientAddress(), gatewayAddress} {
		c, key := dialServer(t, address), findKey(cluster, shard)
		require.Equal(t, streams, c.listFeeds())
		c.runScript("SET " + key + " 100 => OK")
		history := regexp.MustCompile(`\d{13}`).FindString(c.executeCommand("FEEDREAD " + streams[shard] + " $ 1 JSON"))
		expand := strings.NewReplacer("@stream", streams[shard], "@key", key, "@history", history).Replace
		c.runScript(expand(`
			DEBIT @key 30 a => [1 70]
			XREAD COUNT 1 STREAMS @stream 0 => [[@stream [[@history-1 [time_ms ...
			XREAD BLOCK 0 STREAMS @stream @history-1 => [[@stream [[@history-2 [time_ms ...
			XREAD BLOCK 30 STREAMS @stream $ => nil
			DEBIT @key 30 a => [1 70]
			XREAD STREAMS @stream @history-2 => nil
			XREAD STREAMS @stream @history-3 => FEEDHISTORY ...
			XREAD BLOCK 0 STREAMS @stream 1700000000000-1 => FEEDHISTORY ...
			XREAD STREAMS @key 0 => NOFEED ...
			XREAD STREAMS @stream > => ERR feed cursor ...
			XREAD STREAMS @stream 0 0 => ERR unbalanced ...
			XREAD BLOCK -1 STREAMS @stream 0 => ERR ...
			XREAD COUNT STREAMS @stream 0 => ERR syntax error
			FEEDREAD @stream 0 1 XML => ERR format ...
			ASUSER admin => ERR only a ...
			HELLO 3 => ...
			XREAD COUNT 1 STREAMS @stream 0 => [@stream [[@history-1 [time_ms ...`))

		c.sendCommands(expand("XREAD BLOCK 0 STREAMS @stream @history-2"), expand("GET @key"))
		time.Sleep(100 * time.Millisecond)
		writer.runScript(expand("DEBIT @key 20 b => [1 50]"))
		testcluster.RequireSubstrings(t, c.readReply(), expand(`user default command debit key @key request_id b amount 20 outcome approved available 50 effects `+
			`[{"effect":"put","key":"@key","value":"50","balance":{"limit":100,"spent":50,"held":0,"available":50},`+
			`"previous":{"limit":100,"spent":30,"held":0,"available":70}}]`))
		require.Equal(t, "50", c.readReply())
	}
	testcluster.RequireSubstrings(t, writer.executeCommand("XREAD STREAMS "+strings.Join(streams, " ")+" 0 0"), streams...)
}

func TestFeedNeedsItsRoleAndNamesTheClientsUser(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, UsesTLS: true})
	files, machine := adminapi.GetSecurityDirectory(cluster.Topology), cluster.Topology.Machines[0].Name
	testcluster.RequireSuccess(t, "user", "add", "issuer", "read-write", "--data-dir", string(cluster.Directory))
	testcluster.RequireSuccess(t, "user", "add", "ledger", "feed", "--data-dir", string(cluster.Directory))
	logIn := func(address, user string) (c *connection) {
		login, err := credentials.NewFileSource(files.GetAuthorityFile(), user, files.GetSecretFile(user))()
		require.NoError(t, err)
		testcluster.WaitForValue(t, "OK", func() string {
			c = dialServer(t, address)
			c.Conn = tls.Client(c.Conn, login.ConfigureTLS(address))
			return c.executeCommand("AUTH " + user + " " + login.Secret)
		})
		return c
	}
	for address, userPrefix := range map[string]string{
		cluster.GetAddresses()[0]: "",
		runGateway(t, "--config", cluster.Directory.GetClusterFile(), "--machine", machine).address:                       "",
		startGateway(t, cluster, "--security-dir", string(files), "--certificate", files.GetMachineFile(machine)).address: "admin/",
	} {
		ledger, issuer := logIn(address, "ledger"), logIn(address, "issuer")
		stream := ledger.listFeeds()[0]
		cursor := strings.Fields(ledger.executeCommand("FEEDREAD " + stream + " $ 1 JSON"))[1]
		ledger.runScript("SET a 1 => NOPERM...")
		issuer.runScript("FEEDS => NOPERM...\nXREAD STREAMS " + stream + " 0 => NOPERM...\nFEEDREAD " + stream + " 0 1 RAW => NOPERM...\nSET a 1 => OK")
		logIn(address, "admin").runScript("SET a 2 => OK")
		issuer.runScript("MULTI => OK\nINCR a => QUEUED\nINCR a => QUEUED\nEXEC => [3 4]")
		require.Regexp(t, strings.ReplaceAll("user @issuer command set .* user @admin command set .* user @issuer command exec ", "@", userPrefix),
			ledger.executeCommand("XREAD STREAMS "+stream+" "+cursor))
	}
}
