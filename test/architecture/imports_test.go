// Package architecture checks the package table of docs/architecture.md against the source.
package architecture

import (
	"go/build"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	rootDirectory = "../.."
	modulePrefix  = "github.com/bellhaven-pay/leasekv/"
)

// groupIndexes maps each package of the table to the position of its group, from the top.
type groupIndexes map[string]int

func readGroupIndexes(t *testing.T) groupIndexes {
	document, err := os.ReadFile(path.Join(rootDirectory, "docs/architecture.md"))
	require.NoError(t, err)
	indexes, groupIndex := groupIndexes{}, 0
	for _, row := range regexp.MustCompile("(?m)^\\| (\\w*) ?\\| (`[^|]*`) \\|").FindAllStringSubmatch(string(document), -1) {
		if row[1] != "" {
			groupIndex++
		}
		for name := range strings.SplitSeq(strings.ReplaceAll(row[2], "`", ""), ", ") {
			indexes[name] = groupIndex
			if _, err := os.Stat(path.Join(rootDirectory, name)); err != nil {
				t.Error(err)
			}
		}
	}
	return indexes
}

// findGroup returns 0 unless the table lists the package or one of its ancestors.
func (g groupIndexes) findGroup(name string) int {
	for name != "." && g[name] == 0 {
		name = path.Dir(name)
	}
	return g[name]
}

func (g groupIndexes) checkPackage(t *testing.T, name string) {
	source, _ := build.ImportDir(path.Join(rootDirectory, name), 0) // A directory without Go files has no GoFiles.
	if len(source.GoFiles) > 0 && g.findGroup(name) == 0 {
		t.Errorf("expected a row for %s, actual none", name)
	}
	for _, imported := range source.Imports {
		if imported, isOwn := strings.CutPrefix(imported, modulePrefix); isOwn && g.findGroup(imported) < g.findGroup(name) {
			t.Errorf("%s: expected imports from its group or below, actual %s", name, imported)
		}
	}
}

func TestPackagesImportOnlyFromTheirGroupOrBelow(t *testing.T) {
	indexes := readGroupIndexes(t)
	for _, directory := range []string{"cmd", "client", "internal"} {
		err := fs.WalkDir(os.DirFS(rootDirectory), directory, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				indexes.checkPackage(t, name)
			}
			return err
		})
		require.NoError(t, err)
	}
}
