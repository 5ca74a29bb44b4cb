package script

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// buildBaseLibrary omits everything that loads code, prints, or reaches an environment.
func (e *Engine) buildBaseLibrary(state *lua.LState) *lua.LTable {
	return copyFunctions(state, newLibrary(state, map[string]lua.LGFunction{
		"pcall": e.callProtected, "xpcall": e.callWithHandler, "rawset": e.setRawField, "setmetatable": e.setMetatable,
		"tonumber": convertArgumentToNumber, "tostring": convertArgumentToString, "unpack": e.unpackList, "assert": assertValue,
		"error": raiseValue, "select": selectArguments,
	}), lua.OpenBase, "_VERSION", "getmetatable", "ipairs", "next", "pairs", "rawequal", "rawget", "type")
}

// runProtected calls the first value of the stack with the others. It leaves true and the results, or false and the error.
// The call gets a state of its own, because at an error the library detaches all closures of a state from their variables.
func (e *Engine) runProtected(state *lua.LState) (hasSucceeded bool) {
	if state.CheckAny(1); e.protectedDepth == maxProtectedDepth {
		state.RaiseError("pcall is nested more than %d times", maxProtectedDepth)
	}
	if e.protectedDepth++; e.protectedDepth == len(e.states) {
		added, cancel := state.NewThread()
		cancel()
		added.SetContext(&e.budget)
		e.states = append(e.states, added)
	}
	inner := e.states[e.protectedDepth]
	defer func() {
		inner.SetTop(0)
		e.protectedDepth--
	}()
	inner.Push(inner.NewFunction(callWithoutTraceback))
	state.XMoveTo(inner, state.GetTop())
	err := inner.PCall(inner.GetTop()-1, lua.MultRet, nil)
	if state.Push(lua.LBool(err == nil)); err == nil {
		inner.XMoveTo(state, inner.GetTop())
		return true
	}
	state.Push(getErrorValue(err))
	e.chargeMemory(state, firstElementSize+len(lua.LVAsString(state.Get(2))))
	return false
}

func callWithoutTraceback(state *lua.LState) int {
	state.Panic = raiseWithoutTraceback
	state.Call(state.GetTop()-1, lua.MultRet)
	return state.GetTop()
}

func (e *Engine) callProtected(state *lua.LState) int {
	// As in Redis, the error of a command is caught as its message.
	if !e.runProtected(state) {
		if message, isError := getStringField(state.Get(2), "err"); isError {
			state.Replace(2, lua.LString(message))
		}
	}
	return state.GetTop()
}

func (e *Engine) callWithHandler(state *lua.LState) int {
	handler := state.CheckAny(2)
	if state.SetTop(1); !e.runProtected(state) {
		state.Insert(handler, 2)
		state.Call(1, 1)
	}
	return state.GetTop()
}

func (e *Engine) setRawField(state *lua.LState) int {
	table := state.CheckTable(1)
	e.prepareAssignment(state, table, state.CheckAny(2))
	state.RawSet(table, state.Get(2), state.CheckAny(3))
	return pushValue(state, table)
}

func (e *Engine) setMetatable(state *lua.LState) int {
	table := state.CheckTable(1)
	state.CheckTypes(2, lua.LTNil, lua.LTTable)
	if e.checkWritable(state, table); state.GetMetaField(table, "__metatable") != lua.LNil {
		state.RaiseError("cannot change a protected metatable")
	}
	table.Metatable = state.Get(2)
	return pushValue(state, table)
}

func convertArgumentToNumber(state *lua.LState) int {
	number, isNumber := convertToNumber(state.CheckAny(1))
	if base := checkOptionalInteger(state, 2, 10); base < 2 || base > 36 {
		state.ArgError(2, "base out of range")
	} else if base != 10 {
		number, isNumber = parseUnsigned(checkString(state, 1), base)
	}
	if !isNumber {
		return pushValue(state, lua.LNil)
	}
	return pushValue(state, number)
}

// parseUnsigned is strtoul of C: a minus sign negates modulo 2^64, and an overflow gives the maximum.
func parseUnsigned(text string, base int) (number lua.LNumber, isValid bool) {
	text, isNegative := strings.CutPrefix(strings.Trim(text, spaceCharacters), "-")
	if !isNegative {
		text = strings.TrimPrefix(text, "+")
	}
	if base == 16 && (strings.HasPrefix(text, "0x") || strings.HasPrefix(text, "0X")) {
		text = text[len("0x"):]
	}
	integer, err := strconv.ParseUint(text, base, 64)
	if isNegative && err == nil {
		integer = -integer
	}
	return lua.LNumber(integer), err == nil || errors.Is(err, strconv.ErrRange)
}

// assertValue replaces the library's assert, which refuses a number as the message, and always adds a position.
func assertValue(state *lua.LState) int {
	if lua.LVAsBool(state.CheckAny(1)) {
		return state.GetTop()
	}
	message := "assertion failed!"
	if state.Get(2) != lua.LNil {
		message = checkString(state, 2)
	}
	state.Error(lua.LString(addPosition(state, 1, message)), 0)
	return 0
}

// addPosition prefixes message with the line of the function at level of the call stack, if that is one of the script.
func addPosition(state *lua.LState, level int, message string) string {
	if frame, found := state.GetStack(level); found {
		if _, err := state.GetInfo("l", frame, lua.LNil); err == nil && frame.CurrentLine > 0 {
			return fmt.Sprintf("%s:%d: %s", chunkName, frame.CurrentLine, message)
		}
	}
	return message
}

// raiseValue replaces the library's error, which takes the position from another level of the call stack.
func raiseValue(state *lua.LState) int {
	value, level := state.Get(1), checkOptionalInteger(state, 2, 1)
	if message, isString := convertToString(value); isString && level > 0 {
		value = lua.LString(addPosition(state, level, message))
	}
	state.Error(value, 0)
	return 0
}

// selectArguments replaces the library's select, which refuses an index that is a string, such as ARGV[1].
func selectArguments(state *lua.LState) int {
	top := state.GetTop()
	if text, isString := state.Get(1).(lua.LString); isString && strings.HasPrefix(string(text), "#") {
		return pushValue(state, lua.LNumber(top-1))
	}
	index := checkInteger(state, 1)
	if index < 0 {
		index += top
	}
	if index < 1 {
		state.ArgError(1, "index out of range")
	}
	return max(top-index, 0)
}

func convertArgumentToString(state *lua.LState) int {
	if text, isString := convertToString(state.CheckAny(1)); isString {
		return pushValue(state, lua.LString(text))
	}
	return pushValue(state, state.ToStringMeta(state.Get(1)))
}

func (e *Engine) unpackList(state *lua.LState) int {
	const maxCount = 8000
	table := state.CheckTable(1)
	first, last := checkOptionalInteger(state, 2, 1), checkOptionalInteger(state, 3, table.Len())
	count := max(last-first+1, 0)
	if count > maxCount {
		state.RaiseError("too many results to unpack")
	}
	e.chargeMemory(state, count)
	for index := first; index <= last; index++ {
		state.Push(table.RawGet(lua.LNumber(index)))
	}
	return count
}
