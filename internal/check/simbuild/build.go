// Package simbuild builds the program of the cluster simulator: cmd/leasekv on a deterministic Go runtime whose
// system calls go to package simkernel. It changes the sources only in an overlay of go build (journal/cluster-simulator.md).
package simbuild

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

//go:embed added
var addedFiles embed.FS

// tags make the runtime read its time from a variable, and let each run plant a defect.
const tags = "-tags=faketime,defects"

// overlay maps absolute paths to the content that replaces them.
type overlay map[string][]byte

// BuildProgram builds the simulator of the module that contains the working directory, and returns its path in outputDirectory.
func BuildProgram(ctx context.Context, outputDirectory string) (string, error) {
	roots, err := runGo(ctx, "", "env", "GOROOT", "GOMOD")
	if err != nil {
		return "", err
	}
	goRoot, moduleFile, _ := strings.Cut(roots, "\n")
	moduleRoot := filepath.Dir(moduleFile)
	files, err := createOverlay(ctx, filepath.Join(goRoot, "src"), moduleRoot)
	if err != nil {
		return "", err
	}
	overlayDirectory, err := os.MkdirTemp("", "leasekv-overlay-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(overlayDirectory)
	overlayPath, err := files.writeFiles(overlayDirectory)
	if err != nil {
		return "", err
	}
	path, err := filepath.Abs(filepath.Join(outputDirectory, "leasekv-cluster-sim"))
	if err == nil {
		_, err = runGo(ctx, moduleRoot, "build", tags, "-gcflags=all=-dwarf=false", "-ldflags=-w", "-overlay", overlayPath, "-o", path, "./cmd/leasekv")
	}
	return path, err
}

func createOverlay(ctx context.Context, standardRoot, moduleRoot string) (overlay, error) {
	files := overlay{}
	if err := files.applyPatches(standardRoot, standardPatches); err != nil {
		return nil, fmt.Errorf("the cluster simulator cannot patch the Go release in %s: use that of go.mod, or adapt standardPatches: %w", standardRoot, err)
	}
	if err := files.applyPatches(moduleRoot, modulePatches); err != nil {
		return nil, err
	}
	files.plantDefects(moduleRoot)
	for path, name := range addedStandardFiles {
		files.addFile(filepath.Join(standardRoot, path), name)
	}
	files.addFile(filepath.Join(moduleRoot, "cmd/leasekv/simulation.go"), "main.go.txt")
	files.addFile(filepath.Join(moduleRoot, "internal/node/simulation.go"), "node.go.txt")
	const listFormat = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	paths, err := runGo(ctx, moduleRoot, "list", tags, "-deps", "-f", listFormat, "./cmd/leasekv")
	if err != nil {
		return nil, err
	}
	for path := range strings.FieldsFuncSeq(paths, func(character rune) bool { return character == '\n' }) {
		if err := files.declareProcessLocals(path); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func runGo(ctx context.Context, directory string, arguments ...string) (string, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, "nice", append([]string{"go"}, arguments...)...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), "CGO_ENABLED=0", "GOGC=400"), &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", arguments[0], err, &diagnostics)
	}
	return strings.TrimSpace(string(output)), nil
}

func (o overlay) addFile(path, name string) {
	o[path], _ = addedFiles.ReadFile("added/" + name) // A missing file fails the build.
}

func (o overlay) readFile(path string) ([]byte, error) {
	if content, found := o[path]; found {
		return content, nil
	}
	return os.ReadFile(path)
}

func (o overlay) applyPatches(root string, patches []patch) error {
	for _, p := range patches {
		paths, _ := filepath.Glob(filepath.Join(root, p.glob)) // The patterns are valid.
		pattern, hasMatched := regexp.MustCompile(p.pattern), false
		for _, path := range paths {
			content, err := o.readFile(path)
			if err != nil {
				return err
			}
			if pattern.Match(content) {
				o[path], hasMatched = pattern.ReplaceAll(content, []byte(p.replacement)), true
			}
		}
		if !hasMatched {
			return fmt.Errorf("%s has no match of %q", p.glob, p.pattern)
		}
	}
	return nil
}

// writeFiles returns the argument of go build -overlay.
func (o overlay) writeFiles(directory string) (string, error) {
	replacements := map[string]string{}
	for path, content := range o {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[path], content, 0o600); err != nil {
			return "", err
		}
	}
	description, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, description, 0o600)
}
