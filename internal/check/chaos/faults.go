package chaos

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// nodeAction does something to one node.
type nodeAction func(ctx context.Context, cluster *localCluster, node topology.Node) error

// faultKind describes a fault. begin returns nil only once it has observed the fault's effect.
type faultKind struct {
	description string
	begin, end  nodeAction // end may be nil
	// changeService, unless nil, acts on each machine all of whose nodes have the fault.
	changeService                       serviceChange
	isOutage, replacesDisk, pausesNodes bool
	restartsNodes                       bool
	loopLag                             time.Duration
	// roundTripDelay is what each node with the fault adds to a round trip, at most.
	roundTripDelay time.Duration
}

// markOutage states that the fault may leave no connected majority.
func markOutage(kind faultKind) faultKind {
	kind.isOutage = true
	return kind
}

func changeSettings(change injector.Change) nodeAction {
	return func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		// The node may be restarting.
		return adminclient.RetryUntilSuccess(ctx, func() error { return cluster.Faults.ApplyChanges(ctx, []topology.Node{node}, change) })
	}
}

// applyAndConfirm applies change to node, and waits until checkEffect accepts the node's fault counters.
func applyAndConfirm(ctx context.Context, cluster *localCluster, node topology.Node, change injector.Change,
	checkEffect func(before, after faultapi.Counters) error,
) error {
	before, err := cluster.Admin.GetFaults(ctx, node)
	if err == nil {
		err = cluster.Faults.ApplyChanges(ctx, []topology.Node{node}, change)
	}
	if err != nil {
		return err
	}
	return adminclient.RetryUntilSuccess(ctx, func() error {
		after, err := cluster.Admin.GetFaults(ctx, node)
		if err != nil {
			return err
		}
		return checkEffect(before.Counters, after.Counters)
	})
}

// newSettingsFault returns a fault that has taken effect once the node's counter has changed.
func newSettingsFault[T comparable](description string, apply, undo injector.Change, getCounter func(faultapi.Counters) T) faultKind {
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		return applyAndConfirm(ctx, cluster, node, apply, func(before, after faultapi.Counters) error {
			if getCounter(after) == getCounter(before) {
				return errors.New("the node's fault counters show no effect")
			}
			return nil
		})
	}
	return faultKind{description: description, begin: begin, end: changeSettings(undo)}
}

func removeLinkRule(rule faultapi.LinkRule) injector.Change {
	return func(settings *faultapi.Settings) {
		settings.Links = slices.DeleteFunc(settings.Links, func(other faultapi.LinkRule) bool { return reflect.DeepEqual(other, rule) })
	}
}

func getLinkCounters(counters faultapi.Counters) [2]faultapi.LinkCounters {
	return [2]faultapi.LinkCounters{counters.Inbound, counters.Outbound}
}

func disturbLinks(description string, rule faultapi.LinkRule) faultKind {
	kind := newSettingsFault(description, injector.AddLinkRule(rule), removeLinkRule(rule), getLinkCounters)
	if kind.roundTripDelay = rule.Delay + rule.Jitter; rule.Direction == faultapi.DirectionBoth {
		kind.roundTripDelay *= 2
	}
	return kind
}

// cutLinks drops the frames to or from peers, or every peer if there are none.
func cutLinks(direction faultapi.Direction, peers ...topology.Node) faultKind {
	description, rule := fmt.Sprintf("cut (%s)", direction), newCutRule(direction, peers)
	if len(peers) > 0 {
		description += fmt.Sprintf(" from nodes %v", rule.Peers)
	}
	return disturbLinks(description, rule)
}

func newCutRule(direction faultapi.Direction, peers []topology.Node) faultapi.LinkRule {
	return faultapi.LinkRule{Peers: injector.GetNodeIDs(peers), Direction: direction, IsCut: true}
}

// isolateNodes cuts every link. Nodes on one machine belong to different shards, so this also cuts off a machine.
func isolateNodes() faultKind { return cutLinks(faultapi.DirectionBoth) }

// cutPeersAndClients leaves the node running, but reachable only through its admin port.
func cutPeersAndClients() faultKind {
	rule := faultapi.LinkRule{Direction: faultapi.DirectionBoth, IsCut: true}
	combineChanges := func(linkChange injector.Change, areClientsCut bool) injector.Change {
		return func(settings *faultapi.Settings) {
			linkChange(settings)
			settings.AreClientsCut = areClientsCut
		}
	}
	kind := newSettingsFault("cut from peers and clients", combineChanges(injector.AddLinkRule(rule), true), combineChanges(removeLinkRule(rule), false), getLinkCounters)
	kind.changeService = func(faults *faultapi.GatewayFaults, isActive bool) { faults.IsCut = isActive }
	return kind
}

func delayLinks(direction faultapi.Direction, delay time.Duration) faultKind {
	return disturbLinks(fmt.Sprintf("delay (%s) of %v", direction, delay), faultapi.LinkRule{Direction: direction, Delay: delay})
}

func reorderFrames(jitter time.Duration, loss float64) faultKind {
	rule := faultapi.LinkRule{Direction: faultapi.DirectionIn, Jitter: jitter, Duplication: 0.1, Loss: loss}
	return disturbLinks(fmt.Sprintf("reordering within %v, duplication, %.0f%% loss", jitter, 100*loss), rule)
}

func lagLoop(lag time.Duration) faultKind {
	kind := newSettingsFault(fmt.Sprintf("loop lag of %v", lag), injector.LagLoop(lag), injector.LagLoop(0),
		func(counters faultapi.Counters) uint64 { return counters.LaggedIterations })
	// A leader predicts four lags for a round trip, whether or not its followers lag.
	kind.loopLag, kind.roundTripDelay = lag, 4*lag
	return kind
}

func getClockOffsets(counters faultapi.Counters) [2]time.Duration {
	return [2]time.Duration{counters.RawClockOffset, counters.BootClockOffset}
}

func skewClock(source injector.ClockSource, skew float64) faultKind {
	return newSettingsFault(fmt.Sprintf("clock (%s) skewed by %+.2f%%", source, 100*skew),
		injector.SkewClock(source, skew), injector.SkewClock(source, 0), getClockOffsets)
}

func stopClock(source injector.ClockSource, isHidden bool) faultKind {
	return newSettingsFault(fmt.Sprintf("clock (%s) stopped", source),
		hideClockStops(isHidden, injector.FreezeClock(source, true)), hideClockStops(false, injector.FreezeClock(source, false)), getClockOffsets)
}

// hideClockStops extends change so that the node cannot observe a stop of its clocks, or can again.
func hideClockStops(isHidden bool, change injector.Change) injector.Change {
	return func(settings *faultapi.Settings) {
		change(settings)
		settings.RawClock.IsUnobservable, settings.BootClock.IsUnobservable = isHidden, isHidden
	}
}

// freezeClocks stops both clocks unobservably for exactly duration, timed by the node.
func freezeClocks(duration time.Duration) faultKind {
	apply := hideClockStops(true, func(settings *faultapi.Settings) {
		settings.RawClock.Pause += duration
		settings.BootClock.Pause += duration
	})
	// A skew also changes the offset, so the effect is a change of more than any skew could cause.
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		startTime := time.Now()
		return applyAndConfirm(ctx, cluster, node, apply, func(before, after faultapi.Counters) error {
			maxDrift := time.Duration(cluster.Topology.Timing.MaxClockDrift * float64(time.Since(startTime)))
			if loss := before.RawClockOffset - after.RawClockOffset; loss <= maxDrift {
				return fmt.Errorf("the clock has lost only %v", loss)
			}
			return nil
		})
	}
	return faultKind{description: fmt.Sprintf("clocks frozen for %v", duration), begin: begin}
}

func stallDisk() faultKind {
	setStalled := func(isStalled bool) injector.Change {
		return func(settings *faultapi.Settings) { settings.Disk.IsStalled = isStalled }
	}
	return newSettingsFault("disk stalled", setStalled(true), setStalled(false), func(counters faultapi.Counters) uint64 { return counters.FaultedDiskOperations })
}

// failDisk fails one write or sync. Its effect is that the process is replaced.
func failDisk() faultKind {
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		failedID, err := cluster.Admin.FindProcessID(node)
		if err != nil {
			return err
		}
		// The process may exit before it replies.
		applyErr := cluster.Faults.ApplyChanges(ctx, []topology.Node{node}, func(settings *faultapi.Settings) { settings.Disk.IsFailing = true })
		return adminclient.RetryUntilSuccess(ctx, func() error {
			if id, _ := cluster.Admin.FindProcessID(node); id == failedID {
				return errors.Join(fmt.Errorf("process %d still runs", id), applyErr)
			}
			return nil
		})
	}
	return faultKind{description: "sync fails", begin: begin, end: waitForProcess, restartsNodes: true}
}

// dropUnsyncedWrites makes later kills act as a power loss.
func dropUnsyncedWrites() faultKind {
	setDropping := func(isDropping bool) nodeAction {
		return changeSettings(func(settings *faultapi.Settings) { settings.Disk.DropsUnsyncedWrites = isDropping })
	}
	return faultKind{description: "a kill drops unsynced writes", begin: setDropping(true), end: setDropping(false)}
}

func pauseProcess() faultKind {
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		if err := cluster.Faults.PauseNodes([]topology.Node{node}); err != nil {
			return err
		}
		return adminclient.RetryUntilSuccess(ctx, func() error {
			if !cluster.Faults.IsPaused(node) {
				return errors.New("the process has not stopped")
			}
			return nil
		})
	}
	end := func(_ context.Context, cluster *localCluster, node topology.Node) error {
		return cluster.Faults.ResumeNodes([]topology.Node{node})
	}
	changeService := func(faults *faultapi.GatewayFaults, isActive bool) { faults.IsPaused = isActive }
	return faultKind{description: "paused", begin: begin, end: end, pausesNodes: true, changeService: changeService}
}

func waitForProcess(ctx context.Context, cluster *localCluster, node topology.Node) error {
	return adminclient.RetryUntilSuccess(ctx, func() error {
		_, err := cluster.Admin.GetStatus(ctx, node)
		return err
	})
}

// killProcess lets the supervisor restart the node at once.
func killProcess() faultKind {
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		return cluster.Faults.KillNodes(ctx, []topology.Node{node})
	}
	changeService := func(faults *faultapi.GatewayFaults, isActive bool) { faults.IsKilled = isActive }
	return faultKind{description: "killed and restarted", begin: begin, end: waitForProcess, changeService: changeService, restartsNodes: true}
}

// keepDown kills the node, and lets it restart only when the fault ends.
func keepDown() faultKind {
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		return cluster.Faults.KillAndHold(ctx, []topology.Node{node})
	}
	end := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		if err := cluster.Directory.ReleaseNode(node.ID); err != nil {
			return err
		}
		return waitForProcess(ctx, cluster, node)
	}
	changeService := func(faults *faultapi.GatewayFaults, isActive bool) {
		faults.IsKilled, faults.IsHeld = isActive, isActive
	}
	return faultKind{description: "killed and kept down", begin: begin, end: end, changeService: changeService, restartsNodes: true}
}

// receiveLeadership transfers the leadership of the node's shard to it.
func receiveLeadership() faultKind {
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		// The leader refuses until it has heard that the node has caught up. Accepted requests must succeed.
		return adminclient.RetryUntilSuccess(ctx, func() error {
			_, err := cluster.Admin.TransferLeadership(ctx, node.Shard, node.ID)
			if errors.Is(err, adminclient.ErrTransferFailed) {
				return adminclient.MarkPermanent(err)
			}
			return err
		})
	}
	return faultKind{description: "receives the leadership", begin: begin}
}
