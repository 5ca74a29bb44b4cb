// Package movehost runs the movers of slots that leave a node's shard. A mover reads the records from its own node, so no
// admin port hands them out, and only those of the moving slots cross the network (journal/slot-move-hosts.md).
package movehost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/slotlink"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

const (
	// progressTimeout bounds the wait of RunMove for an outcome.
	progressTimeout = 250 * time.Millisecond
	// takeoverDelay exceeds the time in which a running mover activates and finishes a released move.
	takeoverDelay = 200 * time.Millisecond
	// defaultLagTimeout is the time within which the host's replica must apply the start of a move.
	defaultLagTimeout = 2 * time.Second
)

// Node is the replica beside the movers. Its methods are safe on any goroutine.
type Node interface {
	GetView() *topology.Cluster
	DecodeDocument() (*configuration.Document, error)
	GetSlotReport(ctx context.Context) (adminapi.SlotReport, error)
	// UseState runs use on the event loop, and then checks the state's integrity. After an error, use may still run.
	UseState(ctx context.Context, use func(*kv.State) error) error
}

// ClientFactory returns a client with the certificate of the named machine.
type ClientFactory func(cluster *topology.Cluster, machineName string) slotlink.Client

// Host is safe for concurrent use. The caller must close it.
type Host struct {
	self       topology.Node
	node       Node
	newClient  ClientFactory
	logger     *slog.Logger
	lagTimeout time.Duration
	cpus       affinity.LoadSampler

	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex // guards moves, and the start of goroutines
	// moves holds the running ones, and those that have ended since the last start.
	moves map[kv.MoveID]*hostedMove
}

// New returns a Host without goroutines. With a nil newClient it runs no mover.
func New(self topology.Node, node Node, newClient ClientFactory, logger *slog.Logger) *Host {
	h := &Host{self: self, node: node, newClient: newClient, logger: logger, lagTimeout: defaultLagTimeout, moves: map[kv.MoveID]*hostedMove{}}
	h.ctx, h.stop = context.WithCancel(context.Background())
	return h
}

// Close ends the movers, and waits for them.
func (h *Host) Close() error {
	h.mutex.Lock()
	h.stop()
	h.mutex.Unlock()
	h.goroutines.Wait()
	return nil
}

// RunMove serves adminapi.MovePath.
func (h *Host) RunMove(ctx context.Context, request adminapi.MoveRequest) (adminapi.MoveProgress, error) {
	move, err := h.startMove(request.ID, request.MaxCopyDuration, func() (mover.Plan, error) {
		document, err := h.node.DecodeDocument()
		if err != nil {
			return mover.Plan{}, err
		}
		planned := document.FindSlotPlan().FindMove(request.ID)
		if planned == nil || planned.SourceShard != h.self.Shard {
			return mover.Plan{}, fmt.Errorf("revision %v of the configuration has no move %d from shard %d", document.Revision, request.ID, h.self.Shard)
		}
		return planned.Plan, nil
	})
	if err != nil {
		return adminapi.MoveProgress{}, err
	}
	if request.CancellationCause != "" {
		move.requestCancellation(errors.New(request.CancellationCause))
	}
	select {
	case <-move.ended:
		if move.hostFailure != nil {
			return adminapi.MoveProgress{}, move.hostFailure
		}
	case <-time.After(progressTimeout):
	case <-ctx.Done():
	}
	return *move.progress.Load(), nil
}

// CompleteReleasedMove does not block. It is called on a leader whose shard has released the slots of id, which answer
// nothing until a mover activates them. Unless another does that soon, it starts one, without the configuration group.
func (h *Host) CompleteReleasedMove(id kv.MoveID) {
	time.AfterFunc(takeoverDelay, func() {
		report, err := h.node.GetSlotReport(h.ctx)
		if err != nil || report.GetPhase(id) != kv.PhaseReleased {
			return // The node has stopped, or the move has ended.
		}
		target := report.Move.Target
		plan := mover.Plan{ID: id, Slots: report.Move.Slots, TargetShard: target.Shard, SourceEpoch: report.Epoch, TargetEpoch: target.Epoch}
		if _, err := h.startMove(id, 0, func() (mover.Plan, error) { return plan, nil }); err != nil {
			h.logger.Warn("cannot complete a released move", "move", id, "cause", err)
		}
	})
}

// startMove calls findPlan only if the host does not know id.
func (h *Host) startMove(id kv.MoveID, maxCopyDuration time.Duration, findPlan func() (mover.Plan, error)) (*hostedMove, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if move := h.moves[id]; move != nil {
		return move, nil
	}
	if h.newClient == nil || h.ctx.Err() != nil {
		return nil, errors.New("the node is stopping, or runs no movers")
	}
	plan, err := findPlan()
	if err != nil {
		return nil, err
	}
	move, err := h.newMove(plan, maxCopyDuration)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(h.moves, func(_ kv.MoveID, other *hostedMove) bool {
		return other.progress.Load().Outcome != mover.OutcomePending
	})
	h.moves[id] = move
	h.goroutines.Go(move.runToEnd)
	return move, nil
}

// forgetMove lets a later request start the mover again.
func (h *Host) forgetMove(id kv.MoveID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.moves, id)
}

func (h *Host) listNodes(shard int) []topology.Node { return h.node.GetView().GetShardNodes(shard) }
