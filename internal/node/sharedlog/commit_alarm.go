package sharedlog

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxNodesPerTimer is below the 100 watchers that Linux permits through three nested epoll sets, which an event loop
// uses (journal/bugs/service-refused-the-101st-node.md).
const maxNodesPerTimer = 64

// commitAlarm is a set of timerfds, of which each node watches one. They expire at service.Service.UpdateStorageDeadline
// even if this process is paused.
type commitAlarm struct {
	timers       []*os.File
	timersByNode map[raft.NodeID]*os.File
	deadline     clock.Instant
}

func newCommitAlarm() commitAlarm {
	return commitAlarm{timersByNode: map[raft.NodeID]*os.File{}, deadline: clock.Never}
}

// assignTimer returns the timerfd that node must watch.
func (a *commitAlarm) assignTimer(node raft.NodeID, now clock.Instant) (*os.File, error) {
	if timer := a.timersByNode[node]; timer != nil {
		return timer, nil
	}
	if len(a.timersByNode) == len(a.timers)*maxNodesPerTimer {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
		if err != nil {
			return nil, os.NewSyscallError("timerfd_create", err)
		}
		a.timers = append(a.timers, os.NewFile(uintptr(fd), "commit alarm"))
		a.setTimers(now)
	}
	a.timersByNode[node] = a.timers[len(a.timers)-1]
	return a.timersByNode[node], nil
}

// setDeadline disarms the alarm if deadline is clock.Never.
func (a *commitAlarm) setDeadline(deadline, now clock.Instant) {
	if deadline != a.deadline {
		a.deadline = deadline
		a.setTimers(now)
	}
}

func (a *commitAlarm) setTimers(now clock.Instant) {
	var setting unix.ItimerSpec
	if a.deadline != clock.Never {
		setting.Value = unix.NsecToTimespec(max(a.deadline.Sub(now).Nanoseconds(), 1))
	}
	for _, timer := range a.timers {
		_ = unix.TimerfdSettime(int(timer.Fd()), 0, &setting, nil) // It fails only for invalid arguments.
	}
}

func (a *commitAlarm) closeTimers() (err error) {
	for _, timer := range a.timers {
		err = errors.Join(err, timer.Close())
	}
	return err
}

// replaceAlarm watches next instead of the alarm of the previous service.
func (c *Client) replaceAlarm(next signal) error {
	if c.alarm != 0 {
		c.loop.UnwatchSignals(int(c.alarm))
		c.alarm.closeSignal()
		c.alarm = 0
	}
	if err := c.loop.WatchSignals(int(next), c.store.RequestCheckpoint); err != nil {
		next.closeSignal()
		return err
	}
	c.alarm = next
	return nil
}
