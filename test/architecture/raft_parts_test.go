package architecture

import (
	"go/ast"
	"go/types"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// raftPartTypes holds the type of each field of raft.Core whose state is private. The leader's is not among them,
// because the Core reports it and package leadership's commands change it.
var raftPartTypes = map[string]string{
	"election": "election", "query": "querier", "restart": "restartGuard", "outage": "outageDetector", "deliveries": "deliveryLimiter",
}

func TestPartsOfTheRaftCoreAreUsedOnlyThroughTheirMethods(t *testing.T) {
	files, fieldNames := parseSources(t, "internal/shard/raft"), map[string][]string{}
	for _, file := range files {
		for node := range ast.Preorder(file) {
			if spec, isType := node.(*ast.TypeSpec); isType {
				fieldNames[spec.Name.Name] = listFieldNames(spec.Type)
			}
		}
	}
	for _, typeName := range raftPartTypes {
		require.Contains(t, fieldNames[typeName], "host", "fields of %s", typeName)
	}
	for name, file := range files {
		for node := range ast.Preorder(file) {
			outer, isSelector := node.(*ast.SelectorExpr)
			if !isSelector {
				continue
			}
			if part, isNested := outer.X.(*ast.SelectorExpr); isNested && slices.Contains(fieldNames[raftPartTypes[part.Sel.Name]], outer.Sel.Name) {
				t.Errorf("%s: %s uses a field of %s; add a method to that type", name, types.ExprString(outer), raftPartTypes[part.Sel.Name])
			}
		}
	}
}

func listFieldNames(expression ast.Expr) (names []string) {
	if structure, isStruct := expression.(*ast.StructType); isStruct {
		for _, field := range structure.Fields.List {
			for _, name := range field.Names {
				names = append(names, name.Name)
			}
		}
	}
	return names
}
