package security_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
)

// Each gateway without a supervisor keeps a connection between its polls of the users.
func TestKeptConnectionsExcludeNobodyFromAnAdminPort(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	url, login := "https://"+c.WaitForLeader(0).GetAdminAddress()+adminapi.StatusPath, c.readCredentials("admin")
	for index := range httpguard.MaxAuthenticatedCount + 10 {
		transport := &http.Transport{TLSClientConfig: login.TLS}
		t.Cleanup(transport.CloseIdleConnections)
		request, err := http.NewRequestWithContext(testcluster.NewContext(t), http.MethodGet, url, nil)
		require.NoError(t, err)
		request.SetBasicAuth(login.User, login.Secret)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, "connection %d: %s", index, body)
	}
}
