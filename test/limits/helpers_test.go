// Package limits_test exceeds the limits of real nodes that run under a memory cap.
package limits_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// memoryCap is the RLIMIT_DATA of each process.
const memoryCap = 1536 << 20

var largestValue = strings.Repeat("v", kv.MaxValueSize)

// cappedCluster is one shard that holds the keys "{k}small" and "{k}large".
type cappedCluster struct {
	*testcluster.Cluster
	t      testing.TB
	leader topology.Node
	// credentials is the zero value without TLS.
	credentials credentials.Credentials
	control     *respconn.Conn
}

// startCluster returns a cluster whose processes may each open descriptorLimit files. The test
// fails if its leader has restarted or changed by the end.
func startCluster(t testing.TB, usesTLS bool, descriptorLimit int) *cappedCluster {
	launcher := filepath.Join(t.TempDir(), "leasekv")
	script := fmt.Sprintf("#!/bin/sh\nulimit -d %d && ulimit -n %d && exec '%s' \"$@\"\n", memoryCap>>10, descriptorLimit, testcluster.GetBinary(t))
	require.NoError(t, os.WriteFile(launcher, []byte(script), 0o700))
	t.Setenv("LEASEKV_TEST_BINARY", launcher)
	c := &cappedCluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault, UsesTLS: usesTLS, DisableFaults: true})}
	c.leader = c.WaitForLeader(0)
	if usesTLS {
		files := adminapi.GetSecurityDirectory(c.Topology)
		var err error
		c.credentials, err = credentials.NewFileSource(files.GetAuthorityFile(), "admin", files.GetSecretFile("admin"))()
		require.NoError(t, err)
		c.credentials.TLS.ServerName = c.leader.Host
	}
	c.control = c.newConn()
	c.executeCommand("MSET", "{k}small", "1", "{k}large", largestValue)
	describeLeader := func() string {
		return fmt.Sprint("process ", c.readInfo("process_id"), " in term ", c.readInfo("term"))
	}
	expected := describeLeader()
	t.Cleanup(func() {
		if actual := describeLeader(); actual != expected {
			t.Errorf("expected %s, actual %s", expected, actual)
		}
		c.control.Close()
	})
	return c
}

// dialPort connects to a port of the leader, with TLS if the cluster uses it.
func (c *cappedCluster) dialPort(ctx context.Context, port int) (net.Conn, error) {
	socket, err := respconn.DialTCP(ctx, net.JoinHostPort(c.leader.Host, strconv.Itoa(port)))
	if err != nil {
		return nil, err
	}
	// Thousands of large client buffers would exhaust the TCP memory that the nodes share with this process.
	_ = socket.(*net.TCPConn).SetWriteBuffer(128 << 10)
	_ = socket.(*net.TCPConn).SetLinger(0) // Without TIME_WAIT, the next run finds free ports.
	context.AfterFunc(ctx, func() { socket.Close() })
	if c.credentials.TLS != nil {
		return tls.Client(socket, c.credentials.TLS), nil
	}
	return socket, nil
}

// dialClient returns a connection to the client port that has been admitted. It closes with ctx.
func (c *cappedCluster) dialClient(ctx context.Context) (net.Conn, error) {
	socket, err := c.dialPort(ctx, c.leader.ClientPort)
	if err != nil {
		return nil, err
	}
	greeting := []string{"PING"}
	if c.credentials.TLS != nil {
		greeting = []string{"AUTH", c.credentials.User, c.credentials.Secret}
	}
	reply, err := wrapSocket(socket).Execute(ctx, greeting...)
	if err == nil && reply.Kind == resp.KindError {
		err = fmt.Errorf("%s: %s", greeting[0], reply.Bytes)
	}
	return socket, err
}

func wrapSocket(socket net.Conn) *respconn.Conn {
	return &respconn.Conn{Dial: func(context.Context, string) (net.Conn, error) { return socket, nil }}
}

func (c *cappedCluster) newConn() *respconn.Conn {
	return &respconn.Conn{Dial: func(ctx context.Context, _ string) (net.Conn, error) { return c.dialClient(context.WithoutCancel(ctx)) }}
}

func (c *cappedCluster) executeCommand(arguments ...string) string {
	c.t.Helper()
	// The test's context has ended when its cleanup runs.
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
	defer cancel()
	reply, err := c.control.Execute(ctx, arguments...)
	if err != nil || reply.Kind == resp.KindError {
		c.t.Fatalf("%s: reply %q, error %v", arguments[0], reply.Bytes, err)
	}
	return string(reply.Bytes)
}

func (c *cappedCluster) readInfo(name string) int {
	return findInteger(c.t, c.executeCommand("INFO"), name)
}

// findInteger returns the integer in the line "name: integer" of text.
func findInteger(t testing.TB, text, name string) (value int) {
	_, rest, _ := strings.Cut(text, "\n"+name+":")
	_, err := fmt.Sscan(rest, &value)
	require.NoError(t, err)
	return value
}
