package sharedlog

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// commitAlarm is a timerfd that all nodes watch. It expires at service.Service.UpdateStorageDeadline even if this process is paused.
type commitAlarm struct {
	file     *os.File
	deadline clock.Instant
}

func (a *commitAlarm) openAlarm() error {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err == nil {
		a.file = os.NewFile(uintptr(fd), "commit alarm")
	}
	return os.NewSyscallError("timerfd_create", err)
}

// setDeadline disarms the alarm if deadline is clock.Never.
func (a *commitAlarm) setDeadline(deadline, now clock.Instant) {
	if deadline == a.deadline {
		return
	}
	var timer unix.ItimerSpec
	if a.deadline = deadline; deadline != clock.Never {
		timer.Value = unix.NsecToTimespec(max(deadline.Sub(now).Nanoseconds(), 1))
	}
	_ = unix.TimerfdSettime(int(a.file.Fd()), 0, &timer, nil) // It fails only for invalid arguments.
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
