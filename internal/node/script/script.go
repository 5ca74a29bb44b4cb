// Package script runs the Lua scripts of EVAL on gopher-lua, within budgets of time and memory, and without access to
// anything but a function that executes commands. journal/scripts.md explains what it replaces in that library.
package script

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// These appear in error messages, as in Redis.
const (
	chunkName          = "user_script"
	compileErrorPrefix = "Error compiling script (new function)"
)

// Script is the source of a script, which its first run in the background compiles. It is safe for concurrent use.
type Script struct {
	// Source must not be modified.
	Source []byte
	// Digest is the result of kv.ComputeScriptDigest.
	Digest   string
	compiled atomic.Pointer[lua.FunctionProto]
	// isSlow is true if the last run exceeded InlineLimits.
	isSlow atomic.Bool
}

// NewScript does not check source.
func NewScript(source []byte) *Script {
	return &Script{Source: bytes.Clone(source), Digest: kv.ComputeScriptDigest(source)}
}

// MayRunInline reports whether the script is compiled, and likely to stay within InlineLimits.
func (s *Script) MayRunInline() bool { return s.compiled.Load() != nil && !s.isSlow.Load() }

// Compile can take many milliseconds the first time.
func (s *Script) Compile() error {
	if s.compiled.Load() != nil {
		return nil
	}
	return s.parseSource(func(statements []ast.Stmt, placeholders []placeholder) error {
		compiled, err := lua.Compile(statements, chunkName)
		if err == nil {
			resolvePlaceholders(compiled, placeholders)
			s.compiled.Store(compiled)
		}
		return err
	})
}

// CheckSyntax is the part of Compile whose time is linear in the size of the source.
func (s *Script) CheckSyntax() error {
	return s.parseSource(func([]ast.Stmt, []placeholder) error { return nil })
}

// parseSource passes the rewritten statements to compile.
func (s *Script) parseSource(compile func([]ast.Stmt, []placeholder) error) (err error) {
	// The library reports some exceeded limits by a panic.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("%s: %.200s", compileErrorPrefix, strings.Join(strings.Fields(err.Error()), " "))
		}
	}()
	if bytes.HasPrefix(s.Source, []byte("#!")) {
		return fmt.Errorf("%s:1: a line that begins with #! is not supported", chunkName)
	}
	statements, err := parse.Parse(bytes.NewReader(s.Source), chunkName)
	if err != nil {
		return err
	}
	return compile(rewriteChunk(statements))
}
