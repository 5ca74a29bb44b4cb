package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/topology"
)

// transferBackend counts transfers. Any other call except GetStatus panics.
type transferBackend struct {
	Backend
	callCount int
}

func (b *transferBackend) GetStatus(context.Context) (NodeStatus, error) { return NodeStatus{}, nil }

func (b *transferBackend) TransferLeadership(context.Context, raft.NodeID) error {
	b.callCount++
	return nil
}

func serveRequest(backend Backend, method, path, body, header, value string) int {
	request := httptest.NewRequest(method, "http://db1.test:7002"+path, strings.NewReader(body))
	request.Header.Set("Content-Type", contentType)
	request.Header.Set(targetHeader, "cluster/1")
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
		{targetHeader, "", "{}", http.StatusMisdirectedRequest},
		{targetHeader, "other/1", "{}", http.StatusMisdirectedRequest},
		{"Accept", "*/*", `{"tagret":2}`, http.StatusBadRequest},
		{"Accept", "*/*", strings.Repeat(" ", maxBodySize) + "{}", http.StatusBadRequest},
	} {
		backend := &transferBackend{}
		actual := serveRequest(backend, http.MethodPost, transferPath, test.body, test.header, test.value)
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
		{statusPath, targetHeader, "", http.StatusOK},
		{statusPath, targetHeader, "cluster/2", http.StatusMisdirectedRequest},
		{"/debug/pprof/heap", "Sec-Fetch-Site", "none", http.StatusOK},
		{"/debug/pprof/heap", "Sec-Fetch-Site", "cross-site", http.StatusForbidden},
		{transferPath, "Accept", "*/*", http.StatusMethodNotAllowed},
		{faultsPath, "Accept", "*/*", http.StatusForbidden},
	} {
		if actual := serveRequest(&transferBackend{}, http.MethodGet, test.path, "", test.header, test.value); actual != test.expected {
			t.Errorf("GET %s with %s: %s: expected status %d, actual %d", test.path, test.header, test.value, test.expected, actual)
		}
	}
}
