package script

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// repeatFormat formats each number below count.
func repeatFormat(format string, count int) string {
	var text strings.Builder
	for number := range count {
		fmt.Fprintf(&text, format, number)
	}
	return text.String()
}

// The time of a compilation is proportional to the size of the source times the number of constants.
func TestCompilerGetsFewConstants(t *testing.T) {
	for _, format := range []string{"%d,", "'%d',", "k%d=0,", "-%d,", "KEYS.k%d,"} {
		script := NewScript([]byte("return {" + repeatFormat(format, 6000) + "}"))
		require.NoError(t, script.Compile())
		require.Less(t, len(script.compiled.Load().prototype.Constants), maxInlineLiteralCount+poolIndexBase+10, format)
	}
	for _, format := range []string{"g%d,", "KEYS:m%d(),"} {
		script := NewScript([]byte("return {" + repeatFormat(format, maxNameCount+1) + "}"))
		require.ErrorContains(t, script.CheckSyntax(), "more than 1000 distinct names")
		require.ErrorContains(t, script.Compile(), "more than 1000 distinct names")
	}
}

func TestPooledLiteralsActLikeConstants(t *testing.T) {
	engine, limits := NewEngine(), Limits{Duration: time.Hour, AllocatedSize: BackgroundLimits.AllocatedSize}
	reply, _ := runSource(engine, limits, "local t = {"+repeatFormat("%d,", 12_000)+"} for i = 1, #t do assert(t[i] == i - 1) end return #t")
	require.Equal(t, ":12000\r\n", reply)

	prefix := "local _ = {" + repeatFormat("'filler %d',", maxInlineLiteralCount) + "} "
	for _, source := range []string{
		"return {1, 'a', -2, 2 ^ 3, 7 % 4, 'x' .. 1, #'abc', not 0}", "return tostring(1 / -0)", "return ('a'):rep(3)",
		"local t = {a = 1, ['b'] = 2, [3] = 4, 5} t.c, t[7] = 6, 8 return {t.a, t.b, t[3], t[1], t.c, t[7]}",
		"local sum = 0 for i = 10, '1', -3 do sum = sum + i end return sum", "return {nil or 'a', 1 and 2, false and 3 or 4, 1 < 2, 'a' == 'a'}",
		"while 1 do if 'a' then break end end repeat until 1 return select('#', 1, 2)",
		"local t = {} function t.f() return 1, 'b' end function t:g() return 3 end return {t:g(), t.f()}",
		"return {" + repeatFormat("%d,", 50) + "}", "return {" + repeatFormat("%d,", 101) + "k = 1}", "return {pcall(error, 'text')}",
	} {
		expected, hasFailed := runSource(engine, limits, source)
		require.False(t, hasFailed, "%s: %s", source, expected)
		actual, _ := runSource(engine, limits, prefix+source)
		require.Equal(t, expected, actual, source)
	}
}
