package script

import (
	"math"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
)

// maxMessageSize keeps a status or an error within the line limit of every reply parser.
const maxMessageSize = 4 << 10

// reservedCodes make a gateway or a client resend a request, or take the reply for a marker or a refusal.
var reservedCodes = []string{
	"MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "MASTERDOWN", "UNCERTAIN", "THROTTLED", "DEFERRED", "RESUMED", "NOSCRIPT",
	"OOM ", "unknown command ", "unsupported feature version",
}

// appendScriptError appends an error whose text a script has chosen.
func appendScriptError(output []byte, message string) []byte {
	extended := resp.AppendError(output, truncateMessage(message))
	// The encoding replaces line ends, so only the frame shows what a receiver sees.
	frame, _, _ := resp.ParseReply(extended[len(output):])
	text := strings.TrimPrefix(string(frame.Bytes), "ERR ")
	if unordered.IsMarker(&frame) || slices.ContainsFunc(reservedCodes, func(code string) bool { return strings.HasPrefix(text, code) }) {
		return appendScriptError(output, "ERR script error: "+message)
	}
	return extended
}

func truncateMessage(message string) string { return message[:min(len(message), maxMessageSize)] }

func getStringField(value lua.LValue, name string) (string, bool) {
	table, isTable := value.(*lua.LTable)
	if !isTable {
		return "", false
	}
	text, isString := table.RawGetString(name).(lua.LString)
	return string(text), isString
}

// wrapText returns the table that stands for a status or an error.
func (e *Engine) wrapText(state *lua.LState, name, text string) lua.LValue {
	e.chargeMemory(state, objectSize+2*fieldSize+len(text))
	table := state.CreateTable(0, 1)
	table.RawSetString(name, lua.LString(text))
	return table
}

// convertReply returns the value that a script sees for the reply to a command.
func (e *Engine) convertReply(state *lua.LState, reply resp.Reply) lua.LValue {
	switch reply.Kind {
	case resp.KindInteger:
		return lua.LNumber(reply.Integer)
	case resp.KindBulk:
		e.chargeString(state, len(reply.Bytes))
		return lua.LString(reply.Bytes)
	case resp.KindSimpleString:
		return e.wrapText(state, "ok", string(reply.Bytes))
	case resp.KindError:
		return e.wrapText(state, "err", string(reply.Bytes))
	case resp.KindArray:
		e.chargeMemory(state, objectSize+reply.Count*elementSize/2)
		table := state.CreateTable(reply.Count, 0)
		for reply.Count > 0 {
			table.Append(e.convertReply(state, reply.PopElement()))
		}
		return table
	default:
		return lua.LFalse
	}
}

// appendResult appends the reply for a value that a script has returned.
func (e *Engine) appendResult(state *lua.LState, output []byte, version resp.Version, value lua.LValue, depth int) []byte {
	if e.chargeMemory(state, elementSize); depth > maxValueDepth {
		state.RaiseError("the result has more than %d levels of tables", maxValueDepth)
	}
	if message, isError := getStringField(value, "err"); isError {
		e.chargeMemory(state, 2*len(message))
		return appendScriptError(output, message)
	}
	if message, isStatus := getStringField(value, "ok"); isStatus {
		e.chargeMemory(state, 2*len(message))
		return resp.AppendSimpleString(output, truncateMessage(message))
	}
	switch typed := value.(type) {
	case lua.LString:
		e.chargeMemory(state, 2*len(typed))
		return resp.AppendBulk(output, string(typed))
	case lua.LNumber:
		if math.Abs(float64(typed)) < 1<<63 {
			return resp.AppendInteger(output, int64(typed))
		}
		return resp.AppendInteger(output, math.MinInt64)
	case *lua.LTable:
		length := 0
		for typed.RawGetInt(length+1) != lua.LNil {
			length++
		}
		output = resp.AppendArrayHeader(output, length)
		for index := 1; index <= length; index++ {
			output = e.appendResult(state, output, version, typed.RawGetInt(index), depth+1)
		}
		return output
	}
	if value == lua.LTrue {
		return resp.AppendInteger(output, 1)
	}
	return resp.AppendNull(output, version)
}
