package script

import (
	"sort"

	lua "github.com/yuin/gopher-lua"
)

func (e *Engine) buildTableLibrary(state *lua.LState) *lua.LTable {
	return copyFunctions(state, newLibrary(state, map[string]lua.LGFunction{
		"concat": e.joinElements, "insert": e.insertElement, "remove": e.removeElement, "sort": e.sortElements, "maxn": findMaxIndex,
	}), lua.OpenTable, "getn")
}

func findMaxIndex(state *lua.LState) int {
	var maxIndex lua.LNumber
	state.CheckTable(1).ForEach(func(key, _ lua.LValue) {
		index, _ := key.(lua.LNumber)
		maxIndex = max(maxIndex, index)
	})
	return pushValue(state, maxIndex)
}

func (e *Engine) joinElements(state *lua.LState) int {
	table, separator := state.CheckTable(1), ""
	if state.Get(2) != lua.LNil {
		separator = checkString(state, 2)
	}
	var parts []string
	for index, last := checkOptionalInteger(state, 3, 1), checkOptionalInteger(state, 4, table.Len()); index <= last; index++ {
		part, isString := convertToString(table.RawGet(lua.LNumber(index)))
		if e.chargeMemory(state, elementSize/2); !isString {
			state.RaiseError("invalid value (at index %d) in table for 'concat'", index)
		}
		parts = append(parts, part)
	}
	return e.pushJoined(state, parts, separator)
}

func (e *Engine) insertElement(state *lua.LState) int {
	table := state.CheckTable(1)
	end := table.Len() + 1
	position := end
	if state.GetTop() == 3 {
		position = checkInteger(state, 2)
	} else if state.GetTop() != 2 {
		state.RaiseError("wrong number of arguments to 'insert'")
	}
	if position < 1 {
		state.ArgError(2, "position out of bounds")
	}
	e.prepareAssignment(state, table, lua.LNumber(max(end, position)))
	for index := end; index > position; index-- {
		table.RawSetInt(index, table.RawGetInt(index-1))
	}
	table.RawSetInt(position, state.Get(-1))
	return 0
}

func (e *Engine) removeElement(state *lua.LState) int {
	table := state.CheckTable(1)
	length := table.Len()
	position := checkOptionalInteger(state, 2, length)
	if position < 1 || position > length {
		return 0
	}
	state.Push(table.RawGetInt(position))
	// The library's next skips the first field after an index beyond its array, so a table with fields keeps the size of that.
	firstField, _ := table.Next(lua.LNumber(length))
	if table.Remove(position); firstField != lua.LNil {
		table.RawSetInt(length, lua.LNil)
	}
	return 1
}

func (e *Engine) sortElements(state *lua.LState) int {
	table, isLess := state.CheckTable(1), state.OptFunction(2, nil)
	e.chargeMemory(state, table.Len()*elementSize/2)
	elements := make([]lua.LValue, table.Len())
	for index := range elements {
		elements[index] = table.RawGetInt(index + 1)
	}
	sort.Slice(elements, func(left, right int) bool {
		if e.chargeMemory(state, 0); isLess == nil {
			return state.LessThan(elements[left], elements[right])
		}
		state.SetTop(0)
		state.Push(isLess)
		state.Push(elements[left])
		state.Push(elements[right])
		state.Call(2, 1)
		return state.ToBool(-1)
	})
	for index, element := range elements {
		table.RawSetInt(index+1, element)
	}
	return 0
}
