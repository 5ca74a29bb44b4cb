package script

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

func (e *Engine) buildJSONLibrary(state *lua.LState) *lua.LTable {
	library := newLibrary(state, map[string]lua.LGFunction{"encode": e.encodeJSON, "decode": e.decodeJSON})
	library.RawSetString("null", e.jsonNull)
	return library
}

func (e *Engine) encodeJSON(state *lua.LState) int {
	buffer := e.newBuffer(state)
	buffer.addJSONValue(state.CheckAny(1), 0)
	return buffer.pushString()
}

func (b *textBuffer) addJSONValue(value lua.LValue, depth int) {
	switch typed := value.(type) {
	case lua.LString:
		b.addJSONString(string(typed))
	case lua.LBool:
		b.addText(typed.String())
	case lua.LNumber:
		if math.IsInf(float64(typed), 0) || math.IsNaN(float64(typed)) {
			b.state.RaiseError("Cannot serialise number: must not be NaN or Inf")
		}
		b.addText(formatNumber(typed))
	case *lua.LTable:
		if depth == maxValueDepth {
			b.state.RaiseError("Cannot serialise, excessive nesting (%d)", depth+1)
		}
		if length := b.measureJSONArray(typed); length > 0 {
			b.addJSONArray(typed, length, depth+1)
		} else {
			b.addJSONObject(typed, depth+1)
		}
	default:
		if value != lua.LNil && value != b.engine.jsonNull {
			b.state.RaiseError("Cannot serialise %s: type not supported", value.Type())
		}
		b.addText("null")
	}
}

// measureJSONArray returns the highest key if all are positive integers, and otherwise 0.
func (b *textBuffer) measureJSONArray(table *lua.LTable) int {
	var length, count float64
	for key, _ := table.Next(lua.LNil); key != lua.LNil; key, _ = table.Next(key) {
		index, _ := key.(lua.LNumber)
		if index < 1 || float64(index) != math.Floor(float64(index)) {
			return 0
		}
		length, count = max(length, float64(index)), count+1
	}
	if length > max(2*count, 10) {
		b.state.RaiseError("Cannot serialise table: excessively sparse array")
	}
	return int(length)
}

func (b *textBuffer) addJSONArray(table *lua.LTable, length, depth int) {
	for index, separator := 1, "["; index <= length; index, separator = index+1, "," {
		b.addText(separator)
		b.addJSONValue(table.RawGet(lua.LNumber(index)), depth)
	}
	b.addText("]")
}

func (b *textBuffer) addJSONObject(table *lua.LTable, depth int) {
	b.addText("{")
	separator := ""
	for key, value := table.Next(lua.LNil); key != lua.LNil; key, value = table.Next(key) {
		name, isString := convertToString(key)
		if !isString {
			b.state.RaiseError("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		b.addText(separator)
		b.addJSONString(name)
		b.addText(":")
		b.addJSONValue(value, depth)
		separator = ","
	}
	b.addText("}")
}

// addJSONString escapes what cjson does. Unlike encoding/json, it keeps bytes that are not UTF-8.
func (b *textBuffer) addJSONString(text string) {
	const characters, escapes = "\"\\/\b\f\n\r\t", `"\/bfnrt`
	b.addText(`"`)
	start := 0
	for index := range len(text) {
		character := text[index]
		if character >= ' ' && character != 0x7f && character != '"' && character != '\\' && character != '/' {
			continue
		}
		b.addText(text[start:index])
		if position := strings.IndexByte(characters, character); position >= 0 {
			b.addText(`\` + escapes[position:position+1])
		} else {
			b.addText(fmt.Sprintf(`\u%04x`, character))
		}
		start = index + 1
	}
	b.addText(text[start:])
	b.addText(`"`)
}

func (e *Engine) decodeJSON(state *lua.LState) int {
	text := checkString(state, 1)
	// The text is copied by the validation, the decoder and the results. The decoder would replace invalid UTF-8 silently.
	if e.chargeMemory(state, 3*len(text)); !json.Valid([]byte(text)) || !utf8.ValidString(text) {
		state.RaiseError("Expected valid JSON in UTF-8")
	}
	return pushValue(state, e.decodeJSONValue(state, json.NewDecoder(strings.NewReader(text)), 0))
}

// decodeJSONValue returns nil at the end of an array or an object.
func (e *Engine) decodeJSONValue(state *lua.LState, decoder *json.Decoder, depth int) lua.LValue {
	token, err := decoder.Token()
	if e.chargeMemory(state, elementSize); err != nil {
		state.RaiseError("Expected valid JSON: %.100v", err)
	}
	switch typed := token.(type) {
	case string:
		return lua.LString(typed)
	case float64:
		return lua.LNumber(typed)
	case bool:
		return lua.LBool(typed)
	case nil:
		return e.jsonNull
	}
	if token == json.Delim(']') || token == json.Delim('}') {
		return nil
	}
	if depth == maxValueDepth {
		state.RaiseError("Found too many nested data structures (%d)", depth+1)
	}
	table := state.CreateTable(0, 0)
	for index := 1; ; index++ {
		key, value := lua.LValue(lua.LNumber(index)), e.decodeJSONValue(state, decoder, depth+1)
		if value == nil {
			return table
		}
		if token == json.Delim('{') {
			key, value = value, e.decodeJSONValue(state, decoder, depth+1)
		}
		e.prepareAssignment(state, table, key)
		table.RawSet(key, value)
	}
}
