package monitor_test

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func TestHotKeyIsPrintedAsTextAndStaysOutOfMetricsAndPage(t *testing.T) {
	t.Parallel()
	const key = "private\x1b[2J\t\n\xff<script>"
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	leader, arguments := cluster.WaitForLeader(0), []string{"status", "--hot-keys", "--data-dir", string(cluster.Directory)}
	connection := respconn.Conn{Address: leader.GetClientAddress()}
	defer connection.Close()
	var keys []adminclient.HotKey
	testcluster.WaitUntil(t, func() error {
		for range 1000 {
			if _, err := connection.Execute(testcluster.NewContext(t), "GET", key); err != nil {
				return err
			}
		}
		require.NoError(t, json.Unmarshal([]byte(testcluster.RequireSuccess(t, append(arguments, "--json")...)), &keys))
		return matchPatterns(testcluster.RequireSuccess(t, arguments...), []string{`\n0 +[1-9]\d* +0 +` + regexp.QuoteMeta(strconv.Quote(key)) + `\n$`})
	})
	require.Len(t, keys, 1)
	require.Equal(t, key, string(keys[0].Name))
	for _, path := range []string{"/", "/metrics"} {
		_, body := fetchURL(t, formatURL(cluster, leader.Machine, path))
		require.NotContains(t, body, "private")
	}

	write := strings.Fields("MSET" + strings.Repeat(" account 1", 500))
	testcluster.WaitUntil(t, func() error {
		executeCommand(t, leader, write...)
		return matchPatterns(testcluster.RequireSuccess(t, arguments...), []string{`\n0 +0 +[1-9]\d* +"account"\n`})
	})
}

func TestOnlyAnAdminMayListHotKeys(t *testing.T) {
	t.Parallel()
	monitor := startSecuredMonitor(t)
	request := newRequest(t, http.MethodGet, "https://"+monitor.cluster.WaitForLeader(0).GetAdminAddress()+adminapi.HotKeysPath)
	request.SetBasicAuth("reader", monitor.addReader("reader"))
	testcluster.WaitForValue(t, "Forbidden", func() string {
		statusCode, _ := sendRequest(t, monitor.client, request)
		return http.StatusText(statusCode)
	})
	testcluster.RequireSuccess(t, "status", "--hot-keys", "--data-dir", string(monitor.cluster.Directory))
}
