package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxCaptureCount = 32
	maxPatternDepth = 200
	// workPerStep bytes of a subject or a pattern count as one step of the budget.
	workPerStep = 64
	noMatch     = -1
	// These are values of capture.end.
	openCapture, positionCapture = -1, -2
)

type capture struct{ start, end int }

// matcher matches the patterns of Lua 5.1 by backtracking. That can take exponential time, so it charges the budget.
type matcher struct {
	engine           *Engine
	state            *lua.LState
	subject, pattern string
	captures         []capture
	// start and end delimit the last match.
	start, end int
	work       int
}

func (m *matcher) addWork(size int) {
	for m.work += size; m.work >= workPerStep; m.work -= workPerStep {
		m.engine.chargeMemory(m.state, 0)
	}
}

// findMatch searches from offset, or only there if isAnchored.
func (m *matcher) findMatch(offset int, isAnchored bool) bool {
	for m.start = offset; m.start <= len(m.subject); m.start++ {
		m.captures = m.captures[:0]
		if m.end = m.matchRest(m.start, m.pattern, 0); m.end != noMatch || isAnchored {
			return m.end != noMatch
		}
	}
	return false
}

// matchRest returns the end of a match of pattern at offset, or noMatch.
func (m *matcher) matchRest(offset int, pattern string, depth int) int {
	if depth > maxPatternDepth {
		m.state.RaiseError("pattern too complex")
	}
	for pattern != "" && offset != noMatch {
		switch m.addWork(1); {
		case pattern[0] == '(':
			return m.beginCapture(offset, pattern[1:], depth+1)
		case pattern[0] == ')':
			return m.endCapture(offset, pattern[1:], depth+1)
		case pattern == "$" && offset == len(m.subject):
			return offset
		case pattern == "$":
			return noMatch
		case strings.HasPrefix(pattern, "%b"):
			offset, pattern = m.matchBalanced(offset, pattern[2:])
		case strings.HasPrefix(pattern, "%f"):
			offset, pattern = m.matchFrontier(offset, pattern[2:])
		case len(pattern) > 1 && pattern[0] == '%' && matchesClass(pattern[1], 'd'):
			offset, pattern = m.matchBackReference(offset, int(pattern[1])-'1'), pattern[2:]
		default:
			item, rest := m.cutItem(pattern)
			if rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
				return m.matchRepetition(offset, item, rest, depth+1)
			}
			if !m.matchesAt(offset, item) {
				return noMatch
			}
			offset, pattern = offset+1, rest
		}
	}
	return offset
}

// matchRepetition takes a pattern that begins with the quantifier of item.
func (m *matcher) matchRepetition(offset int, item, pattern string, depth int) int {
	quantifier, last := pattern[0], offset
	for ; quantifier == '-'; offset++ {
		if end := m.matchRest(offset, pattern[1:], depth); end != noMatch || !m.matchesAt(offset, item) {
			return end
		}
	}
	for (quantifier != '?' || last == offset) && m.matchesAt(last, item) {
		last++
	}
	if quantifier == '+' {
		offset++
	}
	for ; last >= offset; last-- {
		if end := m.matchRest(last, pattern[1:], depth); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) beginCapture(offset int, pattern string, depth int) int {
	added, count := capture{offset, openCapture}, len(m.captures)
	if count == maxCaptureCount {
		m.state.RaiseError("too many captures")
	}
	if strings.HasPrefix(pattern, ")") {
		added.end, pattern = positionCapture, pattern[1:]
	}
	m.captures = append(m.captures, added)
	end := m.matchRest(offset, pattern, depth)
	if end == noMatch {
		m.captures = m.captures[:count]
	}
	return end
}

func (m *matcher) endCapture(offset int, pattern string, depth int) int {
	index := len(m.captures) - 1
	for index >= 0 && m.captures[index].end != openCapture {
		index--
	}
	if index < 0 {
		m.state.RaiseError("invalid pattern capture")
	}
	m.captures[index].end = offset
	end := m.matchRest(offset, pattern, depth)
	if end == noMatch {
		m.captures[index].end = openCapture
	}
	return end
}

func (m *matcher) matchBalanced(offset int, pattern string) (end int, rest string) {
	if len(pattern) < 2 {
		m.state.RaiseError("unbalanced pattern")
	}
	if !strings.HasPrefix(m.subject[offset:], pattern[:1]) {
		return noMatch, ""
	}
	for index, level := offset+1, 1; index < len(m.subject); index++ {
		switch m.addWork(1); m.subject[index] {
		case pattern[1]:
			if level--; level == 0 {
				return index + 1, pattern[2:]
			}
		case pattern[0]:
			level++
		}
	}
	return noMatch, ""
}

func (m *matcher) matchFrontier(offset int, pattern string) (end int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		m.state.RaiseError("missing '[' after '%s' in pattern", "%f")
	}
	var previous, current byte
	if offset > 0 {
		previous = m.subject[offset-1]
	}
	if offset < len(m.subject) {
		current = m.subject[offset]
	}
	if set, rest := m.cutItem(pattern); !matchesSet(previous, set) && matchesSet(current, set) {
		return offset, rest
	}
	return noMatch, ""
}

func (m *matcher) matchBackReference(offset, index int) int {
	if index < 0 || index >= len(m.captures) || m.captures[index].end == openCapture {
		m.state.RaiseError("invalid capture index")
	}
	if m.captures[index].end == positionCapture {
		return noMatch
	}
	captured := m.subject[m.captures[index].start:m.captures[index].end]
	if m.addWork(len(captured) / 8); strings.HasPrefix(m.subject[offset:], captured) {
		return offset + len(captured)
	}
	return noMatch
}

// cutItem splits pattern behind its first character, class or set.
func (m *matcher) cutItem(pattern string) (item, rest string) {
	size := 1
	switch pattern[0] {
	case '%':
		size = 2
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			size++
		}
		for first := size; size < len(pattern) && (size == first || pattern[size] != ']'); size++ {
			if pattern[size] == '%' {
				size++
			}
		}
		size++
	}
	if m.addWork(size); size > len(pattern) {
		m.state.RaiseError("malformed pattern (ends within '%c')", pattern[0])
	}
	return pattern[:size], pattern[size:]
}

func (m *matcher) matchesAt(offset int, item string) bool {
	switch m.addWork(len(item)); {
	case offset >= len(m.subject):
		return false
	case item[0] == '%':
		return matchesClass(m.subject[offset], item[1])
	case item[0] == '[':
		return matchesSet(m.subject[offset], item)
	default:
		return item[0] == '.' || item[0] == m.subject[offset]
	}
}

func matchesSet(character byte, set string) bool {
	set, isNegated := strings.CutPrefix(set[1:len(set)-1], "^")
	for set != "" {
		var isMatch bool
		switch {
		case len(set) > 1 && set[0] == '%':
			isMatch, set = matchesClass(character, set[1]), set[2:]
		case len(set) > 2 && set[1] == '-':
			isMatch, set = set[0] <= character && character <= set[2], set[3:]
		default:
			isMatch, set = set[0] == character, set[1:]
		}
		if isMatch {
			return !isNegated
		}
	}
	return isNegated
}

// matchesClass uses the C locale. An upper-case class is the complement, and any other character stands for itself.
func matchesClass(character, class byte) (isMatch bool) {
	const lowerCaseBit = 'a' - 'A'
	isLetter, isDigit := (character|lowerCaseBit)-'a' < 26, character-'0' < 10
	switch class | lowerCaseBit {
	case 'a':
		isMatch = isLetter
	case 'c':
		isMatch = character < ' ' || character == 0x7f
	case 'd':
		isMatch = isDigit
	case 'l':
		isMatch = character-'a' < 26
	case 'p':
		isMatch = character > ' ' && character < 0x7f && !isLetter && !isDigit
	case 's':
		isMatch = character == ' ' || character-'\t' < 5
	case 'u':
		isMatch = character-'A' < 26
	case 'w':
		isMatch = isLetter || isDigit
	case 'x':
		isMatch = isDigit || (character|lowerCaseBit)-'a' < 6
	case 'z':
		isMatch = character == 0
	default:
		return character == class
	}
	return isMatch == (class&lowerCaseBit != 0)
}
