package script

import (
	"fmt"
	"slices"
	"strconv"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// The library has no limit on memory. So each operator that allocates is replaced, before compilation, by a call of a
// function of operators.go, which charges the budget. No source can spell their names.
const (
	concatName = "(concat)"
	assignName = "(assign)"
	extendName = "(extend)"
	appendName = "(append)"
	chargeName = "(charge)"
)

// The library computes "%" by fmod, so its 1 % 0.1 is nearly 0.1, and that of Lua is 0. Its "^" is inexact.
const (
	moduloName = "(modulo)"
	powerName  = "(power)"
)

var operatorNames = map[string]string{"%": moduloName, "^": powerName}

// maxConstructorLength elements are what the library compiles correctly. It stores later ones at wrong indexes.
var maxConstructorLength = 511 * lua.FieldsPerFlush

// maxSyntaxDepth bounds the stack and the time of the compiler.
const maxSyntaxDepth = 400

// rewriter counts the functions that it has rewritten in functionCount.
type rewriter struct {
	depth, functionCount int
	locals               localScope
	// constants are those of the current function.
	constants    functionConstants
	placeholders []placeholder
}

// rewriteChunk returns the statements to compile, and the argument of resolvePlaceholders.
func rewriteChunk(statements []ast.Stmt) ([]ast.Stmt, []placeholder) {
	r := rewriter{locals: localScope{counts: map[string]int{}}, constants: newFunctionConstants()}
	statements = r.rewriteBlock(statements)
	numberPlaceholders(r.placeholders)
	return statements, r.placeholders
}

func (r *rewriter) enterNode(node ast.PositionHolder) (leave func()) {
	if r.depth++; r.depth > maxSyntaxDepth {
		panic(fmt.Sprintf("%s:%d: chunk has more than %d syntax levels", chunkName, node.Line(), maxSyntaxDepth))
	}
	return func() { r.depth-- }
}

func copyPosition[T ast.PositionHolder](node T, source ast.PositionHolder) T {
	node.SetLine(source.Line())
	node.SetLastLine(max(source.Line(), source.LastLine()))
	return node
}

func newName(name string, position ast.PositionHolder) ast.Expr {
	return copyPosition(&ast.IdentExpr{Value: name}, position)
}

func limitToOneValue(expression ast.Expr) {
	switch node := expression.(type) {
	case *ast.FuncCallExpr:
		node.AdjustRet = true
	case *ast.Comma3Expr:
		node.AdjustRet = true
	}
}

// newCall passes and returns exactly one value for each expression.
func newCall(name string, position ast.PositionHolder, arguments ...ast.Expr) ast.Expr {
	limitToOneValue(arguments[len(arguments)-1])
	return copyPosition(&ast.FuncCallExpr{Func: newName(name, position), Args: arguments, AdjustRet: true}, position)
}

func newCallStatement(name string, position ast.PositionHolder, arguments ...ast.Expr) ast.Stmt {
	return copyPosition(&ast.FuncCallStmt{Expr: newCall(name, position, arguments...)}, position)
}

// rewriteBlock takes the variables that a loop or a function declares for the block.
func (r *rewriter) rewriteBlock(statements []ast.Stmt, variableNames ...string) []ast.Stmt {
	defer r.locals.enterBlock(variableNames...)()
	return r.rewriteStatements(statements)
}

func (r *rewriter) rewriteStatements(statements []ast.Stmt) (rewritten []ast.Stmt) {
	for _, statement := range statements {
		rewritten = append(rewritten, r.rewriteStatement(statement)...)
	}
	return rewritten
}

func (r *rewriter) rewriteStatement(statement ast.Stmt) []ast.Stmt {
	defer r.enterNode(statement)()
	previousFunctionCount, isLoop := r.functionCount, false
	switch statement.(type) {
	case *ast.WhileStmt, *ast.RepeatStmt, *ast.NumberForStmt, *ast.GenericForStmt:
		isLoop = true
	}
	switch node := statement.(type) {
	case *ast.AssignStmt:
		r.rewriteList(node.Lhs)
		r.rewriteList(node.Rhs)
		statement = expandAssignment(node)
	case *ast.FuncDefStmt:
		return r.rewriteStatement(convertDefinition(node))
	case *ast.LocalAssignStmt:
		r.locals.declareNames(node.Names)
		// The parser sets the last line only for "local function", whose name is visible in its body.
		if node.LastLine() != 0 {
			r.rewriteFunction(node.Exprs[0].(*ast.FunctionExpr))
			return []ast.Stmt{node, newCallStatement(chargeName, node, newName(node.Names[0], node))}
		}
		r.rewriteList(node.Exprs)
	case *ast.FuncCallStmt:
		r.rewriteExpressions(&node.Expr)
	case *ast.DoBlockStmt:
		node.Stmts = r.rewriteBlock(node.Stmts)
	case *ast.WhileStmt:
		r.rewriteExpressions(&node.Condition)
		exit := copyPosition(&ast.IfStmt{Condition: node.Condition, Else: []ast.Stmt{copyPosition(&ast.BreakStmt{}, node)}}, node)
		node.Condition, node.Stmts = copyPosition(&ast.TrueExpr{}, node), append([]ast.Stmt{newLoopStart(node), exit}, r.rewriteBlock(node.Stmts)...)
	case *ast.RepeatStmt:
		defer r.locals.enterBlock()() // The condition can use the variables of the body.
		node.Stmts = append([]ast.Stmt{newLoopStart(node)}, r.rewriteStatements(node.Stmts)...)
		r.rewriteExpressions(&node.Condition)
	case *ast.IfStmt:
		r.rewriteExpressions(&node.Condition)
		node.Then, node.Else = r.rewriteBlock(node.Then), r.rewriteBlock(node.Else)
	case *ast.NumberForStmt:
		r.rewriteExpressions(&node.Init, &node.Limit, &node.Step)
		convertToNumbers(&node.Init, &node.Limit, &node.Step)
		node.Stmts = r.rewriteBlock(node.Stmts, node.Name)
	case *ast.GenericForStmt:
		r.rewriteList(node.Exprs)
		node.Stmts = append([]ast.Stmt{newLoopStart(node)}, r.rewriteBlock(node.Stmts, node.Names...)...)
		statement = expandIterator(node)
	case *ast.GotoStmt:
		panic(fmt.Sprintf("%s:%d: Lua 5.1 has no goto", chunkName, node.Line()))
	case *ast.ReturnStmt:
		r.rewriteList(node.Exprs)
	}
	if isLoop && r.functionCount > previousFunctionCount {
		statement = closeUpvaluesAfter(statement)
	}
	return []ast.Stmt{statement}
}

func (r *rewriter) rewriteFunction(node *ast.FunctionExpr) {
	outerConstants := r.constants
	r.constants = newFunctionConstants()
	node.Stmts = r.rewriteBlock(node.Stmts, node.ParList.Names...)
	r.constants, r.functionCount = outerConstants, r.functionCount+1
}

// closeUpvaluesAfter returns "do local v; if false then return function() return v end end; loop end". The library's break can leave a
// closure attached to a register that later code reuses. The end of a block with a captured variable detaches all higher registers.
func closeUpvaluesAfter(loop ast.Stmt) ast.Stmt {
	const name = "(captured)"
	newReturn := func(value ast.Expr) []ast.Stmt {
		return []ast.Stmt{copyPosition(&ast.ReturnStmt{Exprs: []ast.Expr{value}}, loop)}
	}
	closure := copyPosition(&ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: newReturn(newName(name, loop))}, loop)
	return copyPosition(&ast.DoBlockStmt{Stmts: []ast.Stmt{
		copyPosition(&ast.LocalAssignStmt{Names: []string{name}}, loop),
		copyPosition(&ast.IfStmt{Condition: copyPosition(&ast.FalseExpr{}, loop), Then: newReturn(closure)}, loop),
		loop,
	}}, loop)
}

// newLoopStart returns a statement without effect. The library miscompiles a loop whose first instruction is a jump.
func newLoopStart(loop ast.Stmt) ast.Stmt {
	return copyPosition(&ast.LocalAssignStmt{Names: []string{"(loop start)"}}, loop)
}

// expandIterator gives a loop exactly three operands. In "for k, v in next, t", the library would take the third from a stale register.
func expandIterator(node *ast.GenericForStmt) ast.Stmt {
	operands := copyPosition(&ast.LocalAssignStmt{Names: []string{"(iterator)", "(state)", "(control)"}, Exprs: node.Exprs}, node)
	node.Exprs = nil
	for _, name := range operands.Names {
		node.Exprs = append(node.Exprs, newName(name, node))
	}
	return copyPosition(&ast.DoBlockStmt{Stmts: []ast.Stmt{operands, node}}, node)
}

// convertToNumbers adds 0 to the bounds of a loop. Lua accepts a string there, such as ARGV[1], and the library does not.
func convertToNumbers(expressions ...*ast.Expr) {
	for _, expression := range expressions {
		if operand := *expression; operand != nil {
			*expression = copyPosition(&ast.ArithmeticOpExpr{Operator: "+", Lhs: operand, Rhs: copyPosition(&ast.NumberExpr{Value: "0"}, operand)}, operand)
		}
	}
}

// convertDefinition returns the assignment that "function name() end" stands for.
func convertDefinition(node *ast.FuncDefStmt) ast.Stmt {
	target := node.Name.Func
	if target == nil {
		target = copyPosition(&ast.AttrGetExpr{Object: node.Name.Receiver, Key: copyPosition(&ast.StringExpr{Value: node.Name.Method}, node)}, node)
		node.Func.ParList.Names = slices.Insert(node.Func.ParList.Names, 0, "self")
	}
	return copyPosition(&ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{node.Func}}, node)
}

// expandAssignment evaluates all operands into new variables before it assigns any. The library itself would
// compile "a, b = b, a" as two assignments in sequence.
func expandAssignment(node *ast.AssignStmt) ast.Stmt {
	operands := copyPosition(&ast.LocalAssignStmt{}, node)
	addVariable := func() ast.Expr {
		operands.Names = append(operands.Names, fmt.Sprintf("(operand %d)", len(operands.Names)))
		return newName(operands.Names[len(operands.Names)-1], node)
	}
	for _, target := range node.Lhs {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			operands.Exprs = append(operands.Exprs, field.Object, field.Key)
			field.Object, field.Key = addVariable(), addVariable()
		}
	}
	operands.Exprs = append(operands.Exprs, node.Rhs...)
	statements := []ast.Stmt{operands}
	for _, target := range node.Lhs {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			statements = append(statements, newCallStatement(assignName, node, field.Object, field.Key, addVariable()))
		} else {
			statements = append(statements, copyPosition(&ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{addVariable()}}, node))
		}
	}
	slices.Reverse(statements[1:])
	return copyPosition(&ast.DoBlockStmt{Stmts: statements}, node)
}

func (r *rewriter) rewriteList(expressions []ast.Expr) {
	for index := range expressions {
		r.rewriteExpressions(&expressions[index])
	}
}

func (r *rewriter) rewriteExpressions(expressions ...*ast.Expr) {
	for _, expression := range expressions {
		if *expression != nil {
			*expression = r.rewriteExpression(*expression)
		}
	}
}

func (r *rewriter) rewriteExpression(expression ast.Expr) ast.Expr {
	defer r.enterNode(expression)()
	switch node := expression.(type) {
	case *ast.StringConcatOpExpr:
		var operands []ast.Expr
		for next := node; next != nil; next, _ = expression.(*ast.StringConcatOpExpr) {
			operands, expression = append(operands, next.Lhs), next.Rhs
		}
		operands = append(operands, expression)
		r.rewriteList(operands)
		return newCall(concatName, node, operands...)
	case *ast.TableExpr:
		return r.rewriteConstructor(node)
	case *ast.FunctionExpr:
		r.rewriteFunction(node)
		return newCall(chargeName, node, node)
	case *ast.NumberExpr:
		if number, isValid := parseNumber(node.Value); isValid { // The library would read 010 as 8.
			node.Value = strconv.FormatFloat(float64(number), 'g', -1, 64)
			return r.rewriteLiteral(node, number)
		}
	case *ast.StringExpr:
		return r.rewriteLiteral(node, lua.LString(node.Value))
	case *ast.IdentExpr:
		return r.rewriteVariable(node)
	case *ast.AttrGetExpr:
		r.rewriteExpressions(&node.Object, &node.Key)
	case *ast.FuncCallExpr:
		r.rewriteExpressions(&node.Func, &node.Receiver)
		r.rewriteList(node.Args)
		r.rewriteMethod(node)
	case *ast.LogicalOpExpr:
		r.rewriteExpressions(&node.Lhs, &node.Rhs)
	case *ast.RelationalOpExpr:
		r.rewriteExpressions(&node.Lhs, &node.Rhs)
	case *ast.ArithmeticOpExpr:
		if r.rewriteExpressions(&node.Lhs, &node.Rhs); operatorNames[node.Operator] != "" {
			return newCall(operatorNames[node.Operator], node, node.Lhs, node.Rhs)
		}
		r.limitFolding(node)
	case *ast.UnaryMinusOpExpr:
		r.rewriteExpressions(&node.Expr)
	case *ast.UnaryNotOpExpr:
		r.rewriteExpressions(&node.Expr)
	case *ast.UnaryLenOpExpr:
		r.rewriteExpressions(&node.Expr)
	}
	return expression
}

func newNumber(number int, position ast.PositionHolder) ast.Expr {
	return copyPosition(&ast.NumberExpr{Value: strconv.Itoa(number)}, position)
}

func (r *rewriter) rewriteConstructor(node *ast.TableExpr) ast.Expr {
	var keyed, listed []*ast.Field
	for _, field := range node.Fields {
		_, isName := field.Key.(*ast.StringExpr)
		if r.rewriteExpressions(&field.Key, &field.Value); field.Key == nil {
			listed = append(listed, field)
			continue
		}
		if !isName {
			field.Key = newCall(chargeName, node, field.Key)
		}
		limitToOneValue(field.Value) // The library would append further values to the list.
		keyed = append(keyed, field)
	}
	charged := newCall(chargeName, node, node, newNumber(len(keyed), node))
	if len(listed) < lua.FieldsPerFlush {
		return charged
	}
	// The library overwrites a full block of elements if a key or a call follows it.
	last := listed[len(listed)-1]
	if last != node.Fields[len(node.Fields)-1] {
		limitToOneValue(last.Value)
	}
	length := 0
	for fields := range slices.Chunk(listed[:len(listed)-1], maxConstructorLength) {
		if limitToOneValue(fields[len(fields)-1].Value); length == 0 {
			node.Fields = slices.Concat(keyed, fields)
		} else {
			charged = newCall(appendName, node, charged, newNumber(length, node), copyPosition(&ast.TableExpr{Fields: fields}, node))
		}
		length += len(fields)
	}
	arguments := []ast.Expr{charged, newNumber(len(listed), node), last.Value}
	return copyPosition(&ast.FuncCallExpr{Func: newName(extendName, node), Args: arguments, AdjustRet: true}, node)
}
