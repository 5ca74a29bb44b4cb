package script

import (
	"math"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// newMatcher takes the subject and the pattern from the first two arguments.
func (e *Engine) newMatcher(state *lua.LState) *matcher {
	return &matcher{engine: e, state: state, subject: checkString(state, 1), pattern: checkString(state, 2)}
}

func (m *matcher) removeAnchor() (isAnchored bool) {
	m.pattern, isAnchored = strings.CutPrefix(m.pattern, "^")
	return isAnchored
}

// checkOffset returns the offset that the third argument states.
func (m *matcher) checkOffset() int {
	return min(max(resolvePosition(checkOptionalInteger(m.state, 3, 1), m.subject)-1, 0), len(m.subject))
}

// getCapture returns the whole match as the first capture of a pattern that has none.
func (m *matcher) getCapture(index int) lua.LValue {
	if index == 0 && len(m.captures) == 0 {
		return lua.LString(m.subject[m.start:m.end])
	}
	if index >= len(m.captures) || m.captures[index].end == openCapture {
		m.state.RaiseError("invalid capture index")
	}
	if m.captures[index].end == positionCapture {
		return lua.LNumber(m.captures[index].start + 1)
	}
	return lua.LString(m.subject[m.captures[index].start:m.captures[index].end])
}

func (m *matcher) pushCaptures(minCount int) int {
	count := max(len(m.captures), minCount)
	for index := range count {
		m.state.Push(m.getCapture(index))
	}
	return count
}

// findSubstring searches for the pattern as plain text. strings.Index can compare all of it at each offset, so each call gets
// only as many offsets as keep it short.
func (m *matcher) findSubstring(offset int) bool {
	const maxComparedSize, minOffsetCount = 1 << 24, 1 << 10
	offsetCount := max(maxComparedSize/(len(m.pattern)+1), minOffsetCount)
	for ; offset+len(m.pattern) <= len(m.subject); offset += offsetCount {
		if index := strings.Index(m.subject[offset:min(offset+offsetCount+len(m.pattern), len(m.subject))], m.pattern); index >= 0 {
			m.start, m.end = offset+index, offset+index+len(m.pattern)
			return true
		}
		m.engine.budget.readClock()
		m.engine.chargeMemory(m.state, 0)
	}
	return false
}

func (e *Engine) findPattern(state *lua.LState) int {
	m := e.newMatcher(state)
	if offset := m.checkOffset(); state.ToBool(4) || !strings.ContainsAny(m.pattern, "^$*+?.([%-") {
		if !m.findSubstring(offset) {
			return pushValue(state, lua.LNil)
		}
	} else if !m.findMatch(offset, m.removeAnchor()) {
		return pushValue(state, lua.LNil)
	}
	return pushValue(state, lua.LNumber(m.start+1)) + pushValue(state, lua.LNumber(m.end)) + m.pushCaptures(0)
}

func (e *Engine) matchPattern(state *lua.LState) int {
	if m := e.newMatcher(state); m.findMatch(m.checkOffset(), m.removeAnchor()) {
		return m.pushCaptures(1)
	}
	return pushValue(state, lua.LNil)
}

// getNextOffset returns where the search continues after a match, which may be empty.
func (m *matcher) getNextOffset() int { return max(m.end, m.start+1) }

func (e *Engine) iterateMatches(state *lua.LState) int {
	m, offset := e.newMatcher(state), 0
	e.chargeMemory(state, firstElementSize)
	return pushValue(state, state.NewFunction(func(state *lua.LState) int {
		if m.state = state; !m.findMatch(offset, false) {
			return 0
		}
		offset = m.getNextOffset()
		return m.pushCaptures(1)
	}))
}

func (e *Engine) replaceMatches(state *lua.LState) int {
	m, buffer := e.newMatcher(state), e.newBuffer(state)
	state.CheckTypes(3, lua.LTString, lua.LTNumber, lua.LTTable, lua.LTFunction)
	isAnchored, maxCount := m.removeAnchor(), checkOptionalInteger(state, 4, math.MaxInt)
	if isAnchored {
		maxCount = min(maxCount, 1)
	}
	count, copiedSize := 0, 0
	for offset := 0; count < maxCount && m.findMatch(offset, isAnchored); count++ {
		buffer.addText(m.subject[copiedSize:m.start])
		m.addReplacement(&buffer, state.Get(3))
		offset, copiedSize = m.getNextOffset(), m.end
	}
	buffer.addText(m.subject[copiedSize:])
	return buffer.pushString() + pushValue(state, lua.LNumber(count))
}

func (m *matcher) addReplacement(buffer *textBuffer, replacement lua.LValue) {
	if template, isTemplate := convertToString(replacement); isTemplate {
		m.expandTemplate(buffer, template)
		return
	}
	if replacement.Type() == lua.LTTable {
		replacement = m.state.GetTable(replacement, m.getCapture(0))
	} else {
		m.state.Push(replacement)
		m.state.Call(m.pushCaptures(1), 1)
		replacement = m.state.Get(-1)
		m.state.Pop(1)
	}
	text, isString := convertToString(replacement)
	if lua.LVIsFalse(replacement) {
		text = m.subject[m.start:m.end]
	} else if !isString {
		m.state.RaiseError("invalid replacement value (a %s)", replacement.Type())
	}
	buffer.addText(text)
}

func (m *matcher) expandTemplate(buffer *textBuffer, template string) {
	for {
		literal, rest, _ := strings.Cut(template, "%")
		switch buffer.addText(literal); {
		case rest == "":
			return
		case rest[0] == '0':
			buffer.addText(m.subject[m.start:m.end])
		case matchesClass(rest[0], 'd'):
			text, _ := convertToString(m.getCapture(int(rest[0] - '1')))
			buffer.addText(text)
		default:
			buffer.addText(rest[:1])
		}
		template = rest[1:]
	}
}
