package adminserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// transferBackend counts transfers. Any other call except GetStatus panics.
type transferBackend struct {
	Backend
	callCount int
}

func (b *transferBackend) GetStatus(context.Context) (adminapi.NodeStatus, error) {
	return adminapi.NodeStatus{}, nil
}

func (b *transferBackend) TransferLeadership(context.Context, raft.NodeID) error {
	b.callCount++
	return nil
}

func serveRequest(backend Backend, method, path, body, header, value string) int {
	request := httptest.NewRequest(method, "http://db1.test:7002"+path, strings.NewReader(body))
	request.Header.Set("Content-Type", adminapi.ContentType)
	request.Header.Set(adminapi.TargetHeader, "cluster/1")
	if request.Header.Set(header, value); header == "Host" {
		request.Host = value
	}
	response := httptest.NewRecorder()
	newHandler(Options{ClusterID: "cluster", Node: topology.Node{ID: 1, Host: "db1.test"}, Backend: backend}).ServeHTTP(response, request)
	return response.Code
}

func TestHandlerChecksCommands(t *testing.T) {
	for _, test := range []struct {
		header, value, body string
		expected            int
	}{
		{"Host", "db1.test:7002", `{"target":2}`, http.StatusOK},
		{"Host", "[::1]:7002", "{}", http.StatusOK},
		{"Host", "page.test:7002", "{}", http.StatusForbidden},
		{"Origin", "http://page.test", "{}", http.StatusForbidden},
		{"Sec-Fetch-Site", "same-site", "{}", http.StatusForbidden},
		{"Content-Type", "text/plain", "{}", http.StatusUnsupportedMediaType},
		{adminapi.TargetHeader, "", "{}", http.StatusMisdirectedRequest},
		{adminapi.TargetHeader, "other/1", "{}", http.StatusMisdirectedRequest},
		{"Accept", "*/*", `{"tagret":2}`, http.StatusBadRequest},
		{"Accept", "*/*", strings.Repeat(" ", adminapi.MaxBodySize) + "{}", http.StatusBadRequest},
	} {
		backend := &transferBackend{}
		actual := serveRequest(backend, http.MethodPost, adminapi.TransferPath, test.body, test.header, test.value)
		if actual != test.expected || (backend.callCount == 1) != (actual == http.StatusOK) {
			t.Errorf("%s: %s, body %.20q: expected status %d, actual %d after %d calls",
				test.header, test.value, test.body, test.expected, actual, backend.callCount)
		}
	}
}

func TestHandlerChecksQueries(t *testing.T) {
	for _, test := range []struct {
		path, header, value string
		expected            int
	}{
		{adminapi.StatusPath, adminapi.TargetHeader, "", http.StatusOK},
		{adminapi.StatusPath, adminapi.TargetHeader, "cluster/2", http.StatusMisdirectedRequest},
		{"/debug/pprof/heap", "Sec-Fetch-Site", "none", http.StatusOK},
		{"/debug/pprof/heap", "Sec-Fetch-Site", "cross-site", http.StatusForbidden},
		{adminapi.TransferPath, "Accept", "*/*", http.StatusMethodNotAllowed},
		{adminapi.FaultsPath, "Accept", "*/*", http.StatusForbidden},
	} {
		if actual := serveRequest(&transferBackend{}, http.MethodGet, test.path, "", test.header, test.value); actual != test.expected {
			t.Errorf("GET %s with %s: %s: expected status %d, actual %d", test.path, test.header, test.value, test.expected, actual)
		}
	}
}

func TestFenceWithoutHistorySupportIsRefused(t *testing.T) {
	require.Equal(t, http.StatusConflict, serveRequest(&transferBackend{}, http.MethodPost, adminapi.FencePath, `{"epoch":1}`, adminapi.HistoryHeader, ""))
}
