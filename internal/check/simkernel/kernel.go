// Package simkernel simulates Linux machines and their network, at the level of system calls. It runs only in the
// program of package simbuild, in which one goroutine runs at a time. Nothing here needs a lock.
package simkernel

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"time"
	"unsafe"
)

// minCollectionSize is the growth of the heap after which the kernel collects garbage.
const minCollectionSize = 96 << 20

// Options configure a Kernel.
type Options struct {
	Seed uint64
	// Program is the main function of every executable file.
	Program func()
	// LinkLatency and DiskLatency are minimums. Each packet or sync takes up to twice as long.
	LinkLatency, DiskLatency time.Duration
	// OnOutput gets what a process writes to its descriptors 1 and 2.
	OnOutput func(p *Process, output []byte)
	// OnExit runs when a process ends by itself.
	OnExit func(p *Process, status int)
}

// Kernel holds all machines.
type Kernel struct {
	options  Options
	random   *rand.Rand
	machines map[netip.Addr]*Machine
	timers   timerHeap
	// timerCount orders the timers that have equal deadlines.
	timerCount    uint64
	lastProcessID int
	pollHandles   []*pollHandle
	isFinished    bool

	// SyscallCount counts all system calls. Fingerprint is a hash of their numbers, results and times.
	SyscallCount, Fingerprint uint64
}

// NewKernel returns a kernel without machines.
func NewKernel(options Options) *Kernel {
	return &Kernel{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), machines: map[netip.Addr]*Machine{}, pollHandles: []*pollHandle{nil}}
}

// GetTime returns the true time, which is also CLOCK_MONOTONIC of every machine.
func GetTime() time.Duration { return time.Duration(*monotonicTime) }

// RunUntilFinished advances the time whenever all processes are idle, until one calls Finish.
func (k *Kernel) RunUntilFinished() {
	for collectionSize := uint64(minCollectionSize); ; {
		nextTime := time.Duration(waitUntilIdle())
		if k.isFinished {
			return
		}
		if getHeapSize() >= collectionSize {
			runtime.GC()
			collectionSize = getHeapSize() + max(getHeapSize(), minCollectionSize)
		}
		if len(k.timers) > 0 && (nextTime == 0 || k.timers[0].deadline < nextTime) {
			nextTime = k.timers[0].deadline
		}
		if nextTime == 0 {
			panic("every goroutine is blocked, and no timer is scheduled")
		}
		*monotonicTime = max(*monotonicTime, int64(nextTime))
		for len(k.timers) > 0 && k.timers[0].deadline <= GetTime() {
			heap.Pop(&k.timers).(*timer).callback()
		}
	}
}

// Finish ends RunUntilFinished.
func (k *Kernel) Finish() { k.isFinished = true }

// drawLatency returns a duration between minimum and twice that.
func (k *Kernel) drawLatency(minimum time.Duration) time.Duration {
	return minimum + time.Duration(k.random.Int64N(int64(minimum)+1))
}

// timer runs callback on the kernel's goroutine.
type timer struct {
	callback func()
	deadline time.Duration
	sequence uint64
	// position is one more than the index in the heap, or 0.
	position int
}

func (k *Kernel) resetTimer(t *timer, delay time.Duration) {
	k.timerCount++
	if t.deadline, t.sequence = GetTime()+delay, k.timerCount; t.position > 0 {
		heap.Fix(&k.timers, t.position-1)
	} else {
		heap.Push(&k.timers, t)
	}
}

func (k *Kernel) stopTimer(t *timer) {
	if t.position > 0 {
		heap.Remove(&k.timers, t.position-1)
	}
}

// ScheduleTask runs task after delay, outside of every process. It must not block or make a system call.
func (k *Kernel) ScheduleTask(delay time.Duration, task func()) {
	k.resetTimer(&timer{callback: task}, delay)
}

type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].deadline < h[j].deadline || h[i].deadline == h[j].deadline && h[i].sequence < h[j].sequence
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *timerHeap) Push(element any) {
	*h = append(*h, element.(*timer))
	element.(*timer).position = len(*h)
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h, last.position = (*h)[:len(*h)-1], 0
	return last
}

// waitQueue holds parked goroutines. They may wake early, and must check their condition again.
type waitQueue struct{ goroutines []unsafe.Pointer }

func (q *waitQueue) waitForWake() {
	q.goroutines = append(q.goroutines, getGoroutine())
	parkGoroutine()
}

func (q *waitQueue) wakeAll() {
	for _, goroutine := range q.goroutines {
		unparkGoroutine(goroutine)
	}
	q.goroutines = q.goroutines[:0]
}

// waitUntilTime blocks until q wakes, or at most until deadline.
func (k *Kernel) waitUntilTime(q *waitQueue, deadline time.Duration) {
	timeout := &timer{callback: q.wakeAll}
	k.resetTimer(timeout, deadline-GetTime())
	q.waitForWake()
	k.stopTimer(timeout)
}

func (k *Kernel) sleepFor(duration time.Duration) { k.waitUntilTime(&waitQueue{}, GetTime()+duration) }

// failUnsupported ends the run, because a guessed result could hide a defect.
func failUnsupported(format string, arguments ...any) {
	panic("simkernel does not support " + fmt.Sprintf(format, arguments...))
}
