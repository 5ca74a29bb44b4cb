package simbuild

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"regexp"
	"slices"
	"strings"
)

// statefulPattern matches the initializers of variables that are no constants.
var statefulPattern = regexp.MustCompile(`sync\.(Once|Mutex|RWMutex)|make\(chan |rand\.`)

// declareProcessLocals gives each simulated process its own copy of the mutable package-level variables of a file.
// Those have no initializer, or one that matches statefulPattern, which runs again at the start of each process.
func (o overlay) declareProcessLocals(path string) error {
	source, err := o.readFile(path)
	if err != nil {
		return err
	}
	// All processes share the planted defect.
	if strings.Contains(path, "/internal/shard/defect/") {
		return nil
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	var statements []byte
	for _, variable := range listVariables(file) {
		for index, name := range variable.Names {
			initializer := "nil"
			if index < len(variable.Values) {
				value := source[variable.Values[index].Pos()-file.FileStart : variable.Values[index].End()-file.FileStart]
				if !statefulPattern.Match(value) {
					continue
				}
				initializer = fmt.Sprintf("func() { %s = %s }", name, value)
			}
			if name.Name != "_" {
				statements = fmt.Appendf(statements, "simulatedRuntime.DeclareProcessLocal(&%s, %s)\n", name, initializer)
			}
		}
	}
	if offset := file.Name.End() - file.FileStart; statements != nil {
		// The import stays on the line of the package clause, which keeps the line numbers of stack traces.
		o[path] = slices.Concat(source[:offset], []byte(`; import simulatedRuntime "runtime"`), source[offset:], []byte("\nfunc init() {\n"), statements, []byte("}\n"))
	}
	return nil
}

func listVariables(file *ast.File) (variables []*ast.ValueSpec) {
	for _, declaration := range file.Decls {
		if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == token.VAR {
			for _, specification := range group.Specs {
				variables = append(variables, specification.(*ast.ValueSpec))
			}
		}
	}
	return variables
}
