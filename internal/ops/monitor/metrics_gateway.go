package monitor

import "github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"

var (
	gatewayUp       = newGauge("gateway_up", "1 if the gateway's event loops responded within 1 s.")
	gatewayRequests = newCounter("gateway_requests_total", "Requests that the gateway has forwarded, by outcome.", "outcome")

	// gatewayCounterMetrics maps the names in adminapi.GatewayReport.Counters to metrics.
	gatewayCounterMetrics = []counterMetric{
		{"answered_reads", gatewayRequests, []string{"read"}},
		{"answered_writes", gatewayRequests, []string{"write"}},
		{"refused_requests", gatewayRequests, []string{"refused"}},
		{"uncertain_writes", gatewayRequests, []string{"uncertain"}},
		{"retries", newCounter("gateway_retries_total", "Further attempts and hedges of the gateway."), nil},
		{"connected_clients", newGauge("gateway_connections", "Open client connections of the gateway."), nil},
		{"refused_connections", newCounter("gateway_refused_connections_total", "Connections beyond the gateway's limit."), nil},
		{"service_nodes", newGauge("service_nodes", "Nodes that are connected to the machine service."), nil},
		{"service_open_grants", newGauge("service_open_grants", "Nodes for which the machine service stores entries now."), nil},
		{"service_grants", newCounter("service_grants_total", "Grants that nodes have opened."), nil},
		{"service_records", newCounter("service_records_total", "Records of entries in the shared log."), nil},
		{"service_syncs", newCounter("service_syncs_total", "Syncs of the shared log."), nil},
		{"service_log_failures", newCounter("service_log_failures_total", "Errors after which the nodes used their own logs."), nil},
		{"service_links", newGauge("service_links", "Other machines that share a shard with this one."), nil},
		{"service_connected_links", newGauge("service_connected_links", "Those of them whose service is connected."), nil},
	}
)

func (w metricWriter) writeGateway(status *adminapi.GatewayStatus) {
	if status == nil {
		return
	}
	if w.writeFlag(gatewayUp, status.Report != nil); status.Report != nil {
		w.writeCounters(gatewayCounterMetrics, status.Report.Counters)
	}
}
