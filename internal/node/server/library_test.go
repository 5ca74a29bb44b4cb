package server

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

func TestRefusalOfRueidisLastsUntilTheClose(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME rueidis", "INCR b")
	output, err := io.ReadAll(client.socket)
	require.NoError(t, err)
	require.Regexp(t, `^\+OK\r\n-MOVED .*\r\n$`, string(output))
}

func TestCloseAfterARedirectedPipelineOfGoRedisIsNotRetryable(t *testing.T) {
	for requests, expected := range map[string]bool{"go-redis,INCR b,INCR b": true, "go-redis,INCR b": false, "redis-py,INCR b,INCR b": false} {
		t.Run(requests, func(t *testing.T) {
			t.Parallel()
			h := startHarness(t)
			h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
			client := h.connectClient()
			client.sendCommands(strings.Split("CLIENT SETINFO LIB-NAME "+requests, ",")...)
			output, err := io.ReadAll(client.socket)
			require.NoError(t, err)
			require.Equal(t, expected, strings.HasSuffix(string(output), session.MalformedReply), "%q", output)
		})
	}
}

func TestCutOffNodeTruncatesAPipelineOfGoRedis(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Term: 2, IsCutOff: true}) })
	for _, requestCount := range []int{2, 2 * session.MaxQueuedRequests} {
		client := h.connectClient()
		client.sendCommands(append([]string{"CLIENT SETINFO LIB-NAME go-redis"}, slices.Repeat([]string{"INCR b"}, requestCount)...)...)
		output, err := io.ReadAll(client.socket)
		require.NoError(t, err)
		require.Regexp(t, `^\+OK\r\n-MOVED .*\r\n`+session.MalformedReply+`$`, string(output))
	}
}

func TestTruncationRequiresMoreThanTheHelloOfGoRedis(t *testing.T) {
	for handshake, expectedRedirectCount := range map[string]int{"hello 3": 2, "hello 3,client maint_notifications on": 1} {
		t.Run(handshake, func(t *testing.T) {
			t.Parallel()
			h := startHarness(t)
			h.callOnLoop(func() { h.changeRoute(replica.Route{Term: 2, IsCutOff: true}) })
			client := h.connectClient()
			client.sendCommands(append(strings.Split(handshake, ","), "INCR b", "INCR b")...)
			output, err := io.ReadAll(client.socket)
			require.NoError(t, err)
			require.Equal(t, expectedRedirectCount, strings.Count(string(output), "-MOVED"), "%q", output)
		})
	}
}

func TestIdleConnectionIsResetAfterTheMalformedReply(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME go-redis", "INCR b", "INCR b")
	client.expectReplies("+OK", "-MOVED ...", "-MOVED ...")
	socket, err := client.socket.SyscallConn()
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		var socketError int
		err := socket.Control(func(fd uintptr) { socketError, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR) })
		return err == nil && socketError != 0
	}, 30*time.Second, 10*time.Millisecond)
}

func TestLeaderDoesNotRedirectRueidisToItself(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME rueidis", "INCR b", "INCR b")
	client.expectReplies("+OK", "-MOVED ...", "-MOVED ...")
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 1, Term: 3}) })
	client.sendCommands("INCR b")
	client.expectReplies("-TRYAGAIN ...")
}

func TestRueidisIsRecognizedWithoutItsLibraryName(t *testing.T) {
	for name, options := range map[string]rueidis.ClientOption{
		"other name": {ClientSetInfo: []string{"payments", "1"}},
		"no name":    {ClientSetInfo: rueidis.DisableClientSetInfo, DisableCache: true},
		"RESP2":      {ClientSetInfo: rueidis.DisableClientSetInfo, DisableCache: true, AlwaysRESP2: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			options.InitAddress, options.ForceSingleClient = []string{h.address}, true
			client, err := rueidis.NewClient(options)
			require.NoError(t, err)
			defer client.Close()
			h.returnLeadership()
			require.ErrorContains(t, client.Do(t.Context(), client.B().Incr().Key("b").Build()).Error(), "TRYAGAIN")
		})
	}
}

func TestGoRedisIsRecognizedWithoutItsLibraryName(t *testing.T) {
	for request, expected := range map[string]bool{
		"client maint_notifications on": true, "client MAINT_NOTIFICATIONS ON": false, "client SETINFO LIB-NAME ioredis": false,
	} {
		t.Run(request, func(t *testing.T) {
			t.Parallel()
			h := startHarness(t)
			h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
			client := h.connectClient()
			client.sendCommands("hello 3", request, "INCR b", "INCR b")
			output, err := io.ReadAll(client.socket)
			require.NoError(t, err)
			require.Equal(t, expected, strings.HasSuffix(string(output), session.MalformedReply), "%q", output)
		})
	}
}

func TestOtherLibrariesAreNotTreatedAsRueidis(t *testing.T) {
	h := startHarness(t)
	h.returnLeadership()
	for _, handshake := range [][]string{
		{}, {"hello 3"}, {"HELLO 3", "CLIENT SETINFO lib-name Lettuce(spring)"}, {"CLIENT SETINFO LIB-NAME jedis", "HELLO 3"},
		{"HELLO 3", "CLIENT SETINFO LIB-NAME redis-py"}, {"HELLO 3", "CLIENT SETINFO LIB-NAME node-redis"}, {"HELLO 3", "CLIENT MAINT_NOTIFICATIONS ON"},
		{"HELLO 3", "CLIENT SETINFO lib-name SE.Redis"}, {"HELLO 3", "CLIENT SETINFO LIB-NAME unknown"}, {"CLIENT SETINFO LIB-NAME unknown", "HELLO 3"},
	} {
		client := h.connectClient()
		client.sendCommands(append(handshake, "INCR b")...)
		for range handshake {
			client.readReply()
		}
		require.Contains(t, client.readReply(), "-MOVED", "handshake %q", handshake)
	}
}

func TestNodeRedisIsRecognizedWithoutItsLibraryName(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
	for handshake, expected := range map[[3]string]string{
		{"HELLO 3", "CLIENT MAINT_NOTIFICATIONS ON", "PING"}:                             "-TRYAGAIN ...",
		{"hello 3", "client MAINT_NOTIFICATIONS ON", "PING"}:                             "-MOVED ...",
		{"HELLO 3", "CLIENT MAINT_NOTIFICATIONS ON", "CLIENT SETINFO LIB-NAME payments"}: "-MOVED ...",
	} {
		client := h.connectClient()
		client.sendCommands(append(handshake[:], "INCR b", "INCR b")...)
		for range handshake {
			client.readReply()
		}
		client.expectReplies("-MOVED ...", expected)
	}
}

// returnLeadership makes node 2 regain the leadership, and sets the clock back so that this stays recent.
func (h *harness) returnLeadership() {
	h.callOnLoop(func() {
		h.advanceTime(2 * time.Hour)
		h.changeRoute(replica.Route{Leader: 2, Term: 2})
		h.changeRoute(replica.Route{Leader: 1, Term: 3})
		h.advanceTime(-time.Hour)
		h.changeRoute(replica.Route{Leader: 2, Term: 4})
		h.advanceTime(-time.Hour)
	})
}

// After TRYAGAIN, threads of redis-py can get each other's replies. After CLUSTERDOWN, it repeats executed writes.
func TestRedisPyGetsNoRefusalThatItRetriesOnTheSameNode(t *testing.T) {
	for library, expected := range map[string]string{"redis-py": "-UNCERTAIN ...", "redis-py(django)": "-UNCERTAIN ...", "unknown": "-TRYAGAIN ..."} {
		h := startHarness(t)
		h.callOnLoop(func() { h.replica.proposeErrors = []error{replica.ErrOverloaded} })
		client := h.connectClient()
		client.sendCommands("CLIENT SETINFO LIB-NAME "+library, "INCR b", "INCR b")
		client.expectReplies("+OK", expected, expected)
	}
}

func TestRedisPyIsRecognizedWithoutItsLibraryName(t *testing.T) {
	const version = "CLIENT SETINFO LIB-VER 7.4.0 => +OK\n"
	for _, script := range []string{
		version + "INCR b => -UNCERTAIN ...",
		"HELLO 3 => ...\n" + version + "INCR b => -UNCERTAIN ...",
		"CLIENT SETINFO LIB-NAME lettuce => +OK\n" + version + "INCR b => -TRYAGAIN ...",
		version + "CLIENT SETINFO LIB-NAME lettuce => +OK\nINCR b => -TRYAGAIN ...",
	} {
		h := startHarness(t)
		h.callOnLoop(func() { h.replica.proposeErrors = []error{replica.ErrOverloaded} })
		h.connectClient().runScript(script)
	}
}

func TestRenamedRedisPyIsRecognizedByItsSequentialHandshake(t *testing.T) {
	for version, expected := range map[string]string{"LIB-VER 7.4.0": "-UNCERTAIN ...", "LIB-VER 2.3.0": "-TRYAGAIN ...", "lib-ver 6.5.0": "-TRYAGAIN ..."} {
		h := startHarness(t)
		h.callOnLoop(func() { h.replica.proposeErrors = []error{replica.ErrOverloaded} })
		client := h.connectClient()
		client.runScript("CLIENT SETINFO LIB-NAME payments => +OK")
		client.runScript("CLIENT SETINFO " + version + " => +OK")
		client.runScript("INCR b => " + expected)
	}
}

func TestJedisAndStackExchangeWriteAgainAfterTheLeadershipReturns(t *testing.T) {
	for _, library := range []string{"jedis", "SE.Redis"} {
		h := startCommittingHarness(t)
		h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
		client := h.connectClient()
		client.runScript("HELLO 3 => ...\nCLIENT SETINFO lib-name " + library + " => +OK\nINCR b => -MOVED ...")
		h.callOnLoop(func() {
			h.advanceTime(time.Minute)
			h.changeRoute(replica.Route{Leader: selfID, Term: 3})
		})
		client.runScript("INCR b => :1")
	}
}
