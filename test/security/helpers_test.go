// Package security_test checks TLS, authentication and roles on real clusters.
package security_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// securedCluster has the users admin, writer and reader.
type securedCluster struct {
	*testcluster.Cluster
	t     *testing.T
	files security.Directory
}

func startCluster(t *testing.T, shardCount int) *securedCluster {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, Profile: topology.ProfileDefault, UsesTLS: true})
	c := &securedCluster{Cluster: cluster, t: t, files: adminapi.GetSecurityDirectory(cluster.Topology)}
	c.runCommand("user", "add", "writer", "read-write")
	c.changeFiles("user", "add", "reader", "read-only")
	return c
}

func (c *securedCluster) tryCommand(arguments ...string) (string, error) {
	return testcluster.RunCommand(c.t, append(arguments, "--data-dir", string(c.Directory))...)
}

func (c *securedCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.tryCommand(arguments...)
	if err != nil {
		c.t.Fatalf("leasekv %q: %v\n%s", arguments, err, output)
	}
	return output
}

// changeFiles runs a command, and waits until every node has loaded its result.
func (c *securedCluster) changeFiles(arguments ...string) {
	c.t.Helper()
	c.runCommand(arguments...)
	testcluster.WaitUntil(c.t, func() error {
		_, err := c.tryCommand("certs", "status")
		return err
	})
}

func (c *securedCluster) readCredentials(user string) credentials.Credentials {
	c.t.Helper()
	current, err := credentials.NewFileSource(c.files.GetAuthorityFile(), user, c.files.GetSecretFile(user))()
	require.NoError(c.t, err)
	current.TLS.ServerName = c.Topology.Nodes[0].Host
	return current
}

func (c *securedCluster) readLogs() string {
	logs := c.Process.GetOutput()
	for _, node := range c.Topology.Nodes {
		data, err := os.ReadFile(c.Directory.GetLogFile(node.ID))
		require.NoError(c.t, err)
		logs += string(data)
	}
	return logs + c.readAuditLog("refusals") + c.readAuditLog("commands")
}

// readAuditLog returns "" before the first record.
func (c *securedCluster) readAuditLog(kind string) string {
	data, _ := os.ReadFile(filepath.Join(string(c.Directory), "logs", "audit-"+kind+".log"))
	return string(data)
}

func dialTCP(t *testing.T, address string) net.Conn {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testcluster.Timeout)))
	return socket
}

// session is a TLS connection to a client port.
type session struct {
	t      *testing.T
	socket net.Conn
	reader respconn.Reader
}

// openSession authenticates as user, unless that is empty.
func (c *securedCluster) openSession(node topology.Node, user string) *session {
	c.t.Helper()
	return c.openSessionAt(node.GetClientAddress(), user)
}

func (c *securedCluster) openSessionAt(address, user string) *session {
	c.t.Helper()
	s := &session{t: c.t, socket: tls.Client(dialTCP(c.t, address), c.readCredentials("admin").TLS)}
	if user != "" {
		s.expectReplies("AUTH "+user+" "+c.readCredentials(user).Secret, "OK")
	}
	return s
}

// closedReply stands for the end of the connection.
const closedReply = "(closed)"

// expectReplies sends requests, which are lines, in one write. Each reply must start with its expected text.
func (s *session) expectReplies(requests string, expected ...string) {
	s.t.Helper()
	_, err := io.WriteString(s.socket, requests+"\r\n")
	require.NoError(s.t, err)
	var actual []string
	for len(actual) < len(expected) && err == nil {
		var replies []resp.Reply
		replies, err = s.reader.ReadReplies(s.socket)
		for _, reply := range replies {
			actual = append(actual, string(reply.Bytes))
		}
	}
	if errors.Is(err, io.EOF) {
		actual = append(actual, closedReply)
	}
	for index := range expected {
		if index >= len(actual) || !strings.HasPrefix(actual[index], expected[index]) {
			s.t.Fatalf("%.60q: expected %q, actual %q and %v", requests, expected, actual, err)
		}
	}
}

// sendHTTP returns the status code and the body of the response.
func sendHTTP(t *testing.T, current credentials.Credentials, method, url string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), method, url, nil)
	require.NoError(t, err)
	if current.Secret != "" {
		request.SetBasicAuth(current.User, current.Secret)
	}
	response, err := (&http.Transport{TLSClientConfig: current.TLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}
