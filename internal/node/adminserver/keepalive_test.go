package adminserver

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
)

// Each gateway without a supervisor keeps a connection between its polls.
func TestIdleConnectionsExcludeNoClient(t *testing.T) {
	for name, sendsRequest := range map[string]bool{"after a request": true, "without a request": false} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			limitConnections(server.Config)
			server.Start()
			t.Cleanup(server.Close)
			const idleCount = 3 * maxConnectionCount
			for index := range idleCount + 1 {
				connection, err := net.Dial("tcp", server.Listener.Addr().String())
				require.NoError(t, err)
				t.Cleanup(func() { connection.Close() })
				if !sendsRequest && index < idleCount {
					continue
				}
				_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
				require.NoError(t, err)
				reader := bufio.NewReader(connection)
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err, "connection %d", index)
				require.NoError(t, response.Body.Close())
				require.Equal(t, http.StatusOK, response.StatusCode, "connection %d", index)
				require.Equal(t, sendsRequest && index >= httpguard.MaxKeptCount, response.Close, "connection %d", index)
				if response.Close {
					_, err = reader.ReadByte()
					require.ErrorIs(t, err, io.EOF)
				}
			}
		})
	}
}
