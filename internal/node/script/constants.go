package script

import (
	"fmt"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// The compiler searches the constants of a function linearly for each literal, global variable and method, which takes
// quadratic time and cannot be interrupted. So only the first literals remain constants, and the names are limited.
const (
	constantName = "(constant)"
	// poolIndexBase splits the index of a pooled literal into two small constants.
	poolIndexBase = 128
	maxNameCount  = 1000
)

// maxInlineLiteralCount is the number of distinct literals that a script keeps outside its pool.
var maxInlineLiteralCount = 256

// constantPool holds the further literals of a script.
type constantPool struct {
	values         []lua.LValue
	inlineLiterals map[lua.LValue]struct{}
	names          map[string]struct{}
}

// rewriteLiteral returns literal, whose value is given, or a call that returns that value.
func (p *constantPool) rewriteLiteral(literal ast.Expr, value lua.LValue) ast.Expr {
	if p.inlineLiterals == nil {
		p.inlineLiterals = map[lua.LValue]struct{}{}
	}
	if _, isInline := p.inlineLiterals[value]; isInline || len(p.inlineLiterals) < maxInlineLiteralCount {
		p.inlineLiterals[value] = struct{}{}
		return literal
	}
	index := len(p.values)
	p.values = append(p.values, value)
	return newCall(constantName, literal, newNumber(index/poolIndexBase, literal), newNumber(index%poolIndexBase, literal))
}

// countName takes the name of a variable or a method.
func (p *constantPool) countName(name string, position ast.PositionHolder) {
	if p.names == nil {
		p.names = map[string]struct{}{}
	}
	if p.names[name] = struct{}{}; len(p.names) > maxNameCount {
		panic(fmt.Sprintf("%s:%d: chunk uses more than %d distinct names of variables and methods", chunkName, position.Line(), maxNameCount))
	}
}

// getPooledLiteral takes the two parts of an index.
func (e *Engine) getPooledLiteral(state *lua.LState) int {
	return pushValue(state, e.pooledLiterals[state.CheckInt(1)*poolIndexBase+state.CheckInt(2)])
}
