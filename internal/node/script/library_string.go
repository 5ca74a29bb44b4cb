package script

import (
	"fmt"
	"math"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// buildStringLibrary replaces that of gopher-lua, whose functions have no bound on their time or memory.
func (e *Engine) buildStringLibrary(state *lua.LState) *lua.LTable {
	return newLibrary(state, map[string]lua.LGFunction{
		"byte": listBytes, "char": e.joinBytes, "sub": sliceString, "rep": e.repeatString, "format": e.formatString,
		"find": e.findPattern, "match": e.matchPattern, "gmatch": e.iterateMatches, "gsub": e.replaceMatches,
		"len":     func(state *lua.LState) int { return pushValue(state, lua.LNumber(len(checkString(state, 1)))) },
		"reverse": e.newByteConverter(slices.Reverse[[]byte]),
		"lower":   e.newByteConverter(func(text []byte) { shiftLetters(text, 'A', 'a') }),
		"upper":   e.newByteConverter(func(text []byte) { shiftLetters(text, 'a', 'A') }),
	})
}

// resolvePosition converts a position that counts from the end if it is negative.
func resolvePosition(position int, text string) int {
	if position < 0 {
		return max(position+len(text)+1, 0)
	}
	return position
}

func sliceRange(text string, first, last int) string {
	end := min(resolvePosition(last, text), len(text))
	return text[min(max(resolvePosition(first, text), 1)-1, end):end]
}

func sliceString(state *lua.LState) int {
	return pushValue(state, lua.LString(sliceRange(checkString(state, 1), checkInteger(state, 2), checkOptionalInteger(state, 3, -1))))
}

func listBytes(state *lua.LState) int {
	first := checkOptionalInteger(state, 2, 1)
	text := sliceRange(checkString(state, 1), first, checkOptionalInteger(state, 3, first))
	for index := range len(text) {
		state.Push(lua.LNumber(text[index]))
	}
	return len(text)
}

func (e *Engine) joinBytes(state *lua.LState) int {
	buffer := e.newBuffer(state)
	for index := 1; index <= state.GetTop(); index++ {
		code := checkInteger(state, index)
		if code < 0 || code > math.MaxUint8 {
			state.ArgError(index, "invalid value")
		}
		buffer.data = append(buffer.data, byte(code))
	}
	return buffer.pushString()
}

func (e *Engine) repeatString(state *lua.LState) int {
	text, count := checkString(state, 1), max(checkInteger(state, 2), 0)
	e.chargeString(state, len(text)*count)
	return pushValue(state, lua.LString(strings.Repeat(text, count)))
}

func (e *Engine) newByteConverter(convert func([]byte)) lua.LGFunction {
	return func(state *lua.LState) int {
		buffer := e.newBuffer(state)
		buffer.addText(checkString(state, 1))
		convert(buffer.data)
		return buffer.pushString()
	}
}

// shiftLetters maps the ASCII alphabet that begins with source to that which begins with target.
func shiftLetters(text []byte, source, target byte) {
	for index, character := range text {
		if character-source < 26 {
			text[index] = character - source + target
		}
	}
}

func (e *Engine) formatString(state *lua.LState) int {
	buffer, format := e.newBuffer(state), checkString(state, 1)
	for argumentIndex := 2; ; {
		literal, rest, hasDirective := strings.Cut(format, "%")
		if buffer.addText(literal); !hasDirective {
			return buffer.pushString()
		}
		var current directive
		if format = current.parseDirective(state, rest); current.verb == '%' {
			buffer.addText("%")
			continue
		}
		buffer.addText(current.formatArgument(state, argumentIndex))
		argumentIndex++
	}
}

// directive is a conversion of string.format. precision is -1 if it has none.
type directive struct {
	flags            string
	width, precision int
	verb             byte
}

// parseDirective takes the text behind a percent sign.
func (d *directive) parseDirective(state *lua.LState, text string) (rest string) {
	rest = strings.TrimLeft(text, "-+ #0")
	d.flags, d.precision = text[:len(text)-len(rest)], -1
	if d.width, rest = cutTwoDigits(rest); strings.HasPrefix(rest, ".") {
		d.precision, rest = cutTwoDigits(rest[1:])
	}
	if rest == "" || len(d.flags) > 5 {
		state.RaiseError("invalid format")
	}
	d.verb = rest[0]
	return rest[1:]
}

func cutTwoDigits(text string) (number int, rest string) {
	for count := 0; count < 2 && text != "" && matchesClass(text[0], 'd'); count++ {
		number, text = 10*number+int(text[0]-'0'), text[1:]
	}
	return number, text
}

var quoteEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func (d *directive) formatArgument(state *lua.LState, index int) string {
	switch d.verb {
	case 'c':
		return d.padText(string([]byte{byte(checkInteger(state, index))}))
	case 'd', 'i':
		return d.formatNumber('d', int64(checkNumber(state, index)))
	case 'u':
		return d.formatUnsigned('d', convertToUnsigned(checkNumber(state, index)))
	case 'o', 'x', 'X':
		return d.formatUnsigned(d.verb, convertToUnsigned(checkNumber(state, index)))
	case 'e', 'E', 'f', 'g', 'G':
		number := checkNumber(state, index)
		if math.IsInf(number, 0) || math.IsNaN(number) {
			text := formatNumber(lua.LNumber(number))
			if d.verb == 'E' || d.verb == 'G' {
				text = strings.ToUpper(text)
			}
			return d.padText(text)
		}
		if d.precision < 0 {
			d.precision = 6
		}
		return d.formatNumber(d.verb, number)
	case 'q':
		return `"` + quoteEscaper.Replace(checkString(state, index)) + `"`
	case 's':
		text := checkString(state, index)
		if d.precision >= 0 {
			text = text[:min(d.precision, len(text))]
		}
		return d.padText(text)
	}
	state.RaiseError("invalid option '%%%c' to 'format'", d.verb)
	return ""
}

// formatUnsigned omits a sign, and the prefix of a hexadecimal 0, as C does and fmt does not.
func (d *directive) formatUnsigned(verb byte, number uint64) string {
	d.flags = strings.Map(func(flag rune) rune {
		if flag == '+' || flag == ' ' || flag == '#' && number == 0 {
			return -1
		}
		return flag
	}, d.flags)
	return d.formatNumber(verb, number)
}

func (d *directive) formatNumber(verb byte, number any) string {
	if d.precision < 0 {
		return fmt.Sprintf("%"+d.flags+"*"+string(verb), d.width, number)
	}
	return fmt.Sprintf("%"+d.flags+"*.*"+string(verb), d.width, d.precision, number)
}

// padText counts bytes, and fmt would count code points.
func (d *directive) padText(text string) string {
	padding := strings.Repeat(" ", max(d.width-len(text), 0))
	if strings.Contains(d.flags, "-") {
		return text + padding
	}
	return padding + text
}

// convertToUnsigned returns the two's complement of a negative number.
func convertToUnsigned(number float64) uint64 {
	if number >= 1<<63 && number < 1<<64 {
		return uint64(number)
	}
	return uint64(int64(number))
}
