package slot

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// AppendSet appends the binary encoding of slots.
func AppendSet(buffer []byte, slots Set) []byte {
	buffer = wire.AppendUint(buffer, len(slots))
	for _, current := range slots {
		buffer = wire.AppendUint(wire.AppendUint(buffer, current.First), current.Last)
	}
	return buffer
}

// ReadSet is the inverse of AppendSet, and validates the result.
func ReadSet(reader *wire.Reader) (slots Set) {
	for index := range reader.ReadCount(2) {
		current := Range{First: int(reader.ReadBounded(Count - 1)), Last: int(reader.ReadBounded(Count - 1))}
		if current.First > current.Last || index > 0 && current.First <= slots[index-1].Last+1 {
			reader.Fail("slot range %d-%d is empty, or does not follow the previous one with a gap", current.First, current.Last)
		}
		slots = append(slots, current)
	}
	return slots
}

// ParseSet takes slots and ranges in any order, separated by commas or spaces, for example "7,100-199".
func ParseSet(text string) (slots Set, err error) {
	var isListed [Count]bool
	for field := range strings.FieldsSeq(strings.ReplaceAll(text, ",", " ")) {
		firstText, lastText, isRange := strings.Cut(field, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 16)
		last, lastErr := strconv.ParseUint(lastText, 10, 16)
		if firstErr != nil || lastErr != nil || first > last || last >= Count {
			return nil, fmt.Errorf("%q must be a slot between 0 and %d, or an ascending range such as 100-199", field, Count-1)
		}
		for slot := first; slot <= last; slot++ {
			isListed[slot] = true
		}
	}
	for slot := range Count {
		if isListed[slot] {
			slots = slots.AppendRange(Range{First: slot, Last: slot})
		}
	}
	return slots, nil
}
