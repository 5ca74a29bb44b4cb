package server

import (
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
)

// answerClientLease handles the probe of a client-timed lease.
func answerClientLease(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	acceptsLease := isKeyword(arguments[2], "on")
	if !acceptsLease && !isKeyword(arguments[2], "off") {
		return nil, fmt.Errorf("mode %s of CLIENT LEASE must be ON or OFF", quoteArgument(arguments[2]))
	}
	window, err := parseLeaseWindow(arguments[3:], acceptsLease)
	if err != nil {
		return nil, err
	}
	c.refusesLease = !acceptsLease
	c.session.SetLeaseReads(acceptsLease)
	if c.node == nil { // A gateway has no lease that its client could time.
		return clientlease.AppendReport(output, clientlease.Report{}), nil
	}
	c.node.SetLeaseWindow(window)
	c.node.MarkReadsIndependent() // The Go client sends its writes on another connection.
	return clientlease.AppendReport(output, c.node.server.replica.ReportClientLease()), nil
}

// parseLeaseWindow parses the arguments after the mode, and returns 0 if there are none.
func parseLeaseWindow(arguments [][]byte, acceptsLease bool) (time.Duration, error) {
	if len(arguments) == 0 {
		return 0, nil
	}
	if !acceptsLease || len(arguments) > 1 {
		return 0, fmt.Errorf("unexpected argument %s: the syntax is CLIENT LEASE OFF or CLIENT LEASE ON [window]", quoteArgument(arguments[len(arguments)-1]))
	}
	microseconds, err := strconv.ParseUint(string(arguments[0]), 10, 32)
	if err != nil || microseconds == 0 {
		return 0, fmt.Errorf("window %s of CLIENT LEASE must be between 1 and 4294967295 microseconds", quoteArgument(arguments[0]))
	}
	return time.Duration(microseconds) * time.Microsecond, nil
}

// refreshClientLease lets the report that was just queued include the rounds that the reads before it wait for.
// Otherwise a client would need one more quorum read to acquire its lease.
func refreshClientLease(c *connection) {
	report := c.node.server.replica.ReportClientLease()
	c.node.RefreshLastReply(func(output []byte) []byte {
		if current := c.node.server.replica.ReportClientLease(); current.Term == report.Term {
			report.ConfirmedRound = current.ConfirmedRound
		} else if report.Term == 0 {
			report = current
		}
		return clientlease.AppendReport(output, report)
	})
}
