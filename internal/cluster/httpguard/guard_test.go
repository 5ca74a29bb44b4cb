package httpguard_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
)

func TestKeepsMachinesKeepsMoreConnectionsThanTheOrdinaryLimit(t *testing.T) {
	const clusterID, machineName = "test", "m1"
	directory := securitytest.CreateDirectory(t, clusterID, machineName)
	login, err := directory.GetMachineSource(clusterID, machineName)()
	require.NoError(t, err)
	for _, keepsMachines := range []bool{false, true} {
		guard := httpguard.New(securitytest.OpenStore(t, directory, clusterID, machineName), slog.New(slog.DiscardHandler))
		guard.KeepsMachines = keepsMachines
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			statusCode, _ := guard.AuthorizeRequest(writer.Header(), request, security.RoleReadOnly)
			writer.WriteHeader(statusCode)
		}))
		listener := guard.SecureServer(server.Config, server.Listener)
		go func() { _ = server.Config.Serve(listener) }()
		defer server.Config.Close()

		connectionCount := httpguard.MaxKeptCount + 1
		if keepsMachines {
			connectionCount = httpguard.MaxAuthenticatedCount + 1
		}
		for index := range connectionCount {
			transport := &http.Transport{TLSClientConfig: login.TLS}
			defer transport.CloseIdleConnections()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+listener.Addr().String(), nil)
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.Equal(t, !keepsMachines && index == httpguard.MaxKeptCount, response.Close, "connection %d", index)
		}
	}
}
