// Package slotlink reaches the slot table of a shard through the admin port of its leader.
package slotlink

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

const (
	// searchTimeout bounds the wait for a paused node while no other leads.
	searchTimeout = 500 * time.Millisecond
	stepTimeout   = 3 * time.Second
)

// Client calls the admin port of any node.
type Client interface {
	GetSlotReport(ctx context.Context, node topology.Node) (adminapi.SlotReport, error)
	ProposeMoveStep(ctx context.Context, node topology.Node, step kv.MoveStep) (adminapi.StepResult, error)
	ProposeMoveRun(ctx context.Context, node topology.Node, steps []kv.MoveStep) (adminapi.StepResult, error)
	LimitMovingWrites(ctx context.Context, node topology.Node, limit adminapi.WriteLimit) error
	CloseIdleConnections()
}

// Link is a mover.Target, and a mover.Source apart from the export. It is not safe for concurrent use.
type Link struct {
	ctx       context.Context
	client    Client
	shard     int
	listNodes func(shard int) []topology.Node
	// leader has sent report at reportTime. That time is zero while the leader is unknown.
	leader     topology.Node
	report     adminapi.SlotReport
	reportTime time.Time
	// MaxReportAge is the time for which ReadReport repeats the last report of a query or a step.
	MaxReportAge time.Duration
}

// New returns a link whose calls end with ctx.
func New(ctx context.Context, client Client, shard int, listNodes func(shard int) []topology.Node) *Link {
	return &Link{ctx: ctx, client: client, shard: shard, listNodes: listNodes}
}

// GetLastReport returns the newest report, and the leader that has sent it.
func (l *Link) GetLastReport() (adminapi.SlotReport, topology.Node) { return l.report, l.leader }

// ReadReport fails if no node leads the shard.
func (l *Link) ReadReport() (adminapi.SlotReport, error) {
	if !l.reportTime.IsZero() && time.Since(l.reportTime) >= l.MaxReportAge {
		ctx, cancel := context.WithTimeout(l.ctx, searchTimeout)
		defer cancel()
		report, _ := l.client.GetSlotReport(ctx, l.leader) // The search reports a lasting failure.
		l.storeReport(l.leader, report)
	}
	err := l.findLeader()
	return l.report, err
}

func (l *Link) storeReport(sender topology.Node, report adminapi.SlotReport) {
	if l.reportTime = (time.Time{}); report.IsLeader {
		l.leader, l.report, l.reportTime = sender, report, time.Now()
	}
}

// findLeader lets the queries of the other nodes finish, because a cancellation would close their connections.
func (l *Link) findLeader() error {
	if !l.reportTime.IsZero() {
		return nil
	}
	type response struct {
		node   topology.Node
		report adminapi.SlotReport
		err    error
	}
	nodes := l.listNodes(l.shard)
	responses := make(chan response, len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(l.ctx, searchTimeout)
			defer cancel()
			report, err := l.client.GetSlotReport(ctx, node)
			responses <- response{node, report, err}
		}()
	}
	failure := fmt.Errorf("shard %d has no leader", l.shard)
	for range nodes {
		switch received := <-responses; {
		case received.err != nil:
			failure = fmt.Errorf("shard %d has no responding leader: node %d: %w", l.shard, received.node.ID, received.err)
		case received.report.IsLeader:
			l.storeReport(received.node, received.report)
			return nil
		}
	}
	return failure
}

// ReadStatus implements mover.Shard. The result may lack kv.Move.Remainder.
func (l *Link) ReadStatus() (mover.Status, error) {
	report, err := l.ReadReport()
	return report.Status, err
}

// ProposeStep implements mover.Shard.
func (l *Link) ProposeStep(step kv.MoveStep) (isApplied bool, err error) {
	return l.callLeader(func(ctx context.Context) (adminapi.StepResult, error) {
		if !l.report.AcceptsTimestamps {
			step.Timestamp, step.Rate = 0, 0
		}
		return l.client.ProposeMoveStep(ctx, l.leader, step)
	})
}

// ProposeRun implements mover.Target.
func (l *Link) ProposeRun(steps []kv.MoveStep) (isApplied bool, err error) {
	return l.callLeader(func(ctx context.Context) (adminapi.StepResult, error) {
		return l.client.ProposeMoveRun(ctx, l.leader, steps)
	})
}

// LimitWrites implements mover.Source.
func (l *Link) LimitWrites(id kv.MoveID, rate int64) error {
	if err := l.findLeader(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, stepTimeout)
	defer cancel()
	return l.client.LimitMovingWrites(ctx, l.leader, adminapi.WriteLimit{ID: id, Rate: rate})
}

func (l *Link) callLeader(propose func(context.Context) (adminapi.StepResult, error)) (isApplied bool, err error) {
	if err := l.findLeader(); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(l.ctx, stepTimeout)
	defer cancel()
	result, err := propose(ctx)
	if l.storeReport(l.leader, result.SlotReport); result.MemoryRefusal != "" {
		return false, fmt.Errorf("%w%s", replica.ErrImportTooLarge, strings.TrimPrefix(result.MemoryRefusal, replica.ErrImportTooLarge.Error()))
	}
	return result.IsApplied, err
}
