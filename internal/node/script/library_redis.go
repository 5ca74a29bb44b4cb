package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func (e *Engine) buildRedisLibrary(state *lua.LState) *lua.LTable {
	library := newLibrary(state, map[string]lua.LGFunction{
		"call": e.callCommand, "pcall": e.tryCommand, "sha1hex": e.computeDigest, "error_reply": e.newErrorReply, "setresp": setProtocol,
		"status_reply":       func(state *lua.LState) int { return pushValue(state, e.wrapText(state, "ok", checkString(state, 1))) },
		"replicate_commands": func(state *lua.LState) int { return pushValue(state, lua.LTrue) },
		// A script can run several times for one request, and must not fill the node's log.
		"log": func(*lua.LState) int { return 0 },
	})
	for level, name := range []string{"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"} {
		library.RawSetString(name, lua.LNumber(level))
	}
	return library
}

func (e *Engine) callCommand(state *lua.LState) int {
	e.tryCommand(state)
	if _, isError := getStringField(state.Get(-1), "err"); isError {
		state.Error(state.Get(-1), 0)
	}
	return 1
}

func (e *Engine) tryCommand(state *lua.LState) int {
	if state.GetTop() == 0 {
		return pushValue(state, e.wrapText(state, "err", "ERR Please specify at least one argument for this call"))
	}
	e.arguments, e.argumentData = e.arguments[:0], e.argumentData[:0]
	for index := 1; index <= state.GetTop(); index++ {
		start := len(e.argumentData)
		switch argument := state.Get(index).(type) {
		case lua.LString:
			e.chargeString(state, len(argument))
			e.argumentData = append(e.argumentData, argument...)
		case lua.LNumber:
			e.argumentData = appendNumberArgument(e.argumentData, float64(argument))
		default:
			return pushValue(state, e.wrapText(state, "err", "ERR Command arguments must be strings or integers"))
		}
		e.arguments = append(e.arguments, e.argumentData[start:len(e.argumentData):len(e.argumentData)])
	}
	e.reply = e.executeCommand(e.reply[:0], e.arguments)
	e.budget.readClock()
	reply, _, _ := resp.ParseReply(e.reply)
	return pushValue(state, e.convertReply(state, reply))
}

// appendNumberArgument keeps all digits, unlike tostring, and uses an exponent where Valkey does.
func appendNumberArgument(buffer []byte, number float64) []byte {
	switch {
	case math.IsInf(number, 0) || math.IsNaN(number):
		return append(buffer, formatNumber(lua.LNumber(number))...)
	case math.Abs(number) <= 1<<62 && number == math.Trunc(number):
		return strconv.AppendInt(buffer, int64(number), 10)
	}
	mantissa, exponentText, _ := strings.Cut(strconv.FormatFloat(number, 'e', -1, 64), "e")
	exponent, _ := strconv.Atoi(exponentText)
	_, fraction, _ := strings.Cut(mantissa, ".")
	if lastDigitExponent := exponent - len(fraction); lastDigitExponent > -7 && lastDigitExponent < 8 || exponent > -4 && exponent < 4 {
		return strconv.AppendFloat(buffer, number, 'f', -1, 64)
	}
	return fmt.Appendf(buffer, "%se%+d", mantissa, exponent)
}

func (e *Engine) computeDigest(state *lua.LState) int {
	text := checkString(state, 1)
	e.chargeString(state, len(text))
	return pushValue(state, lua.LString(kv.ComputeScriptDigest([]byte(text))))
}

// newErrorReply adds the code ERR to a message of one word, as Redis does.
func (e *Engine) newErrorReply(state *lua.LState) int {
	message := strings.TrimPrefix(checkString(state, 1), "-")
	if !strings.Contains(message, " ") {
		message = "ERR " + message
	}
	return pushValue(state, e.wrapText(state, "err", message))
}

func setProtocol(state *lua.LState) int {
	if checkInteger(state, 1) != int(resp.Version2) {
		state.RaiseError("scripts support only RESP version 2")
	}
	return 0
}
