package sharedlog

import (
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// grantRecorder writes to the identity directory for the nodes that cannot, because the service acknowledges entries without them.
type grantRecorder struct {
	// timer expires halfway between two runs of maintainLog, so that a record begins within fileCheckInterval.
	timer *eventloop.Timer
	// While isWriting is true, the remaining fields belong to one goroutine.
	isWriting atomic.Bool
	// stored is indexed by shard.
	stored     map[int]service.StalledGrant
	failureLog admission.RefusalLog
}

// recordStalledGrants does not use the executor, which a stalled identity volume must not delay. A later call repeats a failed write.
func (s *Server) recordStalledGrants() {
	r := &s.recorder
	if s.active == nil || r.isWriting.Load() {
		return
	}
	paths := map[service.StalledGrant]identityfile.Path{}
	for _, stalled := range s.active.service.ListStalledGrants() {
		if path := s.active.members[stalled.Shard].identityFile; path != "" && r.stored[stalled.Shard] != stalled {
			paths[stalled] = path
		}
	}
	if len(paths) == 0 {
		return
	}
	r.isWriting.Store(true)
	go func() {
		defer r.isWriting.Store(false)
		for stalled, path := range paths {
			if err := path.StoreGrantEnd(stalled.DirectoryID, stalled.End); err != nil {
				r.failureLog.LogRefusal(s.logger, "cannot record the end of a stalled node's log", "shard", stalled.Shard, "error", err)
			} else {
				r.stored[stalled.Shard] = stalled
			}
		}
	}()
}
