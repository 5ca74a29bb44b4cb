package adminserver

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

func TestHandlerReceivesOptionsRequest(t *testing.T) {
	server, err := StartHTTPServer("127.0.0.1:0", http.NotFoundHandler(), nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	request, err := http.NewRequest(http.MethodOptions, "http://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	request.URL.Opaque = "*"
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusNotFound, response.StatusCode)
}

func TestHealthChecksAreAnsweredBeyondTheConnectionLimit(t *testing.T) {
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	limitConnections(server)
	for range maxConnectionCount + 1 {
		connection, _ := net.Pipe()
		ctx := server.ConnContext(t.Context(), connection)
		for _, path := range []string{adminapi.LivenessPath, adminapi.ReadinessPath} {
			recorder := httptest.NewRecorder()
			server.Handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
			require.Equal(t, http.StatusOK, recorder.Code)
		}
	}
}
