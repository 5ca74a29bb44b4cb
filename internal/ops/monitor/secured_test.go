package monitor_test

import (
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// securedMonitor is the monitor port of the leader's machine in a cluster with TLS.
type securedMonitor struct {
	t           *testing.T
	cluster     *testcluster.Cluster
	client      *http.Client
	machineName string
}

func startSecuredMonitor(t *testing.T) securedMonitor {
	cluster := testcluster.Start(t, testcluster.Options{UsesTLS: true, Arguments: []string{"--zones=3"}, Profile: "default"})
	operator, err := adminclient.GetCredentialSource(cluster.Topology)()
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: operator.TLS.RootCAs}, DisableKeepAlives: true}
	return securedMonitor{t, cluster, &http.Client{Transport: transport}, cluster.WaitForLeader(0).Machine}
}

func (m securedMonitor) fetchPath(path, user, secret string) (statusCode int, body string) {
	request := newRequest(m.t, http.MethodGet, formatURL(m.cluster, m.machineName, path))
	request.URL.Scheme = "https"
	if user != "" {
		request.SetBasicAuth(user, secret)
	}
	return sendRequest(m.t, m.client, request)
}

// addReader creates a read-only user, and returns its secret once the monitor accepts it.
func (m securedMonitor) addReader(user string) string {
	directory := adminapi.GetSecurityDirectory(m.cluster.Topology)
	testcluster.RequireSuccess(m.t, "user", "add", user, "read-only", "--data-dir", string(m.cluster.Directory))
	data, err := os.ReadFile(directory.GetSecretFile(user))
	require.NoError(m.t, err)
	secret := strings.TrimSpace(string(data))
	testcluster.WaitUntil(m.t, func() error {
		if code, body := m.fetchPath("/metrics", user, secret); code != http.StatusOK {
			return errors.New(body)
		}
		return nil
	})
	return secret
}

func TestSecuredMonitorNeedsLoginExceptForHealthChecks(t *testing.T) {
	t.Parallel()
	monitor := startSecuredMonitor(t)
	secret := monitor.addReader("reader")
	for _, testCase := range []struct {
		path, user, secret string
		expected           int
	}{
		{"/metrics", "", "", http.StatusUnauthorized},
		{adminapi.MachinePath, "", "", http.StatusUnauthorized},
		{"/", "", "", http.StatusUnauthorized},
		{"/metrics", "reader", "wrong", http.StatusUnauthorized},
		{"/metrics", "reader", secret, http.StatusOK},
		{"/", "reader", secret, http.StatusOK},
		{"/livez", "", "", http.StatusOK},
		{"/readyz", "", "", http.StatusOK},
	} {
		actual, body := monitor.fetchPath(testCase.path, testCase.user, testCase.secret)
		if actual != testCase.expected || strings.Contains(body, secret) {
			t.Errorf("%s as %q: expected status %d and no secret, actual %d: %s", testCase.path, testCase.user, testCase.expected, actual, body)
		}
	}
}

// A secured cluster with a dead node exports every metric.
func TestRulesAndManualNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	monitor := startSecuredMonitor(t)
	secret, metrics := monitor.addReader("reader"), ""
	killNodes(t, monitor.cluster, []topology.Node{findFollower(monitor.cluster)})
	testcluster.WaitUntil(t, func() error {
		_, metrics = monitor.fetchPath("/metrics", "reader", secret)
		return matchPatterns(metrics, []string{"leasekv_problem"})
	})
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("expected no lint problems, actual %v, %v", problems, err)
	}
	for _, path := range []string{"../../../packaging/prometheus/alerts.yml", "../../../docs/monitoring.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		// test/archive checks the one metric that leasekv archive serves.
		testcluster.RequireSubstrings(t, metrics+"leasekv_archive_lag_seconds", regexp.MustCompile(`leasekv_\w+`).FindAllString(string(text), -1)...)
	}
}
