package clientlease

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const reportFieldCount = 4

// Report is the reply to a Probe. That of a node that does not lead is the zero value.
type Report struct {
	Term uint64
	// NextRound had not been sent when the probe arrived. A majority has acknowledged ConfirmedRound.
	NextRound, ConfirmedRound uint64
	// Duration is the time, on the client's clock, for which the promises of a round are certain to last.
	Duration time.Duration
}

// ListArguments returns the command that sends the probe.
func (p Probe) ListArguments() []string {
	if p.AcceptsLease {
		return []string{"CLIENT", "LEASE", "ON"}
	}
	return []string{"CLIENT", "LEASE", "OFF"}
}

// AppendReport appends an array of the four fields, with Duration in microseconds.
func AppendReport(output []byte, report Report) []byte {
	output = resp.AppendArrayHeader(output, reportFieldCount)
	for _, field := range [reportFieldCount]int64{int64(report.Term), int64(report.NextRound), int64(report.ConfirmedRound), report.Duration.Microseconds()} {
		output = resp.AppendInteger(output, field)
	}
	return output
}

// ParseReport decodes the result of AppendReport.
func ParseReport(reply resp.Reply) (report Report, isValid bool) {
	if reply.Kind != resp.KindArray || reply.Count < reportFieldCount {
		return Report{}, false
	}
	var fields [reportFieldCount]int64
	for index := range fields {
		element := reply.PopElement()
		if element.Kind != resp.KindInteger {
			return Report{}, false
		}
		fields[index] = element.Integer
	}
	return Report{
		Term: uint64(fields[0]), NextRound: uint64(fields[1]), ConfirmedRound: uint64(fields[2]), Duration: time.Duration(fields[3]) * time.Microsecond,
	}, true
}
