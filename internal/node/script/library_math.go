package script

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"

	lua "github.com/yuin/gopher-lua"
)

func (e *Engine) buildMathLibrary(state *lua.LState) *lua.LTable {
	library := newLibrary(state, map[string]lua.LGFunction{
		"random": e.drawRandom, "randomseed": e.seedRandom, "log10": computeLog10, "exp": newMathFunction(computeExp), "log": newMathFunction(computeLog),
		"pow": func(state *lua.LState) int {
			return pushValue(state, lua.LNumber(computePower(checkNumber(state, 1), checkNumber(state, 2))))
		},
	})
	library.RawSetString("huge", lua.LNumber(math.Inf(1)))
	copyFunctions(state, library, lua.OpenMath, "pi", "abs", "acos", "asin", "atan", "atan2", "ceil", "cos", "cosh", "deg", "floor",
		"fmod", "frexp", "ldexp", "max", "min", "modf", "rad", "sin", "sinh", "sqrt", "tan", "tanh")
	library.ForEach(func(_, value lua.LValue) {
		if function, isFunction := value.(*lua.LFunction); isFunction {
			function.GFunction = convertArguments(function.GFunction)
		}
	})
	library.RawSetString("mod", library.RawGetString("fmod"))
	return library
}

func newMathFunction(compute func(float64) float64) lua.LGFunction {
	return func(state *lua.LState) int { return pushValue(state, lua.LNumber(compute(checkNumber(state, 1)))) }
}

// computeLog10 is exact for powers of ten, as in C. math.Log10(1e15) is below 15.
func computeLog10(state *lua.LState) int {
	number := checkNumber(state, 1)
	result := math.Log10(number)
	if rounded := math.Round(result); math.Pow(10, rounded) == number {
		result = rounded
	}
	return pushValue(state, lua.LNumber(result))
}

func (e *Engine) drawRandom(state *lua.LState) int {
	fraction, low := rand.New(&e.random).Float64(), 1
	if state.GetTop() == 0 {
		return pushValue(state, lua.LNumber(fraction))
	}
	if state.GetTop() > 1 {
		low = checkInteger(state, 1)
	}
	high := checkInteger(state, state.GetTop())
	if high < low {
		state.ArgError(state.GetTop(), "interval is empty")
	}
	return pushValue(state, lua.LNumber(low+int(fraction*float64(high-low+1))))
}

func (e *Engine) seedRandom(state *lua.LState) int {
	e.random.Seed(math.Float64bits(checkNumber(state, 1)), 0)
	return 0
}

// buildBitLibrary returns the functions of LuaBitOp, which compute with 32 bits and return signed results.
func buildBitLibrary(state *lua.LState) *lua.LTable {
	return newLibrary(state, map[string]lua.LGFunction{
		"tobit":   newUnaryOperation(func(value uint32) uint32 { return value }),
		"bnot":    newUnaryOperation(func(value uint32) uint32 { return ^value }),
		"bswap":   newUnaryOperation(bits.ReverseBytes32),
		"band":    newFoldOperation(func(left, right uint32) uint32 { return left & right }),
		"bor":     newFoldOperation(func(left, right uint32) uint32 { return left | right }),
		"bxor":    newFoldOperation(func(left, right uint32) uint32 { return left ^ right }),
		"lshift":  newShiftOperation(func(value, count uint32) uint32 { return value << (count % 32) }),
		"rshift":  newShiftOperation(func(value, count uint32) uint32 { return value >> (count % 32) }),
		"arshift": newShiftOperation(func(value, count uint32) uint32 { return uint32(int32(value) >> (count % 32)) }),
		"rol":     newShiftOperation(func(value, count uint32) uint32 { return bits.RotateLeft32(value, int(count%32)) }),
		"ror":     newShiftOperation(func(value, count uint32) uint32 { return bits.RotateLeft32(value, -int(count%32)) }),
		"tohex":   formatHexadecimal,
	})
}

func checkBits(state *lua.LState, index int) uint32 {
	return uint32(int64(math.Mod(math.RoundToEven(checkNumber(state, index)), 1<<32)))
}

func newUnaryOperation(operation func(uint32) uint32) lua.LGFunction {
	return func(state *lua.LState) int {
		return pushValue(state, lua.LNumber(int32(operation(checkBits(state, 1)))))
	}
}

func newShiftOperation(operation func(value, count uint32) uint32) lua.LGFunction {
	return func(state *lua.LState) int {
		return pushValue(state, lua.LNumber(int32(operation(checkBits(state, 1), checkBits(state, 2)))))
	}
}

func newFoldOperation(operation func(left, right uint32) uint32) lua.LGFunction {
	return func(state *lua.LState) int {
		result := checkBits(state, 1)
		for index := 2; index <= state.GetTop(); index++ {
			result = operation(result, checkBits(state, index))
		}
		return pushValue(state, lua.LNumber(int32(result)))
	}
}

// formatHexadecimal uses upper case for a negative number of digits.
func formatHexadecimal(state *lua.LState) int {
	format, digitCount := "%08x", checkOptionalInteger(state, 2, 8)
	if digitCount < 0 {
		format, digitCount = "%08X", -digitCount
	}
	return pushValue(state, lua.LString(fmt.Sprintf(format, checkBits(state, 1))[max(8-digitCount, 0):]))
}
