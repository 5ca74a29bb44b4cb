package gateway

import "time"

// drainSchedule ends the connections that no successor takes. A close can cross a request, which is then not executed
// but fails in its client, so a connection first gets the chance to be idle.
type drainSchedule struct {
	// A connection is closed after idleTimeout to twice that without a request, or at busyTimeout after its replies.
	idleTimeout, busyTimeout time.Duration
	// exitTimeout abandons the requests that still wait for a leader, and the clients that do not read.
	exitTimeout time.Duration
}

var (
	stopSchedule        = drainSchedule{idleTimeout: 50 * time.Millisecond, busyTimeout: 500 * time.Millisecond, exitTimeout: 4 * time.Second}
	replacementSchedule = drainSchedule{idleTimeout: 500 * time.Millisecond, busyTimeout: 5 * time.Second, exitTimeout: 29 * time.Second}
)

const drainCheckInterval = 10 * time.Millisecond

// beginDrain stops the loop once the connections have ended. If it is called twice, the shorter times apply.
func (g *gateway) beginDrain(schedule drainSchedule) {
	g.cancelHandover()
	g.listener.Close()
	g.loop.NewTimer(g.server.EndConnections).Reset(schedule.busyTimeout)
	g.loop.NewTimer(g.loop.Stop).Reset(schedule.exitTimeout)
	g.repeatTask(schedule.idleTimeout, g.server.CloseIdleConnections)
	g.repeatTask(drainCheckInterval, func() {
		if g.server.IsDrained() && !g.hasPredecessor {
			g.loop.Stop()
		}
	})
}

// repeatTask runs task now and after each interval.
func (g *gateway) repeatTask(interval time.Duration, task func()) {
	task()
	g.loop.NewTimer(func() { g.repeatTask(interval, task) }).Reset(interval)
}
