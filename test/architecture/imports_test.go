// Package architecture checks that the source follows the layers that its directories show.
package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	rootDirectory = "../.."
	modulePrefix  = "github.com/bellhaven-pay/leasekv/"
)

// layers lists the directories from the top down.
var layers = []string{
	"cmd", "internal/check", "internal/migrate", "client", "internal/ops", "internal/node", "internal/cluster", "internal/shard", "internal/protocol", "internal/sys",
}

// findLayer returns the index in layers of a file or package, or -1.
func findLayer(name string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return strings.HasPrefix(name+"/", layer+"/") })
}

// parseSources returns the Go files below directory, without tests, by path.
func parseSources(t *testing.T, directory string) map[string]*ast.File {
	files := map[string]*ast.File{}
	require.NoError(t, fs.WalkDir(os.DirFS(rootDirectory), directory, func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
			files[name], err = parser.ParseFile(token.NewFileSet(), path.Join(rootDirectory, name), nil, 0)
		}
		return err
	}))
	require.NotEmpty(t, files, directory)
	return files
}

func TestEverySourceFileIsInALayer(t *testing.T) {
	for name := range parseSources(t, "internal") {
		if findLayer(name) < 0 {
			t.Errorf("%s: expected a directory below one of %v", name, layers)
		}
	}
}

func TestImportsPointDown(t *testing.T) {
	for layerIndex, layer := range layers {
		for name, file := range parseSources(t, layer) {
			for _, imported := range file.Imports {
				if imported, isOwn := strings.CutPrefix(strings.Trim(imported.Path.Value, `"`), modulePrefix); isOwn && findLayer(imported) < layerIndex {
					t.Errorf("%s: expected imports from %v, actual %s", name, layers[layerIndex:], imported)
				}
			}
		}
	}
}

// nondeterministicPattern matches I/O, the real clock, and the global sources of randomness.
var nondeterministicPattern = regexp.MustCompile(`^(os|net)\.|^time\.(Now|Since|Until|Sleep|After|Tick|NewTi)|^clock\.System$|^rand\.(N$|Int|Uint|Float|Perm|Shuffle)`)

func TestShardLayerIsDeterministic(t *testing.T) {
	files := parseSources(t, "internal/shard")
	// Only test builds contain this file, which reads the name of a defect from the environment.
	delete(files, "internal/shard/defect/planted.go")
	for name, file := range files {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s: expected no goroutine", name)
			case *ast.SelectorExpr:
				if selector := types.ExprString(node); nondeterministicPattern.MatchString(selector) {
					t.Errorf("%s: expected an injected dependency, actual %s", name, selector)
				}
			}
		}
	}
}
