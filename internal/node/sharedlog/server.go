package sharedlog

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/machinelink"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// Options configure a Server.
type Options struct {
	// Directory receives the logs.
	Directory string
	// Commits is that of service.Options.
	Commits *grant.CommitTable
	// CPULoad decides how long the server batches.
	CPULoad *affinity.LoadMeter
	machinelink.Options
}

// Server writes one log at a time, and exchanges messages with the servers of other machines, on an event loop of its own.
type Server struct {
	options   Options
	logger    *slog.Logger
	loop      *eventloop.Loop
	executor  *diskio.Executor
	links     *machinelink.Links
	ownSignal *os.File
	// timer runs maintainLog, and commitTimer addCommitRecords.
	timer, commitTimer *eventloop.Timer
	conns              map[*servicelink.Conn]bool

	// active is nil while there is no log.
	active         *activeLog
	isCreating     bool
	hasSubmissions bool
	pacer          pacer
	recorder       grantRecorder
	unflushedPipes []*writePipe
	// leaderCPUs is the payload of kindLeaderCPUs, or empty.
	leaderCPUs string
	// loopLag is an injected fault.
	loopLag time.Duration

	// totals holds the counts of the earlier logs.
	totals                  service.Statistics
	syncCount, failureCount uint64
	invalidMessageLog       admission.RefusalLog
}

// NewServer blocks. The caller must call Run.
func NewServer(options Options) (*Server, error) {
	loop, err := eventloop.New()
	if err != nil {
		return nil, err
	}
	s := &Server{options: options, logger: options.Logger, loop: loop, conns: map[*servicelink.Conn]bool{}}
	if err := s.openResources(); err != nil {
		loop.Close()
		return nil, err
	}
	s.executor.GetWriteDeadline = func() int64 { return math.MaxInt64 }
	s.timer, s.commitTimer = loop.NewTimer(s.maintainLog), loop.NewTimer(s.addCommitRecords)
	s.recorder.timer, s.recorder.stored = loop.NewTimer(s.recordStalledGrants), map[int]service.StalledGrant{}
	return s, nil
}

func (s *Server) openResources() (err error) {
	if err = s.loop.DisableParking(); err != nil {
		return err
	}
	if s.links, err = machinelink.New(s.options.Options, s.loop, (*linkReceiver)(s)); err != nil {
		return err
	}
	onSignal := func() { s.hasSubmissions = true }
	s.options.Commits.WakeService = func() { s.loop.Post(onSignal) }
	if s.ownSignal, err = watchSignal(s.loop, onSignal); err != nil {
		return err
	}
	s.executor, err = diskio.NewExecutor(s.loop)
	return err
}

// Run serves grants until ctx is done.
func (s *Server) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, s.loop.Stop)()
	err := s.loop.Run(s.processIteration)
	s.abandonLog()
	s.flushFinishedWrites()
	return errors.Join(err, s.executor.Close(), s.ownSignal.Close())
}

// ObserveIterations is that of eventloop.Loop, and must precede Run.
func (s *Server) ObserveIterations(observe func(endTime, lag time.Duration)) {
	s.loop.ObserveIterations(observe)
}

// NewDiversion is that of machinelink.Links.
func (s *Server) NewDiversion() *eventloop.Diversion { return s.links.NewDiversion() }

// SetCertificates is safe on any goroutine. In a secured cluster, it must precede Run.
func (s *Server) SetCertificates(certificates *security.Certificates) {
	s.loop.Post(func() { s.links.SetCertificates(certificates) })
}

// ExchangeReport applies faults, and returns the counters of adminapi.GatewayReport. It waits for the loop.
func (s *Server) ExchangeReport(ctx context.Context, faults faultapi.GatewayFaults) (map[string]uint64, error) {
	var counters map[string]uint64
	if err := s.loop.Call(ctx, func() { s.links.IsCut, s.loopLag, counters = faults.IsCut, faults.LoopLag, s.getCounters() }); err != nil {
		return nil, err
	}
	return counters, nil
}

// WaitForIteration returns nil once the loop has proved that it runs.
func (s *Server) WaitForIteration(ctx context.Context) error { return s.loop.Call(ctx, func() {}) }

func (s *Server) getCounters() map[string]uint64 {
	totals, links := s.sumStatistics(), s.links.GetCounters()
	return map[string]uint64{
		"service_nodes": uint64(len(s.conns)), "service_open_grants": uint64(totals.OpenGrantCount), "service_grants": totals.AcceptedGrantCount,
		"service_records": totals.RecordCount, "service_refusals": totals.RefusalCount, "service_wakes": totals.WakeCount,
		"service_sequenced_writes": totals.SequencedWriteCount, "service_returned_writes": totals.ReturnedWriteCount,
		"service_syncs": s.syncCount, "service_log_failures": s.failureCount,
		"service_links": uint64(links.PeerCount), "service_connected_links": uint64(links.ConnectedPeerCount), "service_received_frames": links.ReceivedFrames,
	}
}

func (s *Server) sumStatistics() service.Statistics {
	if s.active == nil {
		return s.totals
	}
	sum := s.active.service.GetStatistics()
	sum.AcceptedGrantCount, sum.RecordCount = sum.AcceptedGrantCount+s.totals.AcceptedGrantCount, sum.RecordCount+s.totals.RecordCount
	sum.RefusalCount, sum.WakeCount = sum.RefusalCount+s.totals.RefusalCount, sum.WakeCount+s.totals.WakeCount
	sum.SequencedWriteCount, sum.ReturnedWriteCount = sum.SequencedWriteCount+s.totals.SequencedWriteCount, sum.ReturnedWriteCount+s.totals.ReturnedWriteCount
	return sum
}

func (s *Server) processIteration() time.Duration {
	time.Sleep(s.loopLag)
	now, totals, sleep := time.Now(), s.sumStatistics(), eventloop.Forever
	s.loop.SetTickPeriod(s.pacer.selectTickPeriod(now, totals.RecordCount, totals.OpenGrantCount, s.options.CPULoad.GetScarcity()))
	if log := s.active; log != nil {
		if s.hasSubmissions {
			s.hasSubmissions = false
			log.service.CollectRecords()
		}
		isBusy := s.pacer.isBusy || s.pacer.tickPeriod > 0
		log.service.SequenceWrites(service.Conditions{Now: clock.System{}.Now(), WallTime: kv.WallTime(now.UnixMilli()), IsBusy: isBusy})
		// The write starts first, because waking nodes takes longer.
		if !log.isWriting && log.service.HasRecords() {
			if delay := s.pacer.reserveSync(now); delay > 0 {
				sleep = delay
			} else {
				s.writeBatch()
			}
		}
	}
	if s.active != nil {
		s.active.service.FlushOutput()
		if s.active.service.HasUnstoredCommits() && !s.commitTimer.IsScheduled() {
			s.commitTimer.Reset(service.CommitRecordDelay)
		}
	}
	s.flushFinishedWrites()
	s.links.FlushMessages()
	return sleep
}

func (s *Server) addCommitRecords() {
	if s.active != nil {
		s.active.service.AddCommitRecords()
	}
}

// linkReceiver implements machinelink.Receiver.
type linkReceiver Server

func (r *linkReceiver) ReceiveMessage(from, to raft.NodeID, payload []byte) {
	if r.active == nil {
		return
	}
	if err := r.active.service.ReceiveMessage(from, to, payload); err != nil {
		r.invalidMessageLog.LogRefusal(r.logger, "dropped an invalid message", "error", err)
	}
}

func (r *linkReceiver) SetDiskFaults(faults diskio.Faults) { r.executor.SetFaults(faults) }
