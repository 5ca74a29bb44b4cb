package maintenance

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func TestMachinesWithoutNodesAnswerTheHealthChecks(t *testing.T) {
	t.Parallel()
	for scheme, usesTLS := range map[string]bool{"http": false, "https": true} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			clusterFile, machines := startMachines(t, 1, usesTLS)
			cluster, transport := loadCluster(t, clusterFile), &http.Transport{DisableKeepAlives: true}
			if usesTLS {
				testcluster.RequireSuccess(t, "certs", "--config", clusterFile, "m4=127.0.0.1", "m5=127.0.0.1")
				authorities, err := credentials.ReadAuthorities(adminapi.GetSecurityDirectory(cluster).GetAuthorityFile())
				require.NoError(t, err)
				transport.TLSClientConfig = credentials.NewTLSConfig(authorities)
			}
			fetchResponse := func(portOffset int, path string) string {
				client := http.Client{Transport: transport, Timeout: 5 * time.Second}
				response, err := client.Get(fmt.Sprintf("%s://127.0.0.1:%d%s", scheme, cluster.MonitorPort+portOffset, path))
				if err != nil {
					return ""
				}
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				return fmt.Sprintf("%d %s", response.StatusCode, bytes.TrimSpace(body))
			}
			waitForResponse := func(portOffset int, path, expected string) {
				t.Helper()
				testcluster.WaitForValue(t, expected, func() string { return fetchResponse(portOffset, path) })
			}
			for index, name := range []string{"m4", "m5"} {
				startMachine(t, clusterFile, name, "--join")
				waitForResponse(3+index, "/livez", "200 live")
				waitForResponse(3+index, "/metrics", "200 ")
				waitForResponse(3+index, adminapi.MachinePath, "404 404 page not found")
			}

			// m5 becomes the fourth machine, so m4 must release that port.
			testcluster.RequireSuccess(t, "member", "move", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--from=m2", "m5=127.0.0.1")
			waitForResponse(3, "/readyz", "200 ready: 1 nodes")
			// m5 may still have held the fifth port when m4 moved.
			testcluster.WaitForValue(t, "200 ready: 0 nodes", func() string { return fetchResponse(4, "/readyz") + fetchResponse(5, "/readyz") })

			testcluster.WaitForOutput(t, machines["m2"], "stopping a removed node")
			require.NoError(t, machines["m2"].Stop())
			startMachine(t, clusterFile, "m2")
			waitForResponse(1, "/readyz", "200 ready: 0 nodes")
		})
	}
}
