package affinity

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"
)

// The Go runtime preempts a goroutine that has run for 10 ms. One that is locked to its thread then sleeps until a second thread
// has been scheduled and has passed it back, which takes milliseconds on busy CPUs (journal/gateway-capacity.md).

// timeSliceRenewalInterval leaves 3 ms for the iteration in which it ends.
const timeSliceRenewalInterval = 7 * time.Millisecond

// placement describes the threads of this process.
var placement struct {
	mutex   sync.Mutex
	threads map[int]*Thread // by thread ID
	// otherCPUs are those of the threads that are no Thread.
	otherCPUs unix.CPUSet
}

// yieldLocally starts a new time slice. Unlike runtime.Gosched, it wakes no other thread. The runtime keeps
// this signature stable for outside callers (go.dev/issue/67401).
//
//go:linkname yieldLocally runtime.goyield
func yieldLocally()

// Thread is a goroutine that rarely blocks, and that has CPUs of its own. ConfineProcess passes over it.
type Thread struct {
	renewalTime time.Duration
	// placement.mutex guards cpus and the writes of id, which is 0 unless placement.threads holds the Thread.
	id   atomic.Int64
	cpus unix.CPUSet
}

// LockThread binds this goroutine, which must not be locked yet, to its thread. It must call Release before it ends.
func LockThread() (*Thread, error) {
	placement.mutex.Lock()
	defer placement.mutex.Unlock()
	if len(placement.threads) == 0 {
		cpus, err := GetAllowed()
		if err != nil {
			return nil, err
		}
		placement.threads, placement.otherCPUs = map[int]*Thread{}, cpus
	}
	runtime.LockOSThread()
	t := &Thread{cpus: placement.otherCPUs}
	t.enterThread()
	return t, nil
}

// Release returns the thread to the runtime.
func (t *Thread) Release() {
	placement.mutex.Lock()
	defer placement.mutex.Unlock()
	t.leaveThread()
	runtime.UnlockOSThread()
}

// SetCPUs is safe on any goroutine, also after Release.
func (t *Thread) SetCPUs(cpus unix.CPUSet) error {
	placement.mutex.Lock()
	defer placement.mutex.Unlock()
	if t.cpus = cpus; t.id.Load() == 0 {
		return nil
	}
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(int(t.id.Load()), &cpus))
}

// RenewTimeSlice prevents the preemption of the goroutine of t, which calls it in each iteration with a monotonic time.
// If another thread takes the goroutine over, that one gets the CPUs.
func (t *Thread) RenewTimeSlice(now time.Duration) {
	if now-t.renewalTime < timeSliceRenewalInterval {
		return
	}
	t.renewalTime = now
	runtime.UnlockOSThread()
	yieldLocally()
	runtime.LockOSThread()
	if int64(unix.Gettid()) != t.id.Load() {
		placement.mutex.Lock()
		defer placement.mutex.Unlock()
		t.leaveThread()
		t.enterThread()
	}
}

// enterThread may replace a Thread that has yielded and not resumed yet.
func (t *Thread) enterThread() {
	threadID := unix.Gettid()
	if previous := placement.threads[threadID]; previous != nil {
		previous.id.Store(0)
	}
	placement.threads[threadID] = t
	t.id.Store(int64(threadID))
	_ = unix.SchedSetaffinity(threadID, &t.cpus) // It fails only after a change of the cpuset, which then places the thread.
}

func (t *Thread) leaveThread() {
	if threadID := int(t.id.Swap(0)); threadID != 0 {
		delete(placement.threads, threadID)
		_ = unix.SchedSetaffinity(threadID, &placement.otherCPUs) // As in enterThread.
	}
}

// NewSingleCPU returns the set of cpu alone.
func NewSingleCPU(cpu int) (cpus unix.CPUSet) {
	cpus.Set(cpu)
	return cpus
}
