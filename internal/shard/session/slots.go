package session

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// SlotOwner is the part of a Replica that is used only if its state has a slot table.
type SlotOwner interface {
	ServesSlot(number int) bool
	IsSlotChanging(number int) bool
}

var errSlotUnavailable = errors.New("the slot is not served, or is being released")

// servesSlot reports whether state, that of the replica, may answer r.
func (g *Group) servesSlot(state *kv.State, r *Request) bool {
	if r.command.IgnoresSlotTable {
		return true
	}
	if !state.HasSlotTable() {
		return !g.RequiresSlotTable
	}
	return r.command.IsKeyless || g.Replica.ServesSlot(r.slot)
}

// mayWriteSlot reports whether a write that is proposed now will find its slot served.
func (g *Group) mayWriteSlot(r *Request) bool {
	if !g.Replica.GetState().HasSlotTable() {
		return !g.RequiresSlotTable
	}
	return g.Replica.ServesSlot(r.slot) && (!g.Replica.IsSlotChanging(r.slot) || defect.Move == defect.WriteBehindRelease)
}

// MustQueueForOtherShard reports whether a request needs the session although the slot map names another shard. That shard may
// just have released the slot to this one. And a gateway resends a redirected write, which no later one must pass if the slot arrives.
func (s *Session) MustQueueForOtherShard(number int, isWrite bool) bool {
	state := s.group.Replica.GetState()
	if !state.HasSlotTable() {
		return s.group.RequiresSlotTable
	}
	return state.GetSlotPhase(number) == kv.PhaseFollowing || isWrite && s.library.ResendsUncertainWrites
}

// holdOrRefuseSlot handles a head request whose slot is unavailable, and reports whether it was answered.
func (s *Session) holdOrRefuseSlot() bool {
	g, r := s.group, s.queue.head
	switch isChanging, owner := g.Replica.IsSlotChanging(r.slot), g.Host.FindSlotOwner(r.slot); {
	case !isChanging && owner != "" && !r.command.IsKeyless: // The owner would answer for another shard.
		s.redirectHead(owner)
	case !g.isLeader() && (!isChanging || !r.acceptsFollower): // The leader's table may be newer.
		return s.redirectOrHold()
	case isChanging && s.getHeldTime(r, g.Host.Now()) < g.RequestTimeout:
		s.holdHead(false)
		return false
	default:
		s.refuseHead(g.describeUnservedSlot(r))
	}
	return true
}

func (g *Group) describeUnservedSlot(r *Request) string {
	return fmt.Sprintf("TRYAGAIN shard %d does not serve slot %d", g.Shard, r.slot)
}
