package script

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// repeatFormat formats each number below count.
func repeatFormat(format string, count int) string {
	var text strings.Builder
	for number := range count {
		fmt.Fprintf(&text, format, number)
	}
	return text.String()
}

// countSearchedConstants returns the number of constants that the compiler has added to the main function of source.
func countSearchedConstants(t *testing.T, source string) (count int) {
	require.NoError(t, NewScript([]byte(source)).parseSource(func(statements []ast.Stmt, _ []placeholder) error {
		prototype, err := lua.Compile(statements, chunkName)
		if err == nil {
			count = len(prototype.Constants)
		}
		return err
	}))
	return count
}

// The time of a compilation is proportional to the size of the source times the number of constants.
func TestCompilerGetsFewConstants(t *testing.T) {
	const maxCount = 256 + 10
	for _, format := range []string{"%d,", "'%d',", "k%d=0,", "-%d,", "KEYS.k%d,", "g%d,", "KEYS:m%d(),"} {
		require.Less(t, countSearchedConstants(t, "return {"+repeatFormat(format, 6000)+"}"), maxCount, format)
	}
	for _, format := range []string{"g%d=0 ", "do local g%d end type(g%[1]d) ", "for g%d=0,0 do end type(g%[1]d) ", "type(function(g%d) end, g%[1]d) "} {
		require.Less(t, countSearchedConstants(t, repeatFormat(format, 2000)), maxCount, format)
	}
	require.Less(t, countSearchedConstants(t, "return {"+repeatFormat(repeatFormat("%d/-1%%[1]d,", 80), 80)+"}"), maxCount)
}

func TestManyConstantsExceedNoLimit(t *testing.T) {
	engine, limits := NewEngine(), untimedLimits
	prefix := "local sum, _ = 0, {" + repeatFormat("'filler %d',", maxInlineCount) + "} "
	for name, test := range map[string]struct{ source, expected string }{
		"locals":    {repeatFormat("do local v%d = 1 sum = sum + v%[1]d end ", 1500) + "return sum", ":1500\r\n"},
		"methods":   {"local t = {} for i = 0, 1499 do t['m' .. i] = function(self, n) sum = sum + (self == t and n - i) + 1 end end " + repeatFormat("t:m%d(%[1]d) ", 1500) + "return sum", ":1500\r\n"},
		"globals":   {"if not KEYS then return {" + repeatFormat("g%d,", 1500) + "} end return type(redis)", "$5\r\ntable\r\n"},
		"registers": {"return select('#', " + strings.Repeat("7,", 194) + "7)", ":195\r\n"},
	} {
		reply, _ := runSource(engine, limits, prefix+test.source)
		require.Equal(t, test.expected, reply, name)
	}
}

func TestPooledLiteralsActLikeConstants(t *testing.T) {
	engine, limits := NewEngine(), untimedLimits
	reply, _ := runSource(engine, limits, "local t = {"+repeatFormat("%d,", 12_000)+"} for i = 1, #t do assert(t[i] == i - 1) end return #t")
	require.Equal(t, ":12000\r\n", reply)

	inlineCount := maxInlineCount
	t.Cleanup(func() { maxInlineCount = inlineCount })
	for _, source := range []string{
		"return {1, 'a', -2, 2 ^ 3, 7 % 4, 'x' .. 1, #'abc', not 0}", "return tostring(1 / -0)", "return ('a'):rep(3)",
		"local t = {a = 1, ['b'] = 2, [3] = 4, 5} t.c, t[7] = 6, 8 return {t.a, t.b, t[3], t[1], t.c, t[7]}",
		"local sum = 0 for i = 10, '1', -3 do sum = sum + i end return sum", "return {nil or 'a', 1 and 2, false and 3 or 4, 1 < 2, 'a' == 'a'}",
		"while 1 do if 'a' then break end end repeat until 1 return select('#', 1, 2)",
		"local t = {} function t.f() return 1, 'b' end function t:g() return 3 end return {t:g(), t.f()}",
		"return {" + repeatFormat("%d,", 50) + "}", "return {" + repeatFormat("%d,", 101) + "k = 1}", "return {pcall(error, 'text')}",
		"local t = {n = 1} function t:f(...) self.n = self.n + select('#', ...) return self, ... end local u = t:f():f(t:f(1, 2)) return {u.n, ('a'):upper():rep(2)}",
		"local function f(a, ...) a = a:rep(2) return a:len(), ... end return {f('ab', 1, 2)}",
		"local n = 0 repeat local done = n > 2 n = n + 1 until done for k, v in ipairs{5} do n = n + k + v end return n",
		"do local type = 1 end local tostring = tostring return tostring(type(2 * -3 + 4 / 8))",
		"return {select(2, pcall(function()\n return missing end)), select(2, pcall(function()\n\n missing = 1 end))}",
		"return {select(2, pcall(function()\n return KEYS.none:f() end)), select(2, pcall(function()\n\n return KEYS:f() end))}",
	} {
		maxInlineCount = inlineCount
		expected, hasFailed := runSource(engine, limits, source)
		require.False(t, hasFailed, "%s: %s", source, expected)
		maxInlineCount = 0
		actual, _ := runSource(engine, limits, source)
		require.Equal(t, expected, actual, source)
	}
}
