package monitor_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/monitor"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// dumpDocument returns the DOM of url in headless Chromium, after 5 s of the page's timers.
func dumpDocument(t *testing.T, url string) string {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	// A helper process of Chromium can outlive it briefly, so the removal may fail, unlike t.TempDir's.
	profileDirectory, err := os.MkdirTemp("", "leasekv-chromium-")
	require.NoError(t, err)
	defer os.RemoveAll(profileDirectory)
	command := exec.CommandContext(testcluster.NewContext(t), path, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+profileDirectory,
		"--virtual-time-budget=5000", "--dump-dom", url)
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	output, err := command.Output()
	require.NoError(t, err)
	return string(output)
}

func TestBrowserShowsClusterWithDeadNode(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault})
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), []topology.Node{findFollower(cluster)}))
	url := formatURL(cluster, "m1", "/")
	waitForResponse(t, url, http.StatusOK, `<b>5 of 6</b> nodes ready`)
	document := dumpDocument(t, url)
	testcluster.RequireSubstrings(t, document, "<b>2 of 2</b> shards", `class="node failed"><span>down`, `<details id="problem-down-m`, `role="alert" hidden`)
	for class, expected := range map[string]int{"node leader": 2, "node follower": 3, "node failed": 1} {
		if actual := strings.Count(document, `class="`+class+`"`); actual != expected {
			t.Errorf("cells of class %q: expected %d, actual %d", class, expected, actual)
		}
	}
}

// servePages returns the URL of a status page that shows the results of getStatus, or fails if that is nil.
func servePages(t *testing.T, getStatus func(requestNumber int) *adminclient.ClusterStatus) string {
	cluster, err := topology.GenerateCluster(topology.Plan{})
	require.NoError(t, err)
	routes := http.NewServeMux()
	// The real handler serves only the script and the style sheet here, so it contacts no node.
	assets := monitor.NewHandler(monitor.Options{GetClient: func() *adminclient.Client { return adminclient.NewClient(cluster) }, Logger: slog.Default()})
	routes.Handle("/page.js", assets)
	routes.Handle("/page.css", assets)
	routes.Handle("/phone.html", http.FileServer(http.Dir("testdata")))
	var requestCount atomic.Int32
	routes.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		status := getStatus(int(requestCount.Add(1)))
		if status == nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		if err := monitor.RenderPage(writer, monitor.NewOverview(monitor.Sample{}, monitor.Sample{Time: time.Now(), Status: *status})); err != nil {
			t.Error(err)
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}

func TestBrowserRefreshesEscapesTextAndReportsOutage(t *testing.T) {
	const markup = `"><img src=x><script>document.title=1</script>`
	member := adminclient.MemberStatus{ID: 1, Machine: markup, Address: markup, Error: markup}
	statuses := map[int]*adminclient.ClusterStatus{
		1: {ClusterID: "first"},
		2: {ClusterID: markup, Shards: []adminclient.ShardStatus{{Members: []adminclient.MemberStatus{member}}}},
	}
	document := dumpDocument(t, servePages(t, func(requestNumber int) *adminclient.ClusterStatus { return statuses[requestNumber] }))
	testcluster.RequireSubstrings(t, document, `cluster "&gt;&lt;img src=x&gt;&lt;script&gt;`, `at &quot;`, `role="alert">This page is out of date: Error: HTTP status 502`)
	if strings.Contains(document, `<img src="x">`) {
		t.Errorf("expected no element from the text, actual:\n%s", document)
	}
}

func TestBrowserKeepsUserStateOnAPhoneWhileProblemsChange(t *testing.T) {
	url := servePages(t, func(requestNumber int) *adminclient.ClusterStatus {
		status := &adminclient.ClusterStatus{ClusterID: strings.Repeat("c", 64)}
		for index := range 64 {
			shard := adminclient.ShardStatus{Shard: index}
			for machine := 1; machine <= 5; machine++ {
				member := adminclient.MemberStatus{ID: raft.NodeID(5*index + machine), Machine: fmt.Sprint("m", machine), Error: fmt.Sprint("error ", requestNumber)}
				if requestNumber == 1 && machine < 5 {
					member.Status = &adminapi.NodeStatus{}
				}
				shard.Members = append(shard.Members, member)
			}
			status.Shards = append(status.Shards, shard)
		}
		return status
	})
	require.Contains(t, dumpDocument(t, url+"/phone.html"), "<output>groups=5,focus=problem-down-m5,open=true,selection=node 5,scroll=200,fits=true<")
}
