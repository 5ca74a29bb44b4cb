package resp

import "math"

// ParseInteger parses a canonical decimal int64: no plus sign, spaces, leading zeros or "-0".
func ParseInteger(text []byte) (value int64, isValid bool) {
	isNegative := len(text) > 0 && text[0] == '-'
	if isNegative {
		text = text[1:]
	}
	const maxDigitCount = 19
	if len(text) == 0 || len(text) > maxDigitCount || text[0] == '0' && (isNegative || len(text) > 1) {
		return 0, false
	}
	var magnitude uint64
	for _, character := range text {
		if character-'0' > 9 {
			return 0, false
		}
		magnitude = magnitude*10 + uint64(character-'0')
	}
	if isNegative {
		return -int64(magnitude), magnitude <= -math.MinInt64
	}
	return int64(magnitude), magnitude <= math.MaxInt64
}
