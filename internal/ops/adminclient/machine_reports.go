package adminclient

import (
	"context"
	"encoding/json"
	"net/url"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// SendMachineReport passes report to a node of the configuration group. It is a query, so that it keeps its connection.
func (c *Client) SendMachineReport(ctx context.Context, node topology.Node, report adminapi.MachineReport) error {
	encoded, _ := json.Marshal(report) // Its fields are plain.
	return c.sendQuery(ctx, node, adminapi.ConfigurationPath+"?report="+url.QueryEscape(string(encoded)), &adminapi.EmptyBody{})
}

// CollectMachineReports returns, by machine, the newest report that the responding nodes of the configuration group hold.
func (c *Client) CollectMachineReports(ctx context.Context) map[string]adminapi.MachineReport {
	group := c.GetGroupClient()
	responses, _ := group.CollectDetails(ctx, group.cluster.Nodes) // Each supervisor reports to all of them in turn.
	reports := map[string]adminapi.MachineReport{}
	for _, node := range group.cluster.Nodes {
		for _, report := range responses[node].MachineReports {
			if known, found := reports[report.Machine]; !found || report.Age < known.Age {
				reports[report.Machine] = report
			}
		}
	}
	return reports
}

// FindReportingMachines returns those of the named machines whose supervisors report during the call.
func (c *Client) FindReportingMachines(ctx context.Context, names []string) (found []string) {
	const pollInterval, timeout = 200 * time.Millisecond, 3 * adminapi.MachineReportInterval
	for startTime := time.Now(); len(found) < len(names) && time.Since(startTime) < timeout && clock.SleepUntilDone(ctx, pollInterval); {
		maxAge := time.Since(startTime)
		reports := c.CollectMachineReports(ctx)
		found = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			report, hasReported := reports[name]
			return !hasReported || report.Age > maxAge
		})
	}
	return found
}
