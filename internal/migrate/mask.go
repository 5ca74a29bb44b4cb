package migrate

// MaskDigits returns text for a message. If it has enough digits to be a card or account number, only the last four remain.
func MaskDigits(text string) string {
	const minMaskedCount, visibleCount = 8, 4
	masked, digitCount := []byte(text), 0
	for index := len(masked) - 1; index >= 0; index-- {
		if '0' <= masked[index] && masked[index] <= '9' {
			if digitCount++; digitCount > visibleCount {
				masked[index] = '*'
			}
		}
	}
	if digitCount < minMaskedCount {
		return text
	}
	return string(masked)
}
