package script

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	lua "github.com/yuin/gopher-lua"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// runSource gives every command the reply OK.
// untimedLimits make the result of a script independent of the host's speed.
var untimedLimits = Limits{Duration: time.Hour, AllocatedSize: BackgroundLimits.AllocatedSize}

func runSource(engine *Engine, limits Limits, source string) (reply string, hasFailed bool) {
	call := Call{Script: NewScript([]byte(source)), Version: resp.Version2}
	if err := call.Script.Compile(); err != nil {
		return string(resp.AppendError(nil, err.Error())), true
	}
	call.ExecuteCommand = func(output []byte, _ [][]byte) []byte { return resp.AppendSimpleString(output, "OK") }
	engine.ResetBudget(limits)
	output, hasFailed := engine.RunScript(nil, &call)
	return string(output), hasFailed
}

func requireFailure(t *testing.T, engine *Engine, limits Limits, source, expected string) {
	t.Helper()
	reply, hasFailed := runSource(engine, limits, source)
	require.True(t, hasFailed, "%.200s", source)
	require.Contains(t, reply, expected, "%.200s", source)
	reply, _ = runSource(engine, untimedLimits, "return {pcall(string.rep, 'a', 2)}")
	require.Equal(t, "*2\r\n:1\r\n$2\r\naa\r\n", reply, "after %.200s", source)
}

func TestEndlessScriptsExhaustTheirTime(t *testing.T) {
	engine := NewEngine()
	for _, source := range []string{
		"while true do end",
		"local function f() return f() end f()",
		"while true do xpcall(function() while true do end end, function() while true do end end) end",
		"string.find(('a'):rep(60), ('a*'):rep(30) .. 'b')",
		"string.gsub(('('):rep(1e6), '%b()', '')",
		"local unit = 'ab' .. ('c'):rep(18) return string.find(unit:rep(200000), unit:rep(100000) .. 'x')",
		"string.gsub(('a'):rep(1e5), '(x?)', ('%1'):rep(1e5))",
		"string.match(('a'):rep(1e6), '[' .. ('b'):rep(1e6) .. ']')",
		"local t, s = {}, ('a'):rep(1e6) for i = 1, 1e4 do t[i] = s end table.sort(t)",
	} {
		requireFailure(t, engine, Limits{Duration: 20 * time.Millisecond, AllocatedSize: 1 << 30}, source, "budget of 20ms")
	}
}

func TestGrowingScriptsExhaustTheirMemory(t *testing.T) {
	const budgetSize = 4 << 20
	engine := NewEngine()
	for _, statement := range []string{
		"s = s .. s", "s = s:rep(2)", "s = table.concat({s, s})", "s = s:gsub('.+', '%0%0')", "s = ('%s%s'):format(s, s)", "s = cjson.encode({s, s})",
		"t[i * 1.5] = i", "t['k' .. i] = i", "t = {t}", "t = {[60000] = t}", "t = {t, unpack(list)}", "t[i] = s:upper()",
		"local u = {} u[60000] = t t = u", "local u = {} u.a = t t = u", "local u = {} u[1] = t t = u", "t = rawset({}, 60000, t)",
		"local u = {} table.insert(u, 60000, t) t = u", "local u = {t} setmetatable({}, {__newindex = u})[60000] = 1 t = u",
		"local u = t t = function() return u end", "local u = t local function f() return u end t = f",
		"t = {t, pcall(error, s)}", "t = {t, redis.call('ping')}", "t = {t, cjson.decode('[{\"a\":1},[1]]')}", "t = {t, s:gmatch('a')}",
		"t = {t, t} if i == 40 then return t end",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		source := fmt.Sprintf("local s, t = ('a'):rep(1000), {} local list = {s:byte(1, -1)} for i = 1, 1e9 do %s end", statement)
		requireFailure(t, engine, Limits{Duration: time.Hour, AllocatedSize: budgetSize}, source, "allocated bytes")
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(3*budgetSize), statement)
	}
}

func TestErrorAfterTailCallsAllocatesNoTraceback(t *testing.T) {
	engine := NewEngine()
	for _, call := range []string{"f()", "assert(pcall(f))"} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		requireFailure(t, engine, Limits{Duration: 100 * time.Millisecond, AllocatedSize: 1 << 20}, "local function f() return f() end "+call, "budget")
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20), call)
	}
}

func TestRaisedErrorsOfATransactionExhaustItsMemory(t *testing.T) {
	engine, call := NewEngine(), Call{Script: NewScript([]byte("error('" + strings.Repeat("x", 4000) + "')"))}
	require.NoError(t, call.Script.Compile())
	engine.ResetBudget(Limits{Duration: time.Hour, AllocatedSize: 1 << 20})
	var output []byte
	for count := 0; count < 1000 && engine.ChargeBudget(0) == nil; count++ {
		output, _ = engine.RunScript(output, &call)
	}
	require.Less(t, len(output), 1<<20)
}

func TestScriptsBeyondALimitFail(t *testing.T) {
	engine := NewEngine()
	for source, expected := range map[string]string{
		"local function f() return 1 + f() end f()":                                 "stack overflow",
		"local function f() ('a'):gsub('a', f) end f()":                             "stack overflow",
		"local function f() assert(pcall(f)) end f()":                               "pcall is nested",
		"return setmetatable({}, {__index = function(t, k) return t[k] + 1 end}).a": "stack overflow",
		"return ('a'):rep(1e5):byte(1, -1)":                                         "overflow",
		"return unpack({}, 1, 1e9)":                                                 "too many results",
		"return ('a'):rep(1e18)":                                                    "exceeds the limit",
		"return ('a'):rep(300):match(('a?'):rep(300))":                              "pattern too complex",
		"local t = {} t[65535] = 1 t[#t + 1] = 1":                                   "a list exceeds",
		"local t = {} t[1] = t return t":                                            "levels of tables",
		"return " + strings.Repeat("{", 30000) + strings.Repeat("}", 30000):         "syntax levels",
		"return " + strings.Repeat("'a' .. ", 300) + "1":                            "Error compiling",
		"#!lua flags=no-writes\nreturn 1":                                           "not supported",
	} {
		requireFailure(t, engine, untimedLimits, source, expected)
	}
}

func TestScriptsReachNothingOutsideAndLeaveNothingBehind(t *testing.T) {
	engine := NewEngine()
	reply, _ := runSource(engine, untimedLimits, "local t = {} for name in pairs(_G) do t[#t + 1] = name end table.sort(t) return {ok = table.concat(t, ' ')}")
	require.Equal(t, "+ARGV KEYS _G _VERSION assert bit cjson error getmetatable ipairs math next pairs pcall rawequal rawget rawset "+
		"redis select server setmetatable string table tonumber tostring type unpack xpcall\r\n", reply)
	for _, source := range []string{
		"x = 1", "redis = 1", "_G.x = 1", "math.pi, math.huge = 3, 4", "function string.f() end", "function table:f() end", "rawset(_G, 'x', 1)",
		"table.insert(bit, 1)", "setmetatable(cjson, nil)", "setmetatable({}, {__newindex = redis}).call = 1",
	} {
		requireFailure(t, engine, untimedLimits, source, "readonly table")
	}
	for _, source := range []string{"getmetatable('').__index = nil", "getmetatable(_G).x = 1", "setmetatable('', {})", "setmetatable(cjson.null, {})"} {
		requireFailure(t, engine, untimedLimits, source, "ERR")
	}
}

// collectTables adds value and the tables that it refers to, directly or not.
func collectTables(value lua.LValue, tables map[*lua.LTable]bool) {
	if table, isTable := value.(*lua.LTable); isTable && !tables[table] {
		tables[table] = true
		collectTables(table.Metatable, tables)
		table.ForEach(func(_, field lua.LValue) { collectTables(field, tables) })
	}
}

func TestNoTableThatOutlastsAScriptIsWritable(t *testing.T) {
	engine, tables := NewEngine(), map[*lua.LTable]bool{}
	collectTables(engine.states[0].Env, tables)
	require.Greater(t, len(tables), 10)
	for table := range tables {
		// A defect of the compiler can give a script any of them, and the functions that replace operators.
		engine.globals.RawSetString("shared", table)
		engine.globals.RawSetString("environment", engine.states[0].Env)
		for _, source := range []string{
			"shared.tonumber = 1", "shared.__index = 1", "rawset(shared, 'x', 1)", "table.insert(shared, 1)", "setmetatable(shared, nil)",
			"setmetatable({}, {__newindex = shared}).x = 1", "environment['(extend)'](shared, 1, 1)", "environment['(append)'](shared, 0, {1})",
		} {
			requireFailure(t, engine, untimedLimits, source, "readonly table")
		}
	}
}

func TestPowerIsCorrectlyRounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		base, count := math.Exp(4*random.Float64()-2), 1+random.IntN(300)
		exact := new(big.Float).SetPrec(400).SetInt64(1)
		for range count {
			exact.Mul(exact, big.NewFloat(base))
		}
		expected, _ := exact.Float64()
		require.True(t, expected == computePower(base, float64(count)), "%v^%d", base, count)
		expected, _ = exact.Quo(big.NewFloat(1), exact).Float64()
		require.True(t, expected == computePower(base, float64(-count)), "%v^-%d", base, count)
		require.True(t, math.Sqrt(base) == computePower(base, 0.5), "%v^0.5", base)
	}
}

func TestCacheKeepsTheScriptsThatAreUsed(t *testing.T) {
	var cache Cache
	used, unused := cache.AddScript([]byte("used")), cache.AddScript([]byte("unused"))
	for index := range maxCachedCount {
		cache.AddScript(fmt.Append(nil, index))
		require.Same(t, used, cache.FindScript(used.Digest))
	}
	require.Nil(t, cache.FindScript(unused.Digest))
}

func FuzzRunScript(f *testing.F) {
	f.Add("local a, t = 1, {x = {2}} t.x[a], a = a .. 'b', #t return {pcall(redis.call, 'get', t)}")
	f.Add("for k in ('a b'):gmatch('%w+') do return cjson.decode(cjson.encode({('%5.1s'):format(k), bit.tohex(1)})) end")
	engine := NewEngine()
	f.Fuzz(func(t *testing.T, source string) {
		reply, _ := runSource(engine, Limits{Duration: time.Millisecond, AllocatedSize: 1 << 20}, source)
		_, size, err := resp.ParseReply([]byte(reply))
		require.NoError(t, err)
		require.Len(t, reply, size)
		require.Zero(t, engine.protectedDepth+engine.states[0].GetTop())
	})
}
