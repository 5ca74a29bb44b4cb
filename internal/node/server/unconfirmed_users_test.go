package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestOpenConnectionHasNoPermissionWhileUsersAreUnconfirmed(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t)
	dialCount := 0
	dial := respconn.NewSecureDialer(respconn.DialTCP, directory.GetOperatorSource())
	connection := respconn.Conn{Address: h.address, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		dialCount++
		return dial(ctx, address)
	}}
	defer connection.Close()
	for _, step := range []struct {
		remaining time.Duration
		expected  string
	}{{time.Hour, "OK"}, {-time.Second, errUnconfirmedUsers.Error()}, {time.Hour, "OK"}} {
		store.ConfirmUsersUntil(time.Now().Add(step.remaining))
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
		reply, err := connection.Execute(t.Context(), "SET", "b", "0")
		require.NoError(t, err)
		require.Equal(t, step.expected, string(reply.Bytes))
	}
	require.Equal(t, 1, dialCount)
}

func TestWatchThatWasRefusedAbortsATransactionUntilItIsRepeated(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t).trackChanges()
	connection := respconn.Conn{Address: h.address, Dial: respconn.NewSecureDialer(respconn.DialTCP, directory.GetOperatorSource())}
	defer connection.Close()
	confirmUsers := func(remaining time.Duration) {
		store.ConfirmUsersUntil(time.Now().Add(remaining))
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	}
	executeCommand := func(arguments ...string) string {
		reply, err := connection.Execute(t.Context(), arguments...)
		require.NoError(t, err)
		return string(reply.Bytes)
	}
	for nextKey, expected := range map[string]string{"b": "+OK\r\n", "{b}other": errExecAborted.Error()} {
		confirmUsers(time.Hour)
		require.Equal(t, "PONG", executeCommand("PING"))
		confirmUsers(-time.Second)
		require.Equal(t, errUnconfirmedUsers.Error(), executeCommand("WATCH", "b"))
		confirmUsers(time.Hour)
		require.Equal(t, "OK", executeCommand("WATCH", nextKey))
		executeCommand("MULTI")
		executeCommand("SET", "b", "1")
		require.Equal(t, expected, executeCommand("EXEC"))
	}
}

func TestNodeServesAGatewayWhileItsUsersAreUnconfirmed(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t)
	store.ConfirmUsersUntil(time.Time{})
	store.ReloadFiles(slog.New(slog.DiscardHandler))
	h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	connection := respconn.Conn{Address: h.address, Dial: respconn.NewSecureDialer(respconn.DialTCP, store.GetGatewayCredentials)}
	defer connection.Close()
	reply, err := connection.Execute(t.Context(), "SET", "b", "0")
	require.NoError(t, err)
	require.Equal(t, "OK", string(reply.Bytes))
}

func TestWaitingWriteFailsOnceTheUsersAreUnconfirmed(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startHarness(t)
	request, endWait := h.makeNextWriteWait("admission")
	h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	replies := make(chan string, 1)
	go func() {
		connection := respconn.Conn{Address: h.address, Dial: respconn.NewSecureDialer(respconn.DialTCP, directory.GetOperatorSource())}
		defer connection.Close()
		reply, _ := connection.Execute(t.Context(), request...) // After an error, reply is empty.
		replies <- string(reply.Bytes)
	}()
	h.waitUntil("a waiting write", func() bool {
		return slices.ContainsFunc(h.server.polled, func(c *connection) bool { return c.login.user == "admin" && !c.session.IsEmpty() })
	})
	store.ConfirmUsersUntil(time.Time{})
	store.ReloadFiles(slog.New(slog.DiscardHandler))
	h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	h.waitUntil("the users", func() bool { return h.server.GetUsersDigest() != "" })
	endWait()
	reply := <-replies
	require.Contains(t, reply, "TRYAGAIN the request was not executed")
	require.Contains(t, reply, unconfirmedUsersMessage)
}

func TestStartingGatewayDelaysAuthUntilItsUsersAreConfirmed(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startHarness(t)
	store.ConfirmUsersUntil(time.Time{})
	store.ReloadFiles(slog.New(slog.DiscardHandler))
	h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	login, err := directory.GetOperatorSource()()
	require.NoError(t, err)
	socket, err := tls.Dial("tcp", h.address, login.ConfigureTLS(h.address))
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	var c *connection
	h.callOnLoop(func() {
		c = h.lastHandler.(*connection)
		c.node, c.pending.usersWaitTime = nil, -time.Hour // It acts as that of a gateway, and does not reach firstUsersTimeout.
	})
	_, err = io.WriteString(socket, "AUTH "+login.User+" "+login.Secret+"\r\n")
	require.NoError(t, err)
	h.waitUntil("a delayed AUTH", func() bool { return c.pending.usersWaitTime > -time.Hour || c.pending.requestCount > 0 })
	store.ConfirmUsers()
	store.ReloadFiles(slog.New(slog.DiscardHandler))
	h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	reply, err := bufio.NewReader(socket).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "+OK\r\n", reply)
}

func TestRefusalForUnconfirmedUsersExtendsToTheRestOfThePipeline(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t)
	confirmUsers := func(remaining time.Duration) {
		store.ConfirmUsersUntil(time.Now().Add(remaining))
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	}
	confirmUsers(time.Hour)
	socket, err := respconn.NewSecureDialer(respconn.DialTCP, directory.GetOperatorSource())(t.Context(), h.address)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	replies := bufio.NewScanner(socket)
	sendCommand := func(command string) {
		_, err := io.WriteString(socket, command+"\r\n")
		require.NoError(t, err)
	}
	queueCommand := func(command string, expectedCount int) {
		sendCommand(command)
		h.waitUntil(command, func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Keys(h.server.admission.authenticated)), func(c *connection) bool { return c.session.CountRequests() == expectedCount })
		})
	}
	readReply := func() string {
		require.True(t, replies.Scan(), replies.Err())
		return replies.Text()
	}

	h.callOnLoop(func() { h.changeRoute(replica.Route{Term: 2}) })
	queueCommand("EXISTS b", 1)
	confirmUsers(-time.Second)
	queueCommand("INCRBY b 10", 2)
	confirmUsers(time.Hour)
	queueCommand("INCRBY b 100", 3)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: selfID, Term: 2}) })
	refusal := "-" + errUnconfirmedUsers.Error()
	require.Equal(t, []string{":0", refusal, refusal}, []string{readReply(), readReply(), readReply()})

	// The next request may have arrived before those replies left.
	for _, expected := range []string{refusal, ":1"} {
		sendCommand("INCR b")
		require.Equal(t, expected, readReply())
	}
}

func TestNoDataCommandIsServedWhileUsersAreUnconfirmed(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t).trackChanges()
	h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	client := h.connectSecureClient(directory.GetOperatorSource())
	client.runScript("SET b 1 => +OK")
	store.ConfirmUsersUntil(time.Time{})
	store.ReloadFiles(slog.New(slog.DiscardHandler))
	h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	for _, command := range []string{"GET b", "MGET b", "EXISTS b", "SCAN 0", "EVAL_RO return(1) 1 b", "INCR b", "GET b"} {
		client.runScript(command + " => -" + errUnconfirmedUsers.Error())
	}
}

func TestRefusalForUnconfirmedUsersPassesToTheSuccessor(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t)
	confirmUsers := func(remaining time.Duration) {
		store.ConfirmUsersUntil(time.Now().Add(remaining))
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	}
	confirmUsers(time.Hour)
	client := h.connectSecureClient(directory.GetOperatorSource())
	client.runScript("INCR b => :1")
	var handler *connection
	h.callOnLoop(func() {
		handler = h.lastHandler.(*connection)
		h.changeRoute(replica.Route{Term: 2})
	})
	client.sendCommands("EXISTS b")
	h.waitUntil("a held read", func() bool { return handler.session.CountRequests() == 1 })
	confirmUsers(-time.Second)
	client.sendCommands("INCRBY b 10")
	h.waitUntil("a queued refusal", func() bool { return handler.session.CountRequests() == 2 })
	confirmUsers(time.Hour)

	isAdopted := false
	h.callOnLoop(func() {
		h.server.HandOverConnections(func(fd int, state []byte) {
			h.server.handOver = nil
			h.loop.Post(func() { isAdopted = h.server.AdoptConnection(h.loop, fd, state) == nil })
		})
	})
	client.sendCommands("INCRBY b 100")
	h.waitUntil("waiting input", func() bool { return handler.MeasureWaitingInput() > 0 })
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: selfID, Term: 2}) })
	h.waitUntil("the adoption", func() bool { return isAdopted })
	refusal := "-" + errUnconfirmedUsers.Error()
	client.expectReplies(":1", refusal, refusal)
	client.runScript("INCR b => :2")
}
