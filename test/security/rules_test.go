package security_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// runScript takes lines of the form "request => start of the reply". An integer or nil is empty. Requests use RESP, as the fast path needs.
func (s *session) runScript(script string) {
	s.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		request, expected, _ := strings.Cut(line, "=>")
		s.expectReplies(string(resp.AppendCommand(nil, strings.Fields(request)...)), strings.TrimSpace(expected))
	}
}

// listAddresses returns the client ports of the leader of shard 0 and of all gateways.
func (c *securedCluster) listAddresses() []string {
	addresses := []string{c.WaitForLeader(0).GetClientAddress()}
	for _, name := range c.Topology.GetMachineNames() {
		address, found := c.Topology.FindGatewayListenAddress(name)
		require.True(c.t, found)
		addresses = append(addresses, address)
	}
	return addresses
}

func (c *securedCluster) waitForAuditRecord(kind, pattern string) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		if records := c.readAuditLog(kind); !regexp.MustCompile(pattern).MatchString(records) {
			return fmt.Errorf("expected %q in:\n%s", pattern, records)
		}
		return nil
	})
}

func TestRulesApplyAlikeOnNodesAndGateways(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	addresses := c.listAddresses()
	admin := c.openSessionAt(addresses[1], "admin")
	admin.runScript("MSET {7}card 1000 {7}private 5 {7}lock 0 => OK")
	c.runCommand("user", "add", "payments", "read-write", "--allow", "authorize,capture,void,eval,@read={*}card", "--allow", "@write={*}lock")
	var sessions []*session
	for index, address := range addresses {
		sessions = append(sessions, c.openSessionAt(address, "payments"))
		sessions[index].runScript(strings.ReplaceAll(`
			AUTHORIZE 1 {7}card 10 hold# HOLD 60 => :1
			FCALL capture 1 {7}card hold# 10 capture# => $8
			SET {7}card 1 => NOPERM no rule of the user allows 'set' on key 1
			DEL {7}lock {7}card => NOPERM no rule of the user allows 'del' on key 2
			FCALL setlimit 1 {7}card 1 id => NOPERM
			RENAME {7}lock {7}card => NOPERM
			COPY {7}private {7}lock REPLACE => NOPERM
			AUTHORIZE 2 {7}card {7}private 1 id => NOPERM
			FCALL authorize 2 {7}card {7}private 1 id UNLESS 2 => NOPERM
			GET {7}card => 9
			GET {7}private => NOPERM
			MGET {7}card other => NOPERM
			DBSIZE => NOPERM
			SCAN 0 => NOPERM
			SCAN 0 MATCH {*}card* => NOPERM
			SCAN 0 MATCH {7}card* MATCH * => NOPERM
			SCAN 0 MATCH {7}card* => $
			SCRIPT FLUSH => NOPERM
			SCRIPT LOAD return(1) => 930269f3
			MULTI => OK
			SET {7}lock 1 => QUEUED
			SET {7}card 1 => NOPERM
			EXEC => EXECABORT
			WATCH {7}private => NOPERM
			MULTI => OK
			SET {7}lock 1 => QUEUED
			EXEC => EXECABORT
			EVAL return(redis.call('get',KEYS[1])) 1 {7}card => 9
			EVAL return(1) 1 {7}private => NOPERM
			EVAL redis.call('incr',KEYS[1])redis.call('del',KEYS[2]) 2 {7}lock {7}card => NOPERM no rule of the user allows 'del'
			WATCH {7}card => OK
			MULTI => OK
			EVAL return(redis.call('set',KEYS[1],1)) 1 {7}card => QUEUED
			EXEC => -NOPERM`, "#", fmt.Sprint(index)))
	}
	sessions[0].runScript(`
		RESTRICT @write EVAL return(redis.call('del',KEYS[1])) 1 {7}card => NOPERM
		RESTRICT @write DEL {7}card => ERR
		REVISION {7}private => NOPERM`)
	admin.runScript("GET {7}card => 960\nGET {7}private => 5\nGET {7}lock => 0\nEVAL return(redis.call('set',KEYS[1],7)) 1 {7}card => OK")
	c.waitForAuditRecord("refusals", `(?s)(user=payments address=\S+ request="del in a script" cause="NOPERM.*){5}`)
	c.waitForAuditRecord("refusals", `(?s)(user=payments address=\S+ request=rename cause="NOPERM.*){4}`)
	require.NotContains(t, c.readLogs(), "{7}")

	// A declined frame goes to the node. The others reach the gateway's tables, which lack their token.
	link := c.openSessionAt(addresses[1], "payments")
	_, err := link.socket.Write(resp.AppendCommand(nil, readlink.ListUpgradeArguments()...))
	require.NoError(t, err)
	_, err = link.reader.ReadReplies(link.socket)
	require.NoError(t, err)
	require.Equal(t, readlink.StatusUnavailable, link.sendFrame(readlink.OperationGet, "GET", "{7}card"))
	require.Equal(t, readlink.StatusDeclined, link.sendFrame(readlink.OperationMGet, "MGET", "{7}card", "{7}private"))
	require.Equal(t, readlink.StatusDeclined, link.sendFrame(readlink.OperationGet, "ECHO", "{7}private"))

	// Each change is in force everywhere once its command has returned.
	for _, step := range []struct{ command, script string }{
		{"set-rules payments --allow get={7}private", "GET {7}private => 5\nGET {7}card => NOPERM\nPING => PONG"},
		{"set-rules payments --unrestricted", "SET {7}card 1 => OK"},
	} {
		require.NotContains(t, c.runCommand(strings.Fields("user "+step.command)...), "not confirmed")
		for _, s := range slices.Backward(sessions) {
			s.runScript(step.script)
		}
	}
	secret := c.readCredentials("payments").Secret
	c.runCommand("user", "remove", "payments")
	for _, address := range slices.Backward(addresses) {
		c.openSessionAt(address, "").expectReplies("AUTH payments "+secret, "WRONGPASS")
	}
}

func TestRulesCoverAllKeysOfAPayment(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	addresses := c.listAddresses()
	admin := c.openSessionAt(addresses[1], "admin")
	admin.runScript(`
		MSET {7}card 1000 {7}account 1000 => OK
		AUTHORIZE 2 {7}card {7}account 10 hotel HOLD 600 => :1
		AUTHORIZE 2 {7}card {7}account 10 night RAISE hotel => :1
		AUTHORIZE 2 {7}card {7}account 10 sale => :1`)
	c.runCommand("user", "add", "cards", "read-write", "--allow", "@read,@write={*}card")
	for _, address := range addresses[:2] {
		c.openSessionAt(address, "cards").runScript(`
			CAPTURE {7}card hotel 900 checkout => NOPERM
			FCALL capture 1 {7}card hotel 900 checkout => NOPERM
			VOID {7}card night reversal => NOPERM
			VOID {7}card sale reversal => NOPERM
			HOLDS {7}card 0 => NOPERM
			HOLDS {8}card 0 => $1
			MULTI => OK
			VOID {7}card hotel reversal => QUEUED
			EXEC => -NOPERM
			MULTI => OK
			FCALL_RO holds 1 {7}card 0 => QUEUED
			EXEC => -NOPERM`)
	}
	admin.runScript("GET {7}account => 970\nGET {7}card => 970")
	c.waitForAuditRecord("refusals", `(?s)(user=cards address=\S+ request=void .*){6}`)
	c.waitForAuditRecord("refusals", `(?s)(user=cards address=\S+ request=holds .*){4}`)

	ctx := testcluster.NewContext(t)
	store, err := client.Dial(ctx, client.Options{
		AllowAnyIncarnation: true,
		Addresses:           addresses[:1], GetCredentials: client.NewFileCredentials(c.files.GetAuthorityFile(), "cards", c.files.GetSecretFile("cards")),
	})
	require.NoError(t, err)
	defer store.Close()
	capture := client.Capture{Key: "{7}card", HoldID: "hotel", RequestID: "checkout", Amount: 50}
	for range 50 { // Later requests find the links open.
		_, _, err = store.Get(ctx, "{7}card")
		require.NoError(t, err)
		_, _, err = store.Get(ctx, "{7}account")
		require.ErrorContains(t, err, "NOPERM")
		_, err = store.Debit(ctx, "{7}account", 1)
		require.ErrorContains(t, err, "NOPERM")
		_, err = store.Capture(ctx, capture)
		require.ErrorContains(t, err, "NOPERM")
	}

	// The refusal has not used up the ID, and a repeat with other rules is no conflict.
	c.runCommand("user", "set-rules", "cards", "--allow", "capture={7}")
	_, err = store.Capture(ctx, capture)
	require.NoError(t, err)
	admin.runScript("CAPTURE {7}card hotel 50 checkout => $8\nGET {7}account => 940")
}

func TestClientWithRulesFindsTheNextLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	addresses := c.listAddresses()
	c.openSessionAt(addresses[1], "admin").runScript("SET card 100 => OK")
	c.runCommand("user", "add", "cards", "read-write", "--allow", "debit=card")
	c.openSessionAt(addresses[0], "cards").runScript(`
		EXISTS leasekv-probe:{1} {1} => NOPERM
		EXISTS card => NOPERM
		GET leasekv-probe:1 => NOPERM`)
	ctx := testcluster.NewContext(t)
	store, err := client.Dial(ctx, client.Options{
		AllowAnyIncarnation: true,
		Addresses:           addresses[:1], GetCredentials: client.NewFileCredentials(c.files.GetAuthorityFile(), "cards", c.files.GetSecretFile("cards")),
	})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Debit(ctx, "card", 1)
	require.NoError(t, err)

	c.runCommand("transfer", "--shard", "0")
	decision, err := store.Debit(ctx, "card", 1)
	require.NoError(t, err)
	require.EqualValues(t, 98, decision.Remaining)
}

func (s *session) sendFrame(operation readlink.Operation, arguments ...string) readlink.Status {
	_, err := s.socket.Write(readlink.AppendRequest(nil, &readlink.Request{Token: 1, Operation: operation, Command: resp.AppendCommand(nil, arguments...)}))
	require.NoError(s.t, err)
	buffer := make([]byte, 1024)
	size, err := s.socket.Read(buffer)
	require.NoError(s.t, err)
	var reply readlink.Reply
	size, err = readlink.ParseReply(buffer[:size], &reply)
	require.NoError(s.t, err)
	require.Positive(s.t, size)
	return reply.Status
}

func TestFeedNeedsARuleForAllKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for arguments, expected := range map[string]string{
		"set-rules writer": "either --allow or", "set-rules writer --allow sett": "is not a command", "set-rules admin --allow get": "cannot have rules",
		"set-rules writer --allow evalsha": `by "eval"`, "set-rules writer --allow ping": "needs none",
	} {
		output, err := c.tryCommand(strings.Fields("user " + arguments)...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	c.runCommand("user", "add", "consumer", "feed", "--allow", "@feed")
	var blocked []*session
	for _, address := range c.listAddresses()[:2] {
		s := c.openSessionAt(address, "consumer")
		s.expectReplies("FEEDS")
		replies, err := s.reader.ReadReplies(s.socket)
		require.NoError(t, err)
		s.expectReplies("XREAD BLOCK 0 STREAMS " + string(replies[0].PopElement().Bytes) + " $")
		blocked = append(blocked, s)
	}
	c.runCommand("user", "set-rules", "consumer", "--allow", "@feed={")
	for index, s := range blocked {
		_, err := s.reader.ReadReplies(s.socket)
		require.ErrorContains(t, err, "EOF")
		c.openSessionAt(c.listAddresses()[index], "consumer").runScript("FEEDS => NOPERM\nXREAD STREAMS {0} 0 => NOPERM\nFEEDREAD {0} 0 0 0 => NOPERM")
	}
}
