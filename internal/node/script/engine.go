package script

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"

	lua "github.com/yuin/gopher-lua"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const (
	maxCallDepth = 200
	// maxStackSize lets unpack return 8,000 values, as in Lua.
	maxStackSize = 16 << 10
	// maxProtectedDepth bounds the nesting of pcall, and maxValueDepth that of the tables in a reply or in JSON.
	maxProtectedDepth = 16
	maxValueDepth     = 100
)

// CommandFunc appends the RESP2 reply to a command of a script. arguments is not empty, and is valid only during the call.
type CommandFunc = func(output []byte, arguments [][]byte) []byte

// Call is one execution of a script.
type Call struct {
	Script          *Script
	Keys, Arguments [][]byte
	// Version is that of the reply.
	Version        resp.Version
	ExecuteCommand CommandFunc
}

// Engine is an interpreter. No script leaves anything in it for the next. It is not safe for concurrent use.
type Engine struct {
	// states[n] runs the code within n calls of pcall, and the first protectedDepth+1 are in use.
	states         []*lua.LState
	protectedDepth int
	// globals is _G. Its metatable is strictMarker, which raises an error for a missing field.
	globals, strictMarker *lua.LTable
	// readOnlyMarker is the metatable of all other shared tables, except for the environment of functions.
	readOnlyMarker *lua.LTable
	jsonNull       *lua.LUserData
	budget         budget
	random         rand.PCG
	executeCommand CommandFunc

	// Scratch space of one command.
	arguments           [][]byte
	argumentData, reply []byte
}

// NewEngine takes about 100 µs and 100 KB.
func NewEngine() *Engine {
	state := lua.NewState(lua.Options{SkipOpenLibs: true, CallStackSize: maxCallDepth, RegistrySize: 512, RegistryMaxSize: maxStackSize, RegistryGrowStep: 2048})
	e := &Engine{states: []*lua.LState{state}, readOnlyMarker: state.NewTable(), jsonNull: state.NewUserData()}
	e.globals = e.buildBaseLibrary(state)
	libraries := map[string]*lua.LTable{
		"_G": e.globals, "string": e.buildStringLibrary(state), "table": e.buildTableLibrary(state), "math": e.buildMathLibrary(state),
		"bit": buildBitLibrary(state), "cjson": e.buildJSONLibrary(state), "redis": e.buildRedisLibrary(state),
	}
	libraries["server"] = libraries["redis"]
	for name, library := range libraries {
		library.Metatable = e.readOnlyMarker
		e.globals.RawSetString(name, library)
	}
	state.Env = newLibrary(state, map[string]lua.LGFunction{
		concatName: e.concatenateValues, assignName: e.assignField, extendName: e.extendList, appendName: e.appendList, chargeName: e.chargeValue,
		moduloName: newOperator("__mod", computeModulo), powerName: newOperator("__pow", computePower),
	})
	state.Env.RawSetString(globalsName, e.globals)
	e.strictMarker = newLibrary(state, map[string]lua.LGFunction{"__index": raiseUndefined})
	stringMetatable, environmentMetatable := newStringMetatable(state, libraries["string"]), newLibrary(state, map[string]lua.LGFunction{"__newindex": raiseReadOnly})
	environmentMetatable.RawSetString("__index", e.globals)
	for _, metatable := range []*lua.LTable{e.readOnlyMarker, e.strictMarker, stringMetatable, environmentMetatable} {
		metatable.RawSetString("__metatable", lua.LFalse)
		metatable.Metatable = e.readOnlyMarker
	}
	e.globals.Metatable, state.Env.Metatable = e.strictMarker, environmentMetatable
	state.SetMetatable(lua.LString(""), stringMetatable)
	state.SetContext(&e.budget)
	return e
}

func newLibrary(state *lua.LState, functions map[string]lua.LGFunction) *lua.LTable {
	return state.SetFuncs(state.CreateTable(0, len(functions)), functions)
}

// copyFunctions adds the named functions of one of gopher-lua's libraries to target.
func copyFunctions(state *lua.LState, target *lua.LTable, openLibrary lua.LGFunction, names ...string) *lua.LTable {
	state.Push(state.NewFunction(openLibrary))
	state.Call(0, 1)
	for _, name := range names {
		target.RawSetString(name, state.GetField(state.Get(-1), name))
	}
	state.Pop(1)
	return target
}

func raiseUndefined(state *lua.LState) int {
	state.RaiseError("Script attempted to access nonexistent global variable '%s'", state.Get(2))
	return 0
}

// RunScript appends the reply to call, whose script is compiled. If the script has failed, the caller must undo its commands.
// One that returns an error has not failed.
func (e *Engine) RunScript(output []byte, call *Call) (extended []byte, hasFailed bool) {
	e.budget.readClock()
	state, before := e.states[0], e.budget
	e.executeCommand = call.ExecuteCommand
	e.random.Seed(rand.Uint64(), 0)
	state.Push(state.NewFunction(func(state *lua.LState) int {
		state.Panic = raiseWithoutTraceback
		e.globals.RawSetString("KEYS", e.newStringList(state, call.Keys))
		e.globals.RawSetString("ARGV", e.newStringList(state, call.Arguments))
		state.Push(state.NewFunctionFromProto(call.Script.compiled.Load()))
		state.Call(0, 1)
		extended = e.appendResult(state, output, call.Version, state.Get(-1), 0)
		return 0
	}))
	err := state.PCall(0, 0, nil)
	e.globals.RawSetString("KEYS", lua.LFalse)
	e.globals.RawSetString("ARGV", lua.LFalse)
	e.executeCommand = nil
	var message string
	if err != nil {
		message = fmt.Sprintf("%s script: %s", describeError(getErrorValue(err)), call.Script.Digest)
		e.budget.addAllocation(2 * len(message))
	}
	// A single slow run on the event loop is more likely a pause of the process.
	if e.budget.limits != InlineLimits {
		call.Script.isSlow.Store(e.budget.elapsed-before.elapsed > InlineLimits.Duration || e.budget.allocatedSize-before.allocatedSize > InlineLimits.AllocatedSize)
	}
	switch {
	case e.budget.err != nil:
		return resp.AppendError(output, "ERR "+e.budget.err.Error()), true
	case err != nil:
		return appendScriptError(output, message), true
	case extended[len(output)] == '-' && raisedErrorPattern.Match(extended[len(output):]):
		return append(extended[:len(extended)-len("\r\n")], ".\r\n"...), false
	}
	return extended, false
}

// raisedErrorPattern matches the end of a raised error, from which the Go client concludes that the script's writes are undone.
var raisedErrorPattern = regexp.MustCompile(` script: [0-9a-f]{40}\r\n$`)

func (e *Engine) newStringList(state *lua.LState, items [][]byte) *lua.LTable {
	e.chargeMemory(state, len(items)*elementSize/2)
	list := state.CreateTable(len(items), 0)
	for _, item := range items {
		e.chargeString(state, len(item))
		list.Append(lua.LString(item))
	}
	return list
}

// raiseWithoutTraceback is the LState.Panic within LState.PCall, which would otherwise format a line for each tail call, outside the budget.
func raiseWithoutTraceback(state *lua.LState) {
	panic(&lua.ApiError{Type: lua.ApiErrorRun, Object: state.Get(-1), StackTrace: "omitted"})
}

// getErrorValue takes an error of LState.PCall.
func getErrorValue(err error) lua.LValue {
	if raised, isRaised := errors.AsType[*lua.ApiError](err); isRaised {
		return raised.Object
	}
	return lua.LString(err.Error())
}

// describeError returns the error code and the message of a raised value.
func describeError(value lua.LValue) string {
	if message, isError := getStringField(value, "err"); isError {
		return message
	}
	if message, isString := convertToString(value); isString {
		return "ERR " + message
	}
	return fmt.Sprintf("ERR the script raised a %s value", value.Type())
}
