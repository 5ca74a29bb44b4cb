package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// The approximate bytes that the library allocates, including the growth of its slices and maps.
const (
	objectSize  = 96
	elementSize = 64
	fieldSize   = 192
	// The first element or field of a table allocates 32.
	firstElementSize = 512
	firstFieldSize   = 2560
)

// maxArrayIndex bounds the gap that one assignment fills with nil. Higher indexes work, but cannot extend a list.
const maxArrayIndex = 1 << 16

func init() { lua.MaxArrayIndex, lua.CompatVarArg = maxArrayIndex, false }

// chargeValue returns its first argument: a new closure, a new table with the given number of keys, or a key in a constructor.
func (e *Engine) chargeValue(state *lua.LState) int {
	switch value := state.Get(1).(type) {
	case *lua.LTable:
		e.chargeMemory(state, objectSize+value.MaxN()*elementSize+state.OptInt(2, 0)*2*fieldSize)
	case *lua.LFunction:
		e.chargeMemory(state, objectSize+len(value.Upvalues)*elementSize)
	case lua.LNumber:
		e.chargeMemory(state, getArrayIndex(value)*elementSize)
	}
	state.SetTop(1)
	return 1
}

// extendList takes a new table and an index, stores its further arguments from there on, and returns the table.
func (e *Engine) extendList(state *lua.LState) int {
	const firstArgument = 3
	table, firstIndex := state.CheckTable(1), state.CheckInt(2)
	e.checkWritable(state, table)
	e.chargeMemory(state, state.GetTop()*elementSize)
	for offset := 0; firstArgument+offset <= state.GetTop(); offset++ {
		table.RawSetInt(firstIndex+offset, state.Get(firstArgument+offset))
	}
	return pushValue(state, table)
}

// appendList takes a new table, an index and a list, stores the elements of the list behind that index, and returns the table.
func (e *Engine) appendList(state *lua.LState) int {
	table, lastIndex, source := state.CheckTable(1), state.CheckInt(2), state.CheckTable(3)
	e.checkWritable(state, table)
	e.chargeMemory(state, 2*source.MaxN()*elementSize)
	for index := range source.MaxN() {
		table.RawSetInt(lastIndex+index+1, source.RawGetInt(index+1))
	}
	return pushValue(state, table)
}

// getArrayIndex returns 0 unless the library stores key in the array of a table.
func getArrayIndex(key lua.LValue) int {
	if number, isNumber := key.(lua.LNumber); isNumber && number > 0 && number < maxArrayIndex && number == lua.LNumber(int(number)) {
		return int(number)
	}
	return 0
}

// prepareAssignment must precede each assignment to table[key].
func (e *Engine) prepareAssignment(state *lua.LState, table *lua.LTable, key lua.LValue) {
	if e.checkWritable(state, table); table.RawGet(key) != lua.LNil {
		return
	}
	if key == lua.LNumber(maxArrayIndex) && table.MaxN() == maxArrayIndex-1 {
		state.RaiseError("a list exceeds the limit of %d elements", maxArrayIndex-1)
	}
	if index, length := getArrayIndex(key), table.MaxN(); index > 0 && length == 0 {
		e.chargeMemory(state, firstElementSize+index*elementSize)
	} else if index > 0 {
		e.chargeMemory(state, max(index-length, 0)*elementSize)
	} else if firstKey, _ := table.Next(lua.LNil); firstKey == lua.LNil || length > 0 {
		e.chargeMemory(state, firstFieldSize)
	} else {
		e.chargeMemory(state, fieldSize)
	}
}

// checkWritable protects every table that outlasts a script, also those that only a defect of the compiler could reveal.
func (e *Engine) checkWritable(state *lua.LState, table *lua.LTable) {
	if table.Metatable == e.readOnlyMarker || table.Metatable == e.strictMarker || table == e.states[0].Env {
		raiseReadOnly(state)
	}
}

func raiseReadOnly(state *lua.LState) int {
	state.RaiseError("Attempt to modify a readonly table")
	return 0
}

func (e *Engine) assignField(state *lua.LState) int {
	object, key := state.Get(1), state.Get(2)
	// A __newindex table passes the assignment on.
	table, isTable := object.(*lua.LTable)
	for depth := 0; isTable && depth < lua.MaxTableGetLoop; depth++ {
		e.prepareAssignment(state, table, key)
		table, isTable = state.GetMetaField(table, "__newindex").(*lua.LTable)
	}
	state.SetTable(object, key, state.Get(3))
	return 0
}

// concatenateValues evaluates a chain of the right-associative operator "..".
func (e *Engine) concatenateValues(state *lua.LState) int {
	for top := state.GetTop(); top > 1; top = state.GetTop() {
		first := top + 1
		for first > 1 && lua.LVCanConvToString(state.Get(first-1)) {
			first--
		}
		if first >= top {
			callOperatorHandler(state, "__concat", "concatenate")
			continue
		}
		parts := make([]string, 0, 8)
		for index := first; index <= top; index++ {
			parts = append(parts, checkString(state, index))
		}
		state.SetTop(first - 1)
		e.pushJoined(state, parts, "")
	}
	return 1
}

func newOperator(metamethod string, compute func(left, right float64) float64) lua.LGFunction {
	evaluate := newArithmetic(compute)
	return func(state *lua.LState) int {
		if lua.LVCanConvToString(state.Get(1)) && lua.LVCanConvToString(state.Get(2)) {
			return evaluate(state)
		}
		callOperatorHandler(state, metamethod, "perform arithmetic on")
		return 1
	}
}

// callOperatorHandler replaces the last two values of the stack by the result of their metamethod.
func callOperatorHandler(state *lua.LState, metamethod, description string) {
	left, right := state.Get(-2), state.Get(-1)
	handler := state.GetMetaField(left, metamethod)
	if handler == lua.LNil {
		handler = state.GetMetaField(right, metamethod)
	}
	if handler == lua.LNil {
		if lua.LVCanConvToString(left) {
			left = right
		}
		state.RaiseError("attempt to %s a %s value", description, left.Type())
	}
	state.Insert(handler, state.GetTop()-1)
	state.Call(2, 1)
}

func (e *Engine) pushJoined(state *lua.LState, parts []string, separator string) int {
	size := len(parts) * len(separator)
	for _, part := range parts {
		size += len(part)
	}
	e.chargeString(state, size)
	return pushValue(state, lua.LString(strings.Join(parts, separator)))
}

func pushValue(state *lua.LState, value lua.LValue) int {
	state.Push(value)
	return 1
}
