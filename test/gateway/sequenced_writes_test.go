package gateway_test

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// waitForSequencedWrites repeats write, with a new request ID, until the gateway of c has had writeCount of its commands sequenced.
func (c *connection) waitForSequencedWrites(writeCount int, write func(id string)) {
	testcluster.WaitForValue(c.t, strconv.Itoa(writeCount), func() string {
		write(rand.Text())
		time.Sleep(100 * time.Millisecond) // The counters of other loops are up to 50 ms old.
		initialCount := c.readCounter("sequenced_writes")
		write(rand.Text())
		time.Sleep(100 * time.Millisecond)
		return strconv.Itoa(c.readCounter("sequenced_writes") - initialCount)
	})
}

func TestSequencedWritesGetTheRepliesOfTheNodeInOrder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	leader := cluster.WaitForLeader(0)
	node, local, remote := dialServer(t, leader.GetClientAddress()), dialMachineGateway(t, cluster, leader), dialMachineGateway(t, cluster, findFollower(cluster, leader))
	commands := []string{
		"DEBIT KEY 1 missing", "SETLIMIT KEY 100 s", "DEBIT KEY 60 a", "debit KEY 60 b", "DEBIT KEY 60 a", "DEBIT KEY 1 a", "CREDIT KEY 5 c",
		"AUTHORIZE 1 KEY 10 h HOLD 60", "CAPTURE KEY h 4 d", "VOID KEY a e",
	}
	runPipeline := func(c *connection, key string) (replies []string) {
		_, err := c.Write([]byte(strings.ReplaceAll(strings.Join(commands, "\r\n"), "KEY", key) + "\r\n"))
		require.NoError(t, err)
		for range commands {
			replies = append(replies, strings.ReplaceAll(c.readReply(), key, "KEY"))
		}
		return append(replies, c.executeCommand("BALANCE "+key))
	}
	for _, version := range []string{"2", "3"} {
		node.executeCommand("HELLO " + version)
		expected := runPipeline(node, rand.Text())
		require.NotContains(t, strings.Join(expected, " "), "ERR")
		for _, c := range []*connection{local, remote} {
			c.executeCommand("HELLO " + version)
			local.waitForSequencedWrites(len(commands), func(key string) { require.Equal(t, expected, runPipeline(c, key)) })
		}
	}
}

func TestSequencedWritesOutlastFaultsOfTheLeadersGateway(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	ctx, goClient, leader, remaining := testcluster.NewContext(t), dialClient(t, cluster, nil), cluster.WaitForLeader(0), 1_000_000
	remote, machineNames := dialMachineGateway(t, cluster, findFollower(cluster, leader)), []string{leader.Machine}
	remote.runScript(fmt.Sprintf("SET card %d => OK", remaining))
	debitTwice := func(id string) {
		_, err := goClient.Execute(ctx, "DEBIT", "card", "1", "go"+id)
		require.NoError(t, err)
		remaining -= 2
		remote.runScript(fmt.Sprintf("DEBIT card 1 %s => [1 %d]", id, remaining))
		requireCard(t, goClient, strconv.Itoa(remaining))
	}
	for _, fault := range []faultapi.GatewayFaults{{IsKilled: true, IsHeld: true}, {IsPaused: true}} {
		dialMachineGateway(t, cluster, leader).waitForSequencedWrites(2, debitTwice)
		require.NoError(t, cluster.Faults.ChangeGateways(ctx, machineNames, func(faults *faultapi.GatewayFaults) { *faults = fault }))
		debitTwice(rand.Text())
		require.NoError(t, cluster.Faults.HealGateways(ctx, machineNames))
	}
	debitTwice(rand.Text())
}

// sendLinkWrite returns the status of a write on the read link c.
func (c *connection) sendLinkWrite(token int, number uint32, deadline time.Duration, user, command string) readlink.Status {
	var encoded []byte
	if command != "" {
		encoded = resp.AppendCommand(nil, strings.Fields(command)...)
	}
	_, err := c.Write(readlink.AppendRequest(nil, &readlink.Request{
		Tag: readlink.Tag{Number: number}, Token: readlink.ProcessToken(token), Operation: readlink.OperationWrite, Command: readlink.AppendWrite(nil, deadline, user, encoded),
	}))
	require.NoError(c.t, err)
	var reply readlink.Reply
	for input, size := []byte(nil), 0; size == 0; size, _ = readlink.ParseReply(input, &reply) {
		input = append(input, 0)
		_, err = c.Read(input[len(input)-1:])
		require.NoError(c.t, err)
	}
	return reply.Status
}

func TestLinkDeclinesWritesThatTheNodeWouldRefuse(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UsesTLS: true, Profile: topology.ProfileDefault})
	files, leader := adminapi.GetSecurityDirectory(cluster.Topology), cluster.WaitForLeader(0)
	testcluster.RequireSuccess(t, "user", "add", "reader", "read-only", "--data-dir", string(cluster.Directory))
	testcluster.RequireSuccess(t, "user", "add", "writer", "admin", "--data-dir", string(cluster.Directory))
	testcluster.RequireSuccess(t, "user", "add", "limited", "read-write", "--allow", "debit,void=card", "--data-dir", string(cluster.Directory))
	logIn := func(c *connection, user string) *connection {
		login, err := credentials.NewFileSource(files.GetAuthorityFile(), user, files.GetSecretFile(user))()
		require.NoError(t, err)
		c.Conn = tls.Client(c.Conn, login.ConfigureTLS(leader.GetClientAddress()))
		testcluster.WaitForValue(t, "OK", func() string { return c.executeCommand("AUTH " + user + " " + login.Secret) })
		return c
	}
	node := logIn(dialServer(t, leader.GetClientAddress()), "writer")
	reader, writer := logIn(dialMachineGateway(t, cluster, leader), "reader"), logIn(dialMachineGateway(t, cluster, leader), "writer")
	limited := logIn(dialMachineGateway(t, cluster, leader), "limited")
	for _, c := range []*connection{reader, writer, limited} {
		c.runScript("CLIENT READLINK 1 => OK")
	}
	token := node.readCounter("read_link_token")
	node.runScript("SET card 100 => OK")
	openChannel := func(c *connection) {
		testcluster.WaitForValue(t, "true", func() string {
			node.runScript("SET opens-grants 1 => OK")
			return strconv.FormatBool(c.sendLinkWrite(token, readlink.ProbeNumber, 0, "", "") == readlink.StatusAnswered)
		})
	}
	for _, refused := range []struct {
		link          *connection
		deadline      time.Duration
		user, command string
	}{
		{link: reader, command: "DEBIT card 1 id"},
		{link: writer, command: "DEBIT card 1 id", deadline: time.Millisecond},
		{link: writer, command: "DEBIT card 1 id", user: "a b"},
		{link: limited, command: "CREDIT card 1 id"},
		{link: limited, command: "DEBIT other 1 id"},
		{link: limited, command: "VOID card payment id"},
		{link: writer, command: "DEBIT card 0 id"},
		{link: writer, command: "DEBIT card"},
		{link: writer, command: "SET card 1"},
		{link: writer, command: "AUTHORIZE 2 card other 1 id"},
	} {
		openChannel(refused.link)
		require.Equal(t, readlink.StatusDeclined, refused.link.sendLinkWrite(token, 0, refused.deadline, refused.user, refused.command), refused)
		require.Equal(t, readlink.StatusDeclined, refused.link.sendLinkWrite(token, 1, 0, "", "DEBIT card 1 behind"), refused)
	}
	node.runScript("GET card => 100")

	testcluster.WaitForValue(t, "true", func() string {
		openChannel(limited)
		return strconv.FormatBool(limited.sendLinkWrite(token, 0, 0, "other", "DEBIT card 1 id") == readlink.StatusAnswered)
	})
	node.runScript("GET card => 99")
	require.Contains(t, node.executeCommand("XREAD COUNT 1000 STREAMS "+strings.Trim(node.executeCommand("FEEDS"), "[]")+" 0"), "limited/other")

	remote := logIn(dialMachineGateway(t, cluster, findFollower(cluster, leader)), "limited")
	logIn(dialMachineGateway(t, cluster, leader), "writer").waitForSequencedWrites(1, func(id string) {
		remote.runScript(fmt.Sprintf("DEBIT card 1 %[1]s => [1 98]\nVOID card %[1]s void%[1]s => [voided...", id))
	})
}
