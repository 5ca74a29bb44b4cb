package kv

import "math"

// ParseInteger parses the canonical decimal form of an int64, as Valkey does: it refuses a plus
// sign, leading zeros, "-0" and white space.
func ParseInteger(text []byte) (value int64, isValid bool) {
	const maxDigitCount = 19
	digits, limit := text, uint64(math.MaxInt64)
	isNegative := len(text) > 0 && text[0] == '-'
	if isNegative {
		digits, limit = text[1:], limit+1
	}
	if len(digits) == 0 || len(digits) > maxDigitCount || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var magnitude uint64
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		magnitude = magnitude*10 + uint64(digit-'0')
	}
	if magnitude > limit {
		return 0, false
	}
	if isNegative {
		magnitude = -magnitude
	}
	return int64(magnitude), true
}

// addIntegers returns left+right, and whether the sum fits an int64.
func addIntegers(left, right int64) (sum int64, isValid bool) {
	sum = left + right
	return sum, sum > left == (right > 0)
}
