package redisclients_test

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// luaGrammar has the productions of statements, expressions, numbers and variables. The first of each ends a recursion.
var luaGrammar = map[string][]string{
	"S": {
		"V = E", "V, V = E, E", "V, V, V = E", "local a = E", "local b, c = E", "f(E, E)", "S S", "S S S", "if E then S else S end",
		"if E then S elseif E then S end", "for i = 1, 2 do S if E then break end n = n + i end", "for _, c in ipairs({E, E}) do S end",
		"repeat S n = n + 1 until E or n > 3", "while n < 9 and (E) do n = n + 1 S end", "pcall(function() S error() end)",
		"do local function g(...) S return E, ... end local x, y = g(E, E) V, V = x, y end",
		"do local c = E closures[#closures + 1] = function() return c end S end",
		"for i = 1, 2 do if E then local x = E closures[#closures + 1] = function() return x, i end break end end",
		"for _, i in ipairs({1, 2}) do do local x = E closures[#closures + 1] = function() x = not x return x, i end if E then break end end S end",
		"while true do if E then local x = E local function g() return x end closures[#closures + 1] = g break end break end",
		"repeat local y = E do local x = E closures[#closures + 1] = function() return x, y end if E then break end end S until true",
	},
	"E": {
		"V", "V", "nil", "true", "false", "N", "E and E", "E or E", "(E or E) and E", "(E and E)", "not (E)", "(E) == (E)", "(E) ~= (E)", "N < N", "N >= N",
		"f(E, E)", "(f(E, E))", "t:m(E)", "N .. 's' .. N", "{E, x = E, E}", "({E, E})[2]", "(function() return E end)()",
	},
	"N": {"n", "1", "2.5", "N + N", "(N * N + 1)", "(1 + - N)", "(N - N) % 3", "((E) and N or N)", "select('#', E, E)"},
	"V": {"a", "b", "c", "t.x", "t[1]", "t[n]"},
}

var nonterminalPattern = regexp.MustCompile(`[SENV]`)

func expandGrammar(random *rand.Rand, text string, depth int) string {
	return nonterminalPattern.ReplaceAllStringFunc(text, func(symbol string) string {
		productions := luaGrammar[symbol]
		if depth <= 0 && symbol != "V" {
			productions = productions[:1]
		}
		return expandGrammar(random, productions[random.IntN(len(productions))], depth-1)
	})
}

// The compiler of gopher-lua has had defects in ordinary constructs.
func TestRandomScriptsMatchValkey(t *testing.T) {
	const template = `local calls, closures, n, a, b, c = {}, {}, 0, 1, false, 'c'
		local function f(...) calls[#calls + 1] = type((...)) return ... end
		local t = {m = function(_, ...) return ... end}
		S S S
		for _, closure in ipairs(closures) do calls[#calls + 1] = {(f(closure()))} end
		return {{a}, {b}, {c}, {t.x}, {t[1]}, type(a), type(b), type(c), n, calls}`
	forEachServer(t, func(t *testing.T, seed uint64, exchange func(...[]string) (expected, actual []string)) {
		random := rand.New(rand.NewPCG(seed, 3))
		var commands [][]string
		for index := range 500 {
			commands = append(commands, []string{"EVAL", expandGrammar(random, template, 2+index/200), "0"})
		}
		expected, actual := exchange(commands...)
		for index, command := range commands {
			require.Equal(t, expected[index], actual[index], command[1])
		}
	})
}

// The scripts return their elements, because a loop over them can exceed the time budget on an overloaded host.
func TestLargeConstructorsMatchValkey(t *testing.T) {
	forEachServer(t, func(t *testing.T, _ uint64, exchange func(...[]string) (expected, actual []string)) {
		for _, length := range []int{25_549, 25_550, 25_551, 25_552, 25_600, 32_000} {
			for _, last := range []string{"2", "unpack({2, 3})", "x = 2"} {
				source := "local list = {" + strings.Repeat("1,", length-1) + last + "} return {list, #list, next(list, #list)}"
				expected, actual := exchange([]string{"EVAL", source, "0"})
				require.Equal(t, expected, actual, "%d elements that end with %s", length, last)
			}
		}
	})
}
