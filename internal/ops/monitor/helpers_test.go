package monitor_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func formatURL(cluster *testcluster.Cluster, machineName, path string) string {
	port, _ := cluster.Topology.FindMonitorPort(machineName)
	return fmt.Sprintf("http://127.0.0.1:%d%s", port, path)
}

func newRequest(t *testing.T, method, url string) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), method, url, nil)
	require.NoError(t, err)
	return request
}

func sendRequest(t *testing.T, client *http.Client, request *http.Request) (statusCode int, body string) {
	t.Helper()
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

func fetchURL(t *testing.T, url string) (statusCode int, body string) {
	t.Helper()
	return sendRequest(t, http.DefaultClient, newRequest(t, http.MethodGet, url))
}

func waitForResponse(t *testing.T, url string, expectedCode int, expectedText string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if code, body := fetchURL(t, url); code != expectedCode || !strings.Contains(body, expectedText) {
			return fmt.Errorf("%s: expected %d with %q, actual %d with %q", url, expectedCode, expectedText, code, body)
		}
		return nil
	})
}

// scrapeCluster returns the samples of every machine, with the labels that Prometheus adds.
func scrapeCluster(t *testing.T, cluster *testcluster.Cluster) (all model.Vector) {
	t.Helper()
	for _, machineName := range cluster.Topology.GetMachineNames() {
		_, body := fetchURL(t, formatURL(cluster, machineName, "/metrics"))
		parser := expfmt.NewTextParser(model.LegacyValidation)
		families, err := parser.TextToMetricFamilies(strings.NewReader(body))
		require.NoError(t, err)
		for _, family := range families {
			samples, err := expfmt.ExtractSamples(&expfmt.DecodeOptions{}, family)
			require.NoError(t, err)
			for _, sample := range samples {
				sample.Metric[model.JobLabel], sample.Metric[model.InstanceLabel] = "leasekv", model.LabelValue(machineName)
			}
			all = append(all, samples...)
		}
	}
	return all
}

// sumSeries adds the series of a metric that have all labels, such as cause="transfer".
func sumSeries(t *testing.T, cluster *testcluster.Cluster, name string, labels ...string) float64 {
	t.Helper()
	return sumSamples(scrapeCluster(t, cluster), name, labels...)
}

func sumSamples(samples model.Vector, name string, labels ...string) (sum float64) {
	for _, sample := range samples {
		isMissing := func(label string) bool { return !strings.Contains(sample.Metric.String(), label) }
		if string(sample.Metric[model.MetricNameLabel]) == "leasekv_"+name && !slices.ContainsFunc(labels, isMissing) {
			sum += float64(sample.Value)
		}
	}
	return sum
}

// waitForSum waits until sumSeries is between minimum and maximum, inclusive.
func waitForSum(t *testing.T, cluster *testcluster.Cluster, minimum, maximum float64, name string, labels ...string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if actual := sumSeries(t, cluster, name, labels...); actual < minimum || actual > maximum {
			return fmt.Errorf("%s%q: expected %v to %v, actual %v", name, labels, minimum, maximum, actual)
		}
		return nil
	})
}
