package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// reservePort returns a loopback port that refuses connections unless isListening.
func reservePort(t *testing.T, isListening bool) int {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
	require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	if isListening {
		require.NoError(t, unix.Listen(descriptor, unix.SOMAXCONN))
	}
	address, err := unix.Getsockname(descriptor)
	require.NoError(t, err)
	return address.(*unix.SockaddrInet4).Port
}

func TestSurvivorAnswersClusterDownOnlyIfAMajorityRefusesConnections(t *testing.T) {
	cutOff := replica.Route{Term: 2, IsCutOff: true}
	isolated := replica.Route{Leader: 2, Term: 2, Outage: raft.Outage{IsLeaderSilent: true, IsIsolated: true}}
	for name, testCase := range map[string]struct {
		route             replica.Route
		isPeerListening   bool
		library, expected string
	}{
		"cut off":          {cutOff, false, "redis-py", "-CLUSTERDOWN ..."},
		"within a promise": {isolated, false, "rueidis", "-CLUSTERDOWN ..."},
		"one peer runs":    {cutOff, true, "redis-py", "-MOVED ..."},
		"needs a redirect": {cutOff, false, "go-redis(,go1.26)", "-MOVED ..."},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, func(options *Options) {
				options.Cluster.Nodes[1].ClientPort = reservePort(t, false)
				options.Cluster.Nodes[2].ClientPort = reservePort(t, testCase.isPeerListening)
			})
			h.callOnLoop(func() {
				h.server.options.Loop = h.loop
				h.changeRoute(testCase.route)
			})
			h.waitUntil("both probes", func() bool {
				isRefused := h.server.portProbe.isRefused
				return len(isRefused) == 2 && isRefused[2] && h.server.sessions.IsMajorityDown != testCase.isPeerListening
			})
			client := h.connectClient()
			client.sendCommands("CLIENT SETINFO LIB-NAME "+testCase.library, "GET b", "SET b 1")
			client.expectReplies("+OK", testCase.expected, testCase.expected)
			h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 3, Term: 3}) })
			client = h.connectClient()
			client.sendCommands("SET b 1")
			client.expectReplies("-MOVED ...")
		})
	}
}
