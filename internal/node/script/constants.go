package script

import (
	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// The compiler searches the constants of a function linearly for each literal, global variable and method, which takes
// quadratic time and cannot be interrupted. So it gets only the first ones. Each further one is compiled as a read of the
// global placeholderName, whose instruction resolvePlaceholders replaces by a load of the constant.
const (
	placeholderName = "(constant)"
	globalsName     = "(globals)"
)

// maxInlineCount bounds each constantSet.
var maxInlineCount = 256

// constantSet holds constants that the compiler gets for one function.
type constantSet map[any]struct{}

// addConstant returns false if key needs a placeholder.
func (s constantSet) addConstant(key any) (isInline bool) {
	if _, isInline = s[key]; !isInline && len(s) < maxInlineCount {
		s[key], isInline = struct{}{}, true
	}
	return isInline
}

// functionConstants counts the names apart from the literals, so that a large table does not slow the calls that follow it.
type functionConstants struct{ literals, names constantSet }

func newFunctionConstants() functionConstants { return functionConstants{constantSet{}, constantSet{}} }

// placeholder is a node whose instruction must be replaced. The line is all that the compiler keeps of a node, so
// numberPlaceholders sets it to the complement of the placeholder's index.
type placeholder struct {
	node ast.Expr
	line int
	// value is nil for the receiver of a method.
	value lua.LValue
}

func (r *rewriter) addPlaceholder(node ast.Expr, value lua.LValue) ast.Expr {
	r.placeholders = append(r.placeholders, placeholder{node: node, line: node.Line(), value: value})
	return node
}

func (r *rewriter) newConstant(value lua.LValue, position ast.PositionHolder) ast.Expr {
	return r.addPlaceholder(newName(placeholderName, position), value)
}

func (r *rewriter) rewriteLiteral(literal ast.Expr, value lua.LValue) ast.Expr {
	if r.constants.literals.addConstant(value) {
		return literal
	}
	return r.newConstant(value, literal)
}

func (r *rewriter) rewriteVariable(node *ast.IdentExpr) ast.Expr {
	if r.locals.containsName(node.Value) || r.constants.names.addConstant(node.Value) {
		return node
	}
	return copyPosition(&ast.AttrGetExpr{Object: newName(globalsName, node), Key: r.newConstant(lua.LString(node.Value), node)}, node)
}

// rewriteMethod may replace "receiver:name(arguments)" by "name(#receiver, arguments)". That puts the name and the
// receiver into the registers that OP_SELF writes, and resolvePlaceholders replaces the "#" by that instruction.
func (r *rewriter) rewriteMethod(node *ast.FuncCallExpr) {
	if node.Receiver == nil || r.constants.names.addConstant(node.Method) {
		return
	}
	receiver := r.addPlaceholder(copyPosition(&ast.UnaryLenOpExpr{Expr: node.Receiver}, node), nil)
	node.Func, node.Args = r.newConstant(lua.LString(node.Method), node), append([]ast.Expr{receiver}, node.Args...)
	node.Receiver, node.Method = nil, ""
}

// limitFolding counts an operation on two numbers, whose result the compiler would add to the constants.
func (r *rewriter) limitFolding(node *ast.ArithmeticOpExpr) {
	if operand := findNumber(&node.Rhs); operand != nil && findNumber(&node.Lhs) != nil && !r.constants.literals.addConstant(node) {
		if number, isValid := parseNumber((*operand).(*ast.NumberExpr).Value); isValid {
			*operand = r.newConstant(number, *operand)
		}
	}
}

// findNumber returns the literal behind any signs of expression, or nil.
func findNumber(expression *ast.Expr) *ast.Expr {
	switch node := (*expression).(type) {
	case *ast.NumberExpr:
		return expression
	case *ast.UnaryMinusOpExpr:
		return findNumber(&node.Expr)
	}
	return nil
}

func numberPlaceholders(placeholders []placeholder) {
	for index := range placeholders {
		placeholders[index].node.SetLine(^index)
	}
}

// The fields of an instruction are the opcode, A, and either C and B or Bx, from the high bits to the low ones.
const (
	opcodeShift, fieldAShift, fieldCShift = 26, 18, 9
	fieldAMask, fieldBMask                = 0xff, 0x1ff
)

// resolvePlaceholders also restores the lines of prototype and of its nested functions.
func resolvePlaceholders(prototype *lua.FunctionProto, placeholders []placeholder) {
	for offset, line := range prototype.DbgSourcePositions {
		if line >= 0 {
			continue
		}
		current, instruction := &placeholders[^line], &prototype.Code[offset]
		prototype.DbgSourcePositions[offset] = current.line
		switch register := *instruction >> fieldAShift & fieldAMask; int(*instruction >> opcodeShift) {
		case lua.OP_GETGLOBAL:
			*instruction = uint32(lua.OP_LOADK)<<opcodeShift | register<<fieldAShift | uint32(len(prototype.Constants))
			prototype.Constants = append(prototype.Constants, current.value)
		case lua.OP_LEN:
			*instruction = uint32(lua.OP_SELF)<<opcodeShift | (register-1)<<fieldAShift | (register-1)<<fieldCShift | *instruction&fieldBMask
		}
	}
	for _, nested := range prototype.FunctionPrototypes {
		resolvePlaceholders(nested, placeholders)
	}
}
