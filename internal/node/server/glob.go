package server

// matchGlob matches text against a Redis pattern: *, ?, [a-z], [^a] and backslash escapes, byte by byte.
// (path.Match differs: it decodes UTF-8 and stops at slashes.) Only the latest * is ever retried, so the
// time is at most proportional to len(pattern) * len(text).
func matchGlob(pattern, text []byte) bool {
	isMatch, _ := matchGlobCounting(pattern, text)
	return isMatch
}

// matchGlobCounting also returns the number of times that it has examined a byte of pattern.
func matchGlobCounting(pattern, text []byte) (isMatch bool, stepCount int) {
	var retryPattern, retryText []byte
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			retryPattern, retryText, stepCount = pattern, text, stepCount+1
			continue
		}
		size, isMatch := matchElement(pattern, text[0])
		if stepCount += size; isMatch {
			pattern, text = pattern[size:], text[1:]
		} else if retryText != nil {
			retryText = retryText[1:]
			pattern, text = retryPattern, retryText
		} else {
			return false, stepCount
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0, stepCount
}

// matchElement matches character against the first element of pattern, and returns that element's size.
func matchElement(pattern []byte, character byte) (size int, isMatch bool) {
	switch {
	case len(pattern) == 0:
		return 0, false
	case pattern[0] == '?':
		return 1, true
	case pattern[0] == '[':
		return matchClass(pattern, character)
	case pattern[0] == '\\' && len(pattern) > 1:
		return 2, pattern[1] == character
	}
	return 1, pattern[0] == character
}

// matchClass is matchElement for a class, which the end of pattern also closes.
func matchClass(pattern []byte, character byte) (size int, isMatch bool) {
	index := 1
	isNegated := index < len(pattern) && pattern[index] == '^'
	if isNegated {
		index++
	}
	for ; index < len(pattern) && pattern[index] != ']'; index++ {
		low, high := pattern[index], pattern[index]
		if low == '\\' && index+1 < len(pattern) {
			index++
			low, high = pattern[index], pattern[index]
		} else if index+2 < len(pattern) && pattern[index+1] == '-' {
			index += 2
			low, high = min(low, pattern[index]), max(low, pattern[index])
		}
		isMatch = isMatch || low <= character && character <= high
	}
	return min(index+1, len(pattern)), isMatch != isNegated
}
