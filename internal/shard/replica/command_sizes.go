package replica

import (
	"math/bits"
	"slices"
)

// commandSizes bounds the size of the most recent commands, in constant space. The zero value is empty.
type commandSizes struct {
	commandCount int
	// lastNumbers holds, for each bit length of a size, the value of commandCount after the last such command.
	lastNumbers [33]int
}

func (s *commandSizes) addCommand(size int) {
	s.commandCount++
	s.lastNumbers[bits.Len32(uint32(size))] = s.commandCount
}

// getUpperBound returns the lowest power of 2 above the sizes of the last count commands, or 0 if count is 0.
func (s *commandSizes) getUpperBound(count int) int {
	for bitLength, number := range slices.Backward(s.lastNumbers[:]) {
		if number > s.commandCount-count {
			return 1 << bitLength
		}
	}
	return 0
}
