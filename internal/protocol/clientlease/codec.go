package clientlease

import (
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// A report has the last field only if it is not 0.
const minReportFieldCount, maxReportFieldCount = 4, 5

// Report is the reply to a Probe. That of a node that does not lead is the zero value.
type Report struct {
	Term uint64
	// NextRound had not been sent when the probe arrived. A majority has acknowledged ConfirmedRound.
	NextRound, ConfirmedRound uint64
	// Duration is the time, on the client's clock, for which the promises of a round are certain to last.
	Duration time.Duration
	// MinWindow, unless 0, says that Duration can shrink to this value at any time. The client must then state the
	// window that it relies on, and gets quorum reads while the promises are shorter.
	MinWindow time.Duration
}

// ListArguments returns the command that sends the probe.
func (p Probe) ListArguments() []string {
	if p.Window != 0 {
		return []string{"CLIENT", "LEASE", "ON", strconv.FormatInt(p.Window.Microseconds(), 10)}
	}
	if p.AcceptsLease {
		return []string{"CLIENT", "LEASE", "ON"}
	}
	return []string{"CLIENT", "LEASE", "OFF"}
}

// AppendReport appends an array of the fields, with durations in microseconds.
func AppendReport(output []byte, report Report) []byte {
	fields := []int64{int64(report.Term), int64(report.NextRound), int64(report.ConfirmedRound), report.Duration.Microseconds(), report.MinWindow.Microseconds()}
	if report.MinWindow == 0 {
		fields = fields[:minReportFieldCount]
	}
	output = resp.AppendArrayHeader(output, len(fields))
	for _, field := range fields {
		output = resp.AppendInteger(output, field)
	}
	return output
}

// ParseReport decodes the result of AppendReport.
func ParseReport(reply resp.Reply) (report Report, isValid bool) {
	if reply.Kind != resp.KindArray || reply.Count < minReportFieldCount {
		return Report{}, false
	}
	var fields [maxReportFieldCount]int64
	for index := range min(reply.Count, len(fields)) {
		element := reply.PopElement()
		if element.Kind != resp.KindInteger {
			return Report{}, false
		}
		fields[index] = element.Integer
	}
	return Report{
		Term: uint64(fields[0]), NextRound: uint64(fields[1]), ConfirmedRound: uint64(fields[2]), Duration: time.Duration(fields[3]) * time.Microsecond,
		MinWindow: time.Duration(fields[4]) * time.Microsecond,
	}, true
}
