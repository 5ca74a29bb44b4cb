package script

import (
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// formatNumber is the "%.14g" of Lua. The library prints up to 17 digits.
func formatNumber(number lua.LNumber) string {
	switch value := float64(number); {
	case math.IsNaN(value):
		return "nan"
	case math.IsInf(value, 1):
		return "inf"
	case math.IsInf(value, -1):
		return "-inf"
	default:
		return strconv.FormatFloat(value, 'g', 14, 64)
	}
}

// convertToString returns false unless value is a string or a number.
func convertToString(value lua.LValue) (string, bool) {
	if number, isNumber := value.(lua.LNumber); isNumber {
		return formatNumber(number), true
	}
	text, isString := value.(lua.LString)
	return string(text), isString
}

func checkString(state *lua.LState, index int) string {
	text, isString := convertToString(state.Get(index))
	if !isString {
		state.TypeError(index, lua.LTString)
	}
	return text
}

// spaceCharacters are those of the C locale.
const spaceCharacters = " \t\n\v\f\r"

// parseNumber accepts what strtod does.
func parseNumber(text string) (lua.LNumber, bool) {
	const maxSize = 1024
	if text = strings.Trim(text, spaceCharacters); len(text) > maxSize || strings.Contains(text, "_") {
		return 0, false
	}
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	value, err := strconv.ParseFloat(text, 64)
	return lua.LNumber(value), err == nil || math.IsInf(value, 0)
}

// convertToNumber returns false unless value is a number or a string that holds one.
func convertToNumber(value lua.LValue) (lua.LNumber, bool) {
	if text, isString := value.(lua.LString); isString {
		return parseNumber(string(text))
	}
	number, isNumber := value.(lua.LNumber)
	return number, isNumber
}

func checkNumber(state *lua.LState, index int) float64 {
	number, isNumber := convertToNumber(state.Get(index))
	if !isNumber {
		state.TypeError(index, lua.LTNumber)
	}
	return float64(number)
}

// checkInteger saturates, so that sums of its results cannot overflow.
func checkInteger(state *lua.LState, index int) int {
	if number := checkNumber(state, index); !math.IsNaN(number) {
		return int(min(max(number, math.MinInt32), math.MaxInt32))
	}
	return 0
}

func checkOptionalInteger(state *lua.LState, index, defaultValue int) int {
	if state.Get(index) == lua.LNil {
		return defaultValue
	}
	return checkInteger(state, index)
}

// newStringMetatable takes over the arithmetic on strings, because the library reads "010" as an octal number.
func newStringMetatable(state *lua.LState, methods *lua.LTable) *lua.LTable {
	metatable := newLibrary(state, map[string]lua.LGFunction{
		"__add": newArithmetic(func(left, right float64) float64 { return left + right }),
		"__sub": newArithmetic(func(left, right float64) float64 { return left - right }),
		"__mul": newArithmetic(func(left, right float64) float64 { return left * right }),
		"__div": newArithmetic(func(left, right float64) float64 { return left / right }),
		"__mod": newArithmetic(computeModulo),
		"__pow": newArithmetic(computePower),
		"__unm": newArithmetic(func(operand, _ float64) float64 { return -operand }),
	})
	metatable.RawSetString("__index", methods)
	return metatable
}

// computeModulo converts the product, so that the compiler does not fuse it with the subtraction.
func computeModulo(left, right float64) float64 { return left - float64(math.Floor(left/right)*right) }

func newArithmetic(compute func(left, right float64) float64) lua.LGFunction {
	return func(state *lua.LState) int {
		return pushValue(state, lua.LNumber(compute(checkOperand(state, 1), checkOperand(state, -1))))
	}
}

func checkOperand(state *lua.LState, index int) float64 {
	number, isNumber := convertToNumber(state.Get(index))
	if !isNumber {
		state.RaiseError("attempt to perform arithmetic on a %s value", state.Get(index).Type())
	}
	return float64(number)
}

// convertArguments returns function, with checkNumber applied to all of its arguments.
func convertArguments(function lua.LGFunction) lua.LGFunction {
	return func(state *lua.LState) int {
		for index := 1; index <= state.GetTop(); index++ {
			if state.Get(index).Type() != lua.LTNumber {
				state.Replace(index, lua.LNumber(checkNumber(state, index)))
			}
		}
		return function(state)
	}
}
