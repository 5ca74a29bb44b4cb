package security_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
)

func TestClientPortEnforcesRoles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, secret := c.WaitForLeader(0), c.readCredentials("reader").Secret
	c.openSession(leader, "writer").expectReplies("SET private-key private-value\r\nCONFIG GET save", "OK", "NOPERM")
	c.openSession(leader, "admin").expectReplies("SET private-key private-value GET", "private-value")
	const get = "*2\r\n$3\r\nGET\r\n$11\r\nprivate-key\r\n" // the form of the fast path
	s := c.openSession(leader, "")
	s.expectReplies(get+"PING\r\nHELLO 3\r\nHELLO\r\nCLUSTER SLOTS\r\nUNKNOWN", slices.Repeat([]string{"NOAUTH"}, 6)...)
	s.expectReplies("AUTH admin "+secret+"\r\nAUTH "+secret+"\r\nAUTH "+secret+" reader\r\n"+get, "WRONGPASS", "WRONGPASS", "WRONGPASS", "NOAUTH")
	s.expectReplies("HELLO 2 SETNAME app AUTH reader "+secret+"\r\nCLIENT GETNAME\r\n"+get, "", "app", "private-value")
	s.expectReplies("DEL private-key\r\nDEBIT private-key 1 id\r\nFCALL debit 1 private-key 1 id", "NOPERM", "NOPERM", "NOPERM")
	s.expectReplies("RESET\r\n"+get+"AUTH reader "+secret+"\r\n"+get, "RESET", "NOAUTH", "OK", "private-value")
	s.expectReplies("AUTH admin guess\r\n"+get, "WRONGPASS", closedReply)

	reader, writer := c.openSession(leader, "reader"), c.openSession(leader, "writer")
	c.changeFiles("user", "set-role", "writer", "admin")
	former := c.openSession(leader, "writer")
	former.expectReplies("MULTI\r\nCLIENT LIST", "OK", "QUEUED")
	c.runCommand("user", "remove", "reader")
	c.changeFiles("user", "set-role", "writer", "read-only")
	reader.expectReplies(get, closedReply)
	former.expectReplies("EXEC", "NOPERM")
	writer.expectReplies("DEL private-key\r\n"+get, "NOPERM", "private-value")

	c.openSession(leader, "writer").expectReplies("POST /private-key HTTP/1.1\r\n\r\n"+get, "ERR Protocol error: received an HTTP request", closedReply)
	plain := &session{t: t, socket: dialTCP(t, leader.GetClientAddress())}
	plain.expectReplies("AUTH reader "+secret, "ERR this port requires TLS", closedReply)

	port, _ := c.Topology.FindMonitorPort(leader.Machine)
	_, metrics := sendHTTP(t, c.readCredentials("writer"), http.MethodGet, fmt.Sprintf("https://%s:%d/metrics", leader.Host, port))
	output := c.readLogs() + metrics
	if !strings.Contains(output, "client authentication failed") || !strings.Contains(output, "leasekv_failed_authentications_total") {
		t.Errorf("expected the failures in the logs and metrics, actual:\n%s", output)
	}
	for _, text := range []string{"private-key", "private-value", secret, c.readCredentials("admin").Secret} {
		if strings.Contains(output, text) {
			t.Errorf("expected logs and metrics without %q", text)
		}
	}
}

func TestGuessesAreDelayedAndLimited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.Topology.Nodes[0]
	established, startTime := c.openSession(node, "reader"), time.Now()
	expected := append(slices.Repeat([]string{"WRONGPASS"}, server.MaxPendingRequestCount), "ERR limit exceeded", closedReply)
	c.openSession(node, "").expectReplies(strings.Repeat("AUTH admin guess\r\n", 100), expected...)
	// One failure is forgotten each second, which can save a delay.
	if expected, actual := 5*admission.ThrottleDelay, time.Since(startTime); actual < expected {
		t.Errorf("expected the guesses to take at least %v, actual %v", expected, actual)
	}
	c.openSession(node, "").expectReplies("*3\r\n$4\r\nAUTH\r\n$100000\r\n"+strings.Repeat("x", server.MaxPendingInputSize), "ERR limit exceeded", closedReply)
	established.expectReplies("PING", "PONG")
	c.openSession(node, "admin").expectReplies("PING", "PONG")
}

func TestIdleConnectionsExcludeNobodyAndExpire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader := c.WaitForLeader(0)
	established := c.openSession(leader, "writer")
	var idle []net.Conn
	for address, count := range map[string]int{
		leader.GetClientAddress(): server.MaxPendingConnections, leader.GetAdminAddress(): httpguard.MaxPendingCount, leader.GetPeerAddress(): 256,
	} {
		for range count + 10 {
			idle = append(idle, dialTCP(t, address))
		}
	}
	c.openSession(leader, "writer").expectReplies("SET key value", "OK")
	for _, socket := range idle {
		if _, err := io.ReadAll(socket); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("expected %v to close an idle connection, actual %v", socket.RemoteAddr(), err)
		}
	}
	established.expectReplies("GET key", "value")
}

func TestClientLibrariesConnect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	ctx, addresses := testcluster.NewContext(t), c.GetAddresses()[:1]
	for _, protocol := range []int{2, 3} {
		connect := func(user, secretOwner string) *redis.ClusterClient {
			current := c.readCredentials(secretOwner)
			connection := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses, Protocol: protocol, TLSConfig: current.TLS, Username: user, Password: current.Secret})
			t.Cleanup(func() { connection.Close() })
			return connection
		}
		for _, key := range []string{"a", "b"} { // one for each shard
			expected := strings.Repeat(strconv.Itoa(protocol), 1<<20)
			require.NoError(t, connect("writer", "writer").Set(ctx, key, expected, 0).Err())
			if actual, err := connect("reader", "reader").Get(ctx, key).Result(); err != nil || actual != expected {
				t.Errorf("RESP%d: expected the value of %d bytes, actual %d bytes and %v", protocol, len(expected), len(actual), err)
			}
			assert.ErrorContains(t, connect("reader", "reader").Del(ctx, key).Err(), "NOPERM")
		}
		assert.ErrorContains(t, connect("writer", "reader").Get(ctx, "a").Err(), "WRONGPASS")
	}

	dial := func(authorityFile, secretOwner string) error {
		connection, err := client.Dial(ctx, client.Options{
			AllowAnyIncarnation: true,
			Addresses:           addresses, GetCredentials: client.NewFileCredentials(authorityFile, "reader", c.files.GetSecretFile(secretOwner)),
		})
		if err == nil {
			connection.Close()
		}
		return err
	}
	require.NoError(t, dial(c.files.GetAuthorityFile(), "reader"))
	if err := dial(c.files.GetAuthorityFile(), "writer"); !errors.Is(err, client.ErrAuthentication) {
		t.Errorf("expected ErrAuthentication, actual %v", err)
	}
	assert.ErrorContains(t, dial(securitytest.CreateDirectory(t, c.Topology.ID).GetAuthorityFile(), "reader"), "unknown authority")
	_, err := client.Dial(ctx, client.Options{AllowAnyIncarnation: true, Addresses: addresses})
	assert.ErrorContains(t, err, "this port requires TLS")
}

func TestRedisCLIConnects(t *testing.T) {
	if _, err := exec.LookPath("redis-cli"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("redis-cli is not on PATH: install redis-tools to run this test")
	}
	t.Parallel()
	c := startCluster(t, 2)
	for _, test := range []struct{ user, authorityFile, expected string }{
		{"writer", c.files.GetAuthorityFile(), "OK"},
		{"reader", c.files.GetAuthorityFile(), "NOPERM"},
		{"writer", securitytest.CreateDirectory(t, c.Topology.ID).GetAuthorityFile(), "certificate verify failed"},
	} {
		command := exec.CommandContext(testcluster.NewContext(t), "redis-cli", "-c", "-p", strconv.Itoa(c.Topology.Nodes[0].ClientPort),
			"--tls", "--cacert", test.authorityFile, "--user", test.user, "SET", "a", "1") // The key is in the other shard.
		command.Env = append(os.Environ(), "REDISCLI_AUTH="+c.readCredentials(test.user).Secret)
		if actual, err := command.CombinedOutput(); !strings.Contains(string(actual), test.expected) {
			t.Errorf("user %s: expected %q, actual %q and %v", test.user, test.expected, actual, err)
		}
	}
}

func TestHelloWithAnInvalidNameDoesNotAuthenticate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	hello := "HELLO 2 AUTH reader " + c.readCredentials("reader").Secret + " SETNAME " + strings.Repeat("x", 257)
	c.openSession(c.Topology.Nodes[0], "").expectReplies(hello+"\r\nPING", "ERR client name", "NOAUTH")
}

func TestRemovingAUserClosesIdleConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.Topology.Nodes[0]
	reader, writer := c.openSession(node, "reader"), c.openSession(node, "writer")
	c.changeFiles("user", "remove", "reader")
	_, err := io.ReadAll(reader.socket)
	require.NoError(t, err)
	writer.expectReplies("PING", "PONG")
}
