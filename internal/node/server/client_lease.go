package server

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
)

// answerClientLease handles the probe of a client-timed lease.
func answerClientLease(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	acceptsLease := isKeyword(arguments[2], "on")
	if !acceptsLease && !isKeyword(arguments[2], "off") {
		return nil, fmt.Errorf("mode %s of CLIENT LEASE must be ON or OFF", quoteArgument(arguments[2]))
	}
	c.session.SetLeaseReads(acceptsLease)
	return clientlease.AppendReport(output, c.server.replica.ReportClientLease()), nil
}
