package sim

import (
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

const (
	pathProgramApplied  Path = "program/applied"
	pathProgramRepeated Path = "program/ran-again"
	pathProgramAtExpiry Path = "program/entry-time-limited"
)

var programPaths = []Path{pathProgramApplied, pathProgramRepeated, pathProgramAtExpiry}

const (
	// programProbability is the share of the runs whose clients send programs, and commands on hashes and strings.
	programProbability = 0.2
	windowKey          = "window"
)

// window is the model of windowKey, a hash whose field counts until the key expires. The zero value is a missing key.
type window struct {
	count  int64
	expiry raft.LogTime
}

// programChecker is the model of what programs use besides modelKeys.
type programChecker struct {
	// writes is indexed by the name of the program.
	writes map[string]*write
	// windows is indexed by the key. Each epoch has its own, because it may begin with any earlier state.
	windows map[string]window
}

// program stands for a rate limiter's script. It adds number to "counter", copies "x" to "y", and counts in its window.
type program struct {
	number    int64
	windowKey string
	ttl       time.Duration
	// isSlow makes it run in the background.
	isSlow   bool
	runCount int
	// The last run has found inputs, and has left the window as result.
	inputs programInputs
	result window
}

type programInputs struct {
	values modelState
	window window
}

// drawProgramChecker returns the zero value for a run without programs.
func drawProgramChecker(seed uint64) programChecker {
	const stream = 88
	if !newGenerator(seed, stream).drawBool(programProbability) {
		return programChecker{}
	}
	return newProgramChecker()
}

func newProgramChecker() programChecker {
	return programChecker{writes: map[string]*write{}, windows: map[string]window{}}
}

// schedulePrograms spreads count pipelines of programs and other writes over span.
func (w *workload) schedulePrograms(count int, span time.Duration) {
	if w.programs.writes == nil {
		return
	}
	for range count {
		w.scheduleRequest(w.random.drawUniform(0, span), func() {
			var requests []request
			for range 1 + w.random.IntN(4) {
				requests = append(requests, &writeAttempt{write: drawElement(w.random, w.registerProgram, w.registerProgram, w.registerStringWrite)()})
			}
			w.sendPipeline(append(requests, &read{}), w.settings.LinkLatency+w.settings.DiskLatency)
		})
	}
}

func (w *workload) registerStringWrite() *write {
	command := newSetCommand(drawElement(w.random, "x", "y"), strconv.AppendInt(nil, int64(len(w.writes)+1), 10))
	if command.Op = kv.OpMSetIfAbsent; w.random.drawBool(0.7) {
		command.Op = kv.OpAppend
	}
	return w.registerWrite(command)
}

func (w *workload) registerProgram() *write {
	added := &program{
		number: int64(len(w.writes) + 1), windowKey: fmt.Sprint(windowKey, w.newestTerm.GetEpoch()), isSlow: w.random.drawBool(0.3),
		ttl: w.random.drawLogUniform(time.Millisecond, w.scaleTimeout(0.2)),
	}
	request := w.registerWrite(kv.Command{Op: kv.OpEffects, Keys: [][]byte{fmt.Append(nil, "program-", added.number)}})
	request.program = added
	w.programs.writes[string(request.command.Keys[0])] = request
	return request
}

func (p *program) readWindow(state *kv.State) (current window) {
	value, _ := state.GetTypedValue([]byte(p.windowKey))
	text, _ := kv.Hash(value).GetField([]byte("count"))
	if ttl, found := state.GetTTL([]byte(p.windowKey)); found {
		current.expiry = state.GetTime().AddDuration(ttl)
		current.count, _ = resp.ParseInteger(text)
	}
	return current
}

// selectInputs returns the values that a program declares.
func selectInputs(values modelState) modelState {
	*values.findValue([]byte("limit")) = ""
	return values
}

func (*program) Prepare(*kv.State) bool { return true }

func (p *program) Run(workspace *kv.Workspace, isInline bool) session.ProgramResult {
	if isInline && p.isSlow {
		return session.ProgramResult{}
	}
	state, keys := workspace.GetState(), [][]byte{[]byte(p.windowKey)}
	p.runCount, p.inputs = p.runCount+1, programInputs{selectInputs(readModelKeys(state)), p.readWindow(state)}
	counter := workspace.ExecuteCommand(&kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("counter")}, Amount: p.number})
	workspace.ExecuteCommand(&kv.Command{Op: kv.OpCopy, Keys: [][]byte{[]byte("x"), []byte("y")}})
	count := workspace.ExecuteCommand(&kv.Command{Op: kv.OpHashIncrBy, Keys: keys, Values: [][]byte{kv.Hash(nil).AppendField([]byte("count"), nil)}, Amount: 1})
	workspace.ExecuteCommand(&kv.Command{Op: kv.OpExpire, Keys: keys, TTL: p.ttl, ExpireFlags: kv.ExpireIfPersistent})
	p.result = p.readWindow(state)
	return session.ProgramResult{Reply: resp.AppendBulk(nil, fmt.Sprint(counter.Integer, count.Integer))}
}

// queueOn adds the program to the session of k, on behalf of attempt. Its first key names it.
func (p *program) queueOn(k *connection, attempt *writeAttempt) error {
	keys := [][]byte{attempt.write.command.Keys[0], []byte("x"), []byte("y"), []byte("counter"), []byte(p.windowKey)}
	if err := k.session.QueueProgram(&session.ProgramRequest{Program: p, Keys: keys}, resp.Version2, 0); err != nil {
		return err
	}
	k.recordLastReply(attempt)
	return nil
}

// runInBackground is session.Options.RunInBackground.
func (p *process) runInBackground(job, complete func()) {
	c := p.node.cluster
	c.scheduleTask(c.random.drawUniform(0, c.settings.LinkLatency+c.settings.DiskLatency), func() {
		if job(); p.node.process == p {
			p.node.postTask(complete)
		}
	})
}

func (r observedReplica) ProposeEffects(write *writepolicy.Write, copies *kv.KeyCopies, waiter replica.WriteWaiter) error {
	c, observed := r.process.node.cluster, &observedWrite{waiter, r.process}
	c.writes[string(write.Command)] = c.programs.writes[string(copies.Keys[0])]
	err := r.Replica.ProposeEffects(write, copies, observed)
	if err == nil {
		r.process.writeWaiters = append(r.process.writeWaiters, observed)
	}
	return err
}

// executeProgram applies p, whose effects are the next command of entry, to the model. Its last run must have seen that state.
func (c *cluster) executeProgram(p *program, entry *raft.Entry, state *modelState) outcome {
	current := c.programs.windows[p.windowKey]
	if p.windowKey != fmt.Sprint(windowKey, entry.Term.GetEpoch()) {
		current = p.inputs.window
	}
	if current.expiry <= entry.Time {
		current = window{}
	}
	if expected := (programInputs{selectInputs(*state), current}); p.inputs != expected {
		c.reportViolation(CheckLinearizability, "program %d has run on %+v, expected %+v", p.number, p.inputs, expected)
	}
	if c.countPath(pathProgramApplied); p.runCount > 1 {
		c.countPath(pathProgramRepeated)
	}
	if current.expiry == entry.Time+1 {
		c.countPath(pathProgramAtExpiry)
	}
	if x := *state.findValue([]byte("x")); x != "" {
		*state.findValue([]byte("y")) = x
	}
	counter := state.executeCommand(&kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("counter")}, Amount: p.number})
	c.programs.windows[p.windowKey] = window{current.count + 1, p.result.expiry}
	return outcome{transactionReply: string(resp.AppendBulk(nil, fmt.Sprint(counter.integer, current.count+1)))}
}
