package server

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/script"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

var (
	errNoScript        = codedError("NOSCRIPT No matching script. Please use EVAL.")
	errReadOnlyScript  = codedError("ERR Write commands are not allowed from read-only scripts.")
	errScriptRequestID = errors.New("a command with a request ID cannot run in a script, or in a transaction with one")
)

// scriptProgram is the session.Program of a script, of a transaction that has one, or of SCRIPT LOAD or FLUSH.
type scriptProgram struct {
	runners       *scriptRunners
	version       resp.Version
	clientName    string
	access        *executionAccess
	steps         []programStep
	isTransaction bool
	watches       []kv.Watch
	// write, unless nil, is the whole effect. The scripts are then only compiled, and writeReply is the reply.
	write      *kv.Command
	writeReply []byte
	// wallTime is the only reading of the wall clock in a run. It precedes the log time of the run, so no key expires early.
	wallTime time.Time
}

type programStep struct {
	command *command
	// The second of arguments is the digest if the command is a script. keys are sorted and distinct.
	arguments, keys [][]byte
	keyCount        int
	// script is nil for another command, and while the digest is unknown.
	script *script.Script
}

// addStep copies a command whose keys locateKeys has accepted.
func (p *scriptProgram) addStep(command *command, arguments [][]byte) (err error) {
	step := programStep{command: command}
	if command.isScript() {
		if step.script, err = findScript(command, arguments[1]); step.script != nil {
			arguments[1] = []byte(step.script.Digest)
		}
	} else {
		err = command.checkTransactionStep(arguments)
	}
	step.arguments = cloneArguments(arguments)
	keys, _ := command.keys.appendKeys(nil, step.arguments)
	step.keyCount, step.keys = len(keys), sortKeys(keys)
	p.steps = append(p.steps, step)
	return err
}

// checkScriptable refuses a command that needs more than the records of its keys.
func (c *command) checkScriptable() error {
	if c.isStateless || c.keys != (keyPositions{}) && !c.hasRequestID && !c.readsPayments && !c.isInternal && (c.read != nil || c.parseWrite != nil) {
		return nil
	}
	return fmt.Errorf("the command '%s' cannot run in a script, or in a transaction with one", c.name)
}

// checkTransactionStep is checkScriptable for a command beside a script. It also finds the optional request ID of SET.
func (c *command) checkTransactionStep(arguments [][]byte) error {
	if c.name == "set" {
		if write := (kv.Command{Keys: arguments[1:2]}); c.parseWrite(&write, arguments) == nil && len(write.RequestID) > 0 {
			return errScriptRequestID
		}
	}
	return c.checkScriptable()
}

// Prepare implements session.Program.
func (p *scriptProgram) Prepare(state *kv.State) (mayRunInline bool) {
	mayRunInline, p.wallTime = true, time.Now()
	for index := range p.steps {
		step := &p.steps[index]
		if step.script == nil && step.command.isScript() {
			if source, found := state.GetScript(normalizeDigest(step.arguments[1])); found {
				step.script = scriptCache.AddScript(source)
			}
		}
		mayRunInline = mayRunInline && (step.script == nil || step.script.MayRunInline())
	}
	return mayRunInline
}

// Run implements session.Program.
func (p *scriptProgram) Run(workspace *kv.Workspace, isInline bool) session.ProgramResult {
	runner, limits := &p.runners.background, script.BackgroundLimits
	if isInline {
		runner, limits = &p.runners.inline, script.InlineLimits
	}
	if runner.engine == nil {
		runner.engine = script.NewEngine()
	}
	runner.workspace, runner.access, runner.wallTime = workspace, p.access, p.wallTime
	runner.engine.ResetBudget(limits)
	reply, err := p.runSteps(runner)
	elapsed := runner.engine.GetElapsedTime()
	// A nanosecond is about the time to copy a byte of a reply.
	result := session.ProgramResult{Reply: reply, Cost: int(elapsed.Nanoseconds())}
	if err != nil && (!isInline || !errors.Is(err, script.ErrBudget)) {
		result.Reply, result.IsRefused = appendError(nil, err), true
	}
	if !isInline && elapsed >= slowScriptDuration {
		p.runners.slowLog.addEntry(p, elapsed)
		*runner = scriptRunner{} // Its stacks and buffers may have grown.
	}
	return result
}

// runSteps returns a nil reply with an error, which refuses the whole request.
func (p *scriptProgram) runSteps(runner *scriptRunner) (reply []byte, err error) {
	if p.isTransaction {
		reply = resp.AppendArrayHeader(nil, len(p.steps))
	}
	for index := range p.steps {
		step := &p.steps[index]
		switch err := step.compileScript(); {
		case err != nil && !p.isTransaction:
			return nil, err
		case err != nil:
			reply = appendError(reply, err)
		case p.write == nil:
			reply = runner.runStep(reply, step, p.version)
		}
		if err := runner.engine.ChargeBudget(0); err != nil {
			return nil, fmt.Errorf("%w, and has changed nothing", err)
		}
	}
	return append(reply, p.writeReply...), nil
}

func (s *programStep) compileScript() error {
	if s.script == nil && s.command.isScript() {
		return errNoScript
	}
	if s.script != nil {
		return s.script.Compile()
	}
	return nil
}

// scriptRunners holds the interpreters of a node. Each is created for its first script.
type scriptRunners struct {
	inline, background scriptRunner
	slowLog            slowLog
	loop               *eventloop.Loop
}

// runInBackground is session.Options.RunInBackground.
func (r *scriptRunners) runInBackground(job, complete func()) {
	go func(loop *eventloop.Loop) {
		job()
		loop.Post(complete)
	}(r.loop)
}

// scriptRunner executes the steps of programs on one goroutine at a time.
type scriptRunner struct {
	engine    *script.Engine
	workspace *kv.Workspace
	step      *programStep
	access    *executionAccess
	wallTime  time.Time
	// Scratch space of one command.
	write       kv.Command
	read        session.Request
	ruleChecker ruleChecker
}

func (r *scriptRunner) runStep(output []byte, step *programStep, version resp.Version) []byte {
	if r.step = step; step.script == nil {
		return r.executeCommand(output, version, step.arguments)
	}
	savepoint, keysEnd := r.workspace.CreateSavepoint(step.keys), scriptKeys.first+step.keyCount
	output, hasFailed := r.engine.RunScript(output, &script.Call{
		Script: step.script, Keys: step.arguments[scriptKeys.first:keysEnd], Arguments: step.arguments[keysEnd:], Version: version,
		ExecuteCommand: func(output []byte, arguments [][]byte) []byte {
			return r.executeCommand(output, resp.Version2, arguments)
		},
	})
	if hasFailed {
		r.workspace.RollBack(&savepoint)
	}
	return output
}

func (r *scriptRunner) executeCommand(output []byte, version resp.Version, arguments [][]byte) []byte {
	state := r.workspace.GetState()
	previousUsage := state.GetMemoryUsage()
	extended, err := r.appendReply(output, version, arguments)
	if err != nil {
		extended = appendError(output, err)
	}
	// The engine remembers an exhausted budget.
	_ = r.engine.ChargeBudget(len(extended) - len(output) + int(max(state.GetMemoryUsage()-previousUsage, 0)))
	return extended
}

func (r *scriptRunner) appendReply(output []byte, version resp.Version, arguments [][]byte) ([]byte, error) {
	command, err := r.authorizeCommand(arguments)
	switch {
	case err != nil:
		return nil, err
	case command.name == "time":
		return appendTime(output, r.wallTime), nil
	case command.isStateless:
		return command.answer(nil, output, arguments)
	case command.read != nil:
		r.read = session.Request{Version: version, Arguments: arguments[1:], WallTime: r.wallTime.UnixMilli()}
		return command.read(output, r.workspace.GetState(), &r.read), nil
	}
	r.write = kv.Command{Keys: r.write.Keys, Values: r.write.Values[:0], WallTime: r.wallTime.UnixMilli()}
	if err := command.parseWrite(&r.write, arguments); err != nil {
		return nil, err
	}
	if len(r.write.RequestID) > 0 {
		return nil, errScriptRequestID
	}
	if err := r.write.Validate(); err != nil {
		return nil, err
	}
	result := r.workspace.ExecuteCommand(&r.write)
	return command.execution.AppendResult(output, version, &result), nil
}

// authorizeCommand also sets the keys of r.write.
func (r *scriptRunner) authorizeCommand(arguments [][]byte) (*command, error) {
	command, err := resolveCommand(findCommand(arguments[0]), arguments)
	if err != nil {
		return nil, err
	}
	if err := command.checkScriptable(); err != nil {
		return nil, err
	}
	if command.role > r.step.command.role {
		return nil, errReadOnlyScript
	}
	if err := r.access.checkCall(&r.ruleChecker, command, arguments); err != nil {
		return nil, err
	}
	r.write.Keys, err = command.keys.appendKeys(r.write.Keys[:0], arguments)
	for _, key := range r.write.Keys {
		if _, isDeclared := slices.BinarySearchFunc(r.step.keys, key, bytes.Compare); !isDeclared {
			return nil, fmt.Errorf("the script uses the key %s, which is not in KEYS", quoteArgument(key))
		}
	}
	return command, err
}
