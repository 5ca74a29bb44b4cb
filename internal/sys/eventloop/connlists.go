package eventloop

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/prefetch"
)

// drainConns calls visit for the connections that are in list now. Those that visit adds remain.
func drainConns(list *[]*Conn, visit func(*Conn)) {
	count := len(*list)
	for index := range count {
		prefetchAfter(index, count, func(next int) *prefetch.List { return (*list)[next].requestObjects })
		visit((*list)[index])
	}
	*list = slices.Delete(*list, 0, count)
}

func (l *Loop) presentResumedInput() {
	drainConns(&l.resumedConns, func(c *Conn) {
		c.isResumed = false
		if c.state == stateOpen && !c.isPaused && len(c.keptInput) > 0 {
			c.presentInput(c.keptInput)
		}
		if !c.isPaused {
			c.updateInterest()
		}
	})
}

// flushConns ends an iteration. Whatever a handler does here is completed by the next one.
func (l *Loop) flushConns() {
	drainConns(&l.dirtyConns[PriorityPeer], (*Conn).writeOrDeferOutput)
	if !l.areClientsCut {
		drainConns(&l.dirtyConns[PriorityClient], (*Conn).writeOrDeferOutput)
	}
	l.writeDeferredOutput()
	l.closeDeferredDescriptor()
	if len(l.closedConns) > 0 || len(l.resumedConns) > 0 || l.hasDeferredWork() {
		l.hasPendingWork = true
	}
	drainConns(&l.closedConns, (*Conn).releaseSocket)
}
