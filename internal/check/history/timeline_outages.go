package history

import (
	"slices"
	"time"
)

// minWriteOutage hides the delays that a busy disk or a handover causes.
const minWriteOutage = 250 * time.Millisecond

// findWriteOutages returns the spans up to endTime in which no write was answered, although one failed or
// waited for minWriteOutage. A span in which the clients only read is no outage.
func findWriteOutages(operations []Operation, endTime time.Duration) (outages []Span) {
	bounds := []time.Duration{0, endTime}
	var delayed []Span
	for _, operation := range operations {
		if operation.Command == Get {
			continue
		}
		if operation.Outcome == Answered && operation.End < endTime {
			bounds = append(bounds, operation.End)
		}
		if operation.Outcome != Answered || operation.GetDuration() >= minWriteOutage {
			delayed = append(delayed, operation.Span)
		}
	}
	slices.Sort(bounds)
	for index, end := range bounds[1:] {
		gap := Span{bounds[index], end}
		if gap.GetDuration() >= minWriteOutage && slices.ContainsFunc(delayed, func(write Span) bool { return write.Start < gap.End && write.End > gap.Start }) {
			outages = append(outages, gap)
		}
	}
	return outages
}
