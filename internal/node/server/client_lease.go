package server

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
)

// answerClientLease handles the probe of a client-timed lease.
func answerClientLease(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	acceptsLease, err := parseSwitch("CLIENT LEASE", arguments[2])
	if err != nil {
		return nil, err
	}
	if c.proxy != nil {
		return c.answerEndpointLease(output, acceptsLease, arguments[3:])
	}
	if len(arguments) > 3 {
		return nil, newArityError("client|lease")
	}
	c.session.SetLeaseReads(acceptsLease)
	return clientlease.AppendReport(output, c.server.replica.ReportClientLease()), nil
}
