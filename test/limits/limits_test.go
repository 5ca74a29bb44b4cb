package limits_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

const smallDescriptorLimit = 600

func TestLimits(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", usesTLS), func(t *testing.T) {
			c := startCluster(t, usesTLS, smallDescriptorLimit)
			// 1 is just past each limit.
			for _, excess := range []int{1, 8 << 20} {
				checkRequestLimits(t, c, excess)
				checkStreamLimits(t, c, excess)
				checkAdminLimits(t, c, excess)
			}
			checkConnectionLimit(t, c)
		})
	}
}

func checkRequestLimits(t *testing.T, c *cappedCluster, excess int) {
	// A larger request meets the limit on its size first.
	exceed := func(limit int) string { return strings.Repeat("x", min(limit+excess, resp.MaxRequestSize-100)) }
	for expected, arguments := range map[string][]string{
		"key size is 4096":        {"GET", exceed(kv.MaxKeySize)},
		"limit of 1048576":        {"SET", "k", exceed(kv.MaxValueSize)},
		"limit of 128":            {"DEBIT", "k", "1", exceed(kv.MaxRequestIDSize)},
		"100 years":               {"SETEX", "k", fmt.Sprint(100*365*24*3600 + excess*excess), "1"},
		"pattern size is 256":     {"SCAN", "0", "MATCH", exceed(256)},
		"at most 256":             {"CLIENT", "SETNAME", exceed(256)},
		"argument count is 4096":  make([]string, resp.MaxArgumentCount+min(excess, 1<<20)),
		"request size is 1114112": {"ECHO", strings.Repeat("x", resp.MaxRequestSize+excess-len("*2\r\n$4\r\nECHO\r\n$1114112\r\n\r\n"))},
		"reply size is 16777216":  strings.Fields("MGET" + strings.Repeat(" {k}large", min(15+excess, resp.MaxArgumentCount-1))),
	} {
		reply, err := c.control.Execute(testcluster.NewContext(t), arguments...)
		require.NoError(t, err, expected)
		require.Equal(t, resp.KindError, reply.Kind, expected)
		assert.Contains(t, string(reply.Bytes), expected)
	}
}

// sendUntilClosed returns all that the node sends before it closes the connection.
func sendUntilClosed(t *testing.T, socket net.Conn, input string) string {
	go func() { _, _ = io.WriteString(socket, input) }() // The node may close first.
	output, err := io.ReadAll(socket)
	require.NoError(t, err)
	return string(output)
}

func checkStreamLimits(t *testing.T, c *cappedCluster, excess int) {
	ctx := testcluster.NewContext(t)
	socket, err := c.dialClient(ctx)
	require.NoError(t, err)
	assert.Contains(t, sendUntilClosed(t, socket, strings.Repeat("x", resp.MaxInlineSize+excess)), "inline command size of 65536")

	if c.credentials.TLS != nil {
		socket, err = c.dialPort(ctx, c.leader.ClientPort)
		require.NoError(t, err)
		assert.Contains(t, sendUntilClosed(t, socket, strings.Repeat("x", 4096+excess)), "4096 bytes before AUTH")
		return
	}
	socket, err = c.dialPort(ctx, c.leader.PeerPort)
	require.NoError(t, err)
	hello := string(binary.LittleEndian.AppendUint32([]byte{1}, uint32(1024+excess))) + strings.Repeat("x", 1024+excess)
	assert.Contains(t, sendUntilClosed(t, socket, hello), "1024")
}

func checkAdminLimits(t *testing.T, c *cappedCluster, excess int) {
	socket, err := c.dialPort(testcluster.NewContext(t), c.leader.AdminPort)
	require.NoError(t, err)
	// net/http reads 4 KiB beyond the limit.
	go func() {
		_, _ = io.WriteString(socket, "GET /livez HTTP/1.1\r\nHost: localhost\r\nPadding: "+strings.Repeat("x", 12<<10+excess)+"\r\n\r\n")
	}()
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
}

// checkConnectionLimit opens more connections than the node has descriptors, and then makes it create files.
func checkConnectionLimit(t *testing.T, c *cappedCluster) {
	ctx := testcluster.NewContext(t)
	var err error
	acceptedCount := 0
	for index := 0; index < smallDescriptorLimit+50 && ctx.Err() == nil; index++ {
		// A connection of an earlier check may end at any time, so the last attempt need not be refused.
		if _, dialErr := c.dialClient(ctx); dialErr == nil {
			acceptedCount++
		} else {
			err = dialErr
		}
	}
	assert.LessOrEqual(t, acceptedCount, c.readInfo("maxclients"))
	assert.ErrorContains(t, err, fmt.Sprint("the connection limit is ", c.readInfo("maxclients")))
	for range 24 {
		c.executeCommand("SET", "{k}large", largestValue)
	}
}
