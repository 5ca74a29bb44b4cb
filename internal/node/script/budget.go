package script

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	lua "github.com/yuin/gopher-lua"
)

// Limits bounds the scripts between two calls of Engine.ResetBudget.
type Limits struct {
	Duration time.Duration
	// AllocatedSize counts all bytes that are allocated, including those that have become garbage.
	AllocatedSize int
}

var (
	// InlineLimits apply on the event loop, where a script delays reads. One that exceeds them starts again in the background.
	InlineLimits = Limits{Duration: 200 * time.Microsecond, AllocatedSize: 64 << 10}
	// BackgroundLimits apply on another goroutine. A script that exceeds them fails.
	BackgroundLimits = Limits{Duration: 250 * time.Millisecond, AllocatedSize: 32 << 20}
)

// ErrBudget is the class of the errors of a script that has exceeded its Limits.
var ErrBudget = errors.New("the script has exceeded its budget")

const (
	// maxStringSize bounds the time of one instruction, such as a comparison.
	maxStringSize     = 4 << 20
	stepsPerClockRead = 16
	// The time between two readings of the clock counts as at most maxClockInterval, so that a pause of the process fails no script.
	maxClockInterval = 50 * time.Millisecond
	// yieldInterval lets the node's other goroutines use the processor of a script in the background.
	yieldInterval = 250 * time.Microsecond
)

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// budget is the context of the interpreter, which calls Done before each instruction. Once it is exhausted, every
// instruction fails, so pcall cannot continue the script.
type budget struct {
	context.Context
	limits                   Limits
	stepCount, allocatedSize int
	startTime                time.Time
	// readingTime is the last reading of the clock, since startTime. yieldTime is a value of elapsed.
	readingTime, elapsed, yieldTime time.Duration
	err                             error
}

func (b *budget) Done() <-chan struct{} {
	if b.countStep(); b.err != nil {
		return closedChannel
	}
	return nil
}

func (b *budget) Err() error { return b.err }

func (b *budget) countStep() {
	if b.stepCount++; b.stepCount%stepsPerClockRead == 0 {
		b.readClock()
	}
}

func (b *budget) readClock() {
	now := time.Since(b.startTime)
	b.elapsed, b.readingTime = b.elapsed+min(now-b.readingTime, maxClockInterval), now
	if b.elapsed > b.limits.Duration && b.err == nil {
		b.err = fmt.Errorf("%w of %v", ErrBudget, b.limits.Duration)
	} else if b.err == nil && b.elapsed-b.yieldTime > yieldInterval {
		b.yieldTime = b.elapsed
		runtime.Gosched()
	}
}

// ResetBudget sets the limits that all scripts until the next call share.
func (e *Engine) ResetBudget(limits Limits) {
	e.budget = budget{Context: context.Background(), limits: limits, startTime: time.Now()}
}

// ChargeBudget counts size allocated bytes and the time that has passed. It returns an error once the budget is exhausted.
func (e *Engine) ChargeBudget(size int) error {
	e.budget.addAllocation(size)
	e.budget.readClock()
	return e.budget.err
}

// GetElapsedTime returns the time that has been charged since ResetBudget.
func (e *Engine) GetElapsedTime() time.Duration { return e.budget.elapsed }

func (b *budget) addAllocation(size int) {
	if b.allocatedSize += size; b.allocatedSize > b.limits.AllocatedSize && b.err == nil {
		b.err = fmt.Errorf("%w of %d allocated bytes", ErrBudget, b.limits.AllocatedSize)
	}
}

// chargeMemory counts one step and size bytes, and raises an error if the budget is exhausted.
func (e *Engine) chargeMemory(state *lua.LState, size int) {
	e.budget.addAllocation(size)
	if e.budget.countStep(); e.budget.err != nil {
		state.RaiseError("%v", e.budget.err)
	}
}

func (e *Engine) chargeString(state *lua.LState, size int) {
	if size > maxStringSize {
		state.RaiseError("a string of %d bytes exceeds the limit of %d", size, maxStringSize)
	}
	e.chargeMemory(state, size+elementSize/2)
}

// textBuffer builds a string whose final size is not known in advance.
type textBuffer struct {
	engine *Engine
	state  *lua.LState
	data   []byte
}

func (e *Engine) newBuffer(state *lua.LState) textBuffer { return textBuffer{engine: e, state: state} }

func (b *textBuffer) addText(text string) {
	b.engine.chargeMemory(b.state, 2*len(text)) // The growth of data allocates too.
	b.data = append(b.data, text...)
}

func (b *textBuffer) pushString() int {
	b.engine.chargeString(b.state, len(b.data))
	return pushValue(b.state, lua.LString(b.data))
}
