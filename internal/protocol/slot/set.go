package slot

import (
	"fmt"
	"strings"
)

// Set is a set of slots, as ascending ranges that neither overlap nor adjoin.
type Set []Range

// NewFullSet returns the set of all slots.
func NewFullSet() Set { return Set{{Last: Count - 1}} }

// findRange returns the index of the first range that ends at or after slot, or len(s). It is on the path
// of every GET, and unlike slices.BinarySearchFunc it is inlined.
func (s Set) findRange(slot int) int {
	low, high := 0, len(s)
	for low < high {
		if middle := (low + high) >> 1; s[middle].Last < slot {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// Contains reports whether slot is in the set.
func (s Set) Contains(slot int) bool {
	index := s.findRange(slot)
	return index < len(s) && s[index].First <= slot
}

// ContainsAll reports whether every slot of other is in the set.
func (s Set) ContainsAll(other Set) bool {
	for _, slots := range other {
		if index := s.findRange(slots.Last); index == len(s) || s[index].First > slots.First {
			return false
		}
	}
	return true
}

// Intersects reports whether both sets have a slot in common.
func (s Set) Intersects(other Set) bool {
	for _, slots := range other {
		if index := s.findRange(slots.First); index < len(s) && s[index].First <= slots.Last {
			return true
		}
	}
	return false
}

// AppendRange adds slots, which must follow those of the set. Like append, it may modify s.
func (s Set) AppendRange(slots Range) Set {
	if last := len(s) - 1; last >= 0 && s[last].Last+1 == slots.First {
		s[last].Last = slots.Last
		return s
	}
	return append(s, slots)
}

// ComputeIntersection returns the slots that are in both sets.
func (s Set) ComputeIntersection(other Set) (common Set) {
	for _, slots := range other {
		for index := s.findRange(slots.First); index < len(s) && s[index].First <= slots.Last; index++ {
			common = append(common, Range{max(s[index].First, slots.First), min(s[index].Last, slots.Last)})
		}
	}
	return common
}

// ComputeDifference returns the slots of s that are not in other.
func (s Set) ComputeDifference(other Set) Set {
	var complement Set
	first := 0
	for _, slots := range append(other[:len(other):len(other)], Range{Count, Count}) {
		if first < slots.First {
			complement = append(complement, Range{first, slots.First - 1})
		}
		first = slots.Last + 1
	}
	return s.ComputeIntersection(complement)
}

// ComputeUnion returns the slots that are in s or in other.
func (s Set) ComputeUnion(other Set) Set {
	return NewFullSet().ComputeDifference(NewFullSet().ComputeDifference(s).ComputeDifference(other))
}

// CountSlots returns the size of the set.
func (s Set) CountSlots() (slotCount int) {
	for _, slots := range s {
		slotCount += slots.Last - slots.First + 1
	}
	return slotCount
}

// String returns the ranges as CLUSTER NODES lists them, for example "0-99 200-299".
func (s Set) String() string {
	texts := make([]string, len(s))
	for index, slots := range s {
		texts[index] = fmt.Sprintf("%d-%d", slots.First, slots.Last)
	}
	return strings.Join(texts, " ")
}
