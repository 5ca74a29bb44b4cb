// Package docs checks the references to and between the Markdown files of the repository.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	ignoredDirectories = []string{".git", "bin", "dist", "chaos-results", "node_modules"}

	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	pagePattern        = regexp.MustCompile(`\bdocs/[\w/-]+\.md(#[\w-]+)?`)
)

// readFiles returns the text of the files that have one of extensions, by path.
func readFiles(t *testing.T, extensions ...string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains(ignoredDirectories, entry.Name()) {
			return fs.SkipDir
		}
		if !entry.Type().IsRegular() || !slices.Contains(extensions, path.Ext(name)) {
			return nil
		}
		content, err := fs.ReadFile(repository, name)
		files[name] = string(content)
		return err
	}))
	require.NotEmpty(t, files)
	return files
}

// listRelativeLinks returns the targets of the inline links that have no URL scheme.
func listRelativeLinks(markdown string) (targets []string) {
	prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(markdown, ""), "")
	for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
		targets = append(targets, match[1])
	}
	return targets
}

// listAnchors returns the anchors that GitHub derives from the headings.
func listAnchors(markdown string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(markdown, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// checkTarget takes a path from the repository's root, with an optional anchor.
func checkTarget(t *testing.T, source, target string) {
	t.Helper()
	name, anchor, hasAnchor := strings.Cut(target, "#")
	if _, err := fs.Stat(repository, name); err != nil {
		t.Errorf("%s: %v", source, err)
	} else if hasAnchor {
		content, err := fs.ReadFile(repository, name)
		require.NoError(t, err)
		if anchors := listAnchors(string(content)); !slices.Contains(anchors, anchor) {
			t.Errorf("%s: expected one of the anchors %v of %s, actual %q", source, anchors, name, anchor)
		}
	}
}

func TestRelativeLinksResolve(t *testing.T) {
	for name, text := range readFiles(t, ".md") {
		for _, target := range listRelativeLinks(text) {
			if strings.HasPrefix(target, "#") {
				target = path.Base(name) + target
			}
			checkTarget(t, name, path.Join(path.Dir(name), target))
		}
	}
}

func TestPagesNamedInSourcesExist(t *testing.T) {
	for name, text := range readFiles(t, ".md", ".go", ".sh", ".py", ".js", ".pml", ".yml", ".service") {
		for _, target := range pagePattern.FindAllString(text, -1) {
			checkTarget(t, name, target)
		}
	}
}

func TestParsersSkipCodeAndURLs(t *testing.T) {
	const markdown = "# Use `status --watch`, often\n[`a`](a.md#b) [c](https://example.com) `f[T](x)`\n```sh\n# comment [d](d.md)\n```\n"
	require.Equal(t, []string{"a.md#b"}, listRelativeLinks(markdown))
	require.Equal(t, []string{"use-status---watch-often"}, listAnchors(markdown))
}
