package fault

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// maxHeldSize bounds the memory of the delayed frames of one direction. Further frames are lost.
	maxHeldSize = 64 << 20
	// heldFrameOverhead approximates the memory of a delayed frame apart from its payload.
	heldFrameOverhead = 256
)

// linkFilter applies the link rules to the frames of one direction.
type linkFilter struct {
	loop      *eventloop.Loop
	direction faultapi.Direction
	random    *rand.Rand
	rules     []faultapi.LinkRule
	counters  faultapi.LinkCounters
	heldSize  int
	links     map[raft.NodeID]*linkState
}

type linkState struct {
	// Frames are numbered, to count those that are delivered after a later one.
	lastSequence, highestDeliveredSequence uint64
}

// linkEffect is the sum of the rules for one frame.
type linkEffect struct {
	isCut, isLost, isDuplicated bool
	delay, jitter               time.Duration
}

func newLinkFilter(loop *eventloop.Loop, direction faultapi.Direction, seed uint64) *linkFilter {
	return &linkFilter{loop: loop, direction: direction, random: rand.New(rand.NewPCG(seed, 0)), links: map[raft.NodeID]*linkState{}}
}

// wrapDelivery returns a function that passes frames to deliver as the rules permit.
func (f *linkFilter) wrapDelivery(deliver transport.FrameFunc) transport.FrameFunc {
	return func(peer raft.NodeID, channel transport.Channel, payload []byte) {
		link := f.links[peer]
		if link == nil {
			link = &linkState{}
			f.links[peer] = link
		}
		link.lastSequence++
		frame := frame{deliver: deliver, link: link, sequence: link.lastSequence, peer: peer, channel: channel, payload: payload}
		switch effect := f.drawEffect(peer); {
		case effect.isCut:
			f.counters.Cut++
		case effect.isLost:
			f.counters.Lost++
		case effect.isDuplicated:
			f.counters.Duplicated++
			f.scheduleFrame(frame, effect)
			f.scheduleFrame(frame, effect)
		default:
			f.scheduleFrame(frame, effect)
		}
	}
}

type frame struct {
	deliver  transport.FrameFunc
	link     *linkState
	sequence uint64
	peer     raft.NodeID
	channel  transport.Channel
	payload  []byte
}

func (f *linkFilter) drawEffect(peer raft.NodeID) linkEffect {
	var effect linkEffect
	for index := range f.rules {
		if rule := &f.rules[index]; rule.MatchesFrame(peer, f.direction) {
			effect.isCut = effect.isCut || rule.IsCut
			effect.isLost = effect.isLost || f.random.Float64() < rule.Loss
			effect.isDuplicated = effect.isDuplicated || f.random.Float64() < rule.Duplication
			effect.delay += rule.Delay
			effect.jitter += rule.Jitter
		}
	}
	return effect
}

func (f *linkFilter) scheduleFrame(frame frame, effect linkEffect) {
	if effect.delay == 0 && effect.jitter == 0 {
		f.deliverFrame(frame)
		return
	}
	f.holdFrame(frame, effect.delay+time.Duration(f.random.Int64N(int64(effect.jitter)+1)))
}

// holdFrame delivers the frame after delay, even if the link is cut meanwhile: it is in flight.
func (f *linkFilter) holdFrame(frame frame, delay time.Duration) {
	size := len(frame.payload) + heldFrameOverhead
	if f.heldSize+size > maxHeldSize {
		f.counters.Lost++
		return
	}
	f.counters.Delayed++
	f.heldSize += size
	frame.payload = bytes.Clone(frame.payload)
	f.loop.NewTimer(func() {
		f.heldSize -= size
		f.deliverFrame(frame)
	}).Reset(delay)
}

func (f *linkFilter) deliverFrame(frame frame) {
	if frame.sequence < frame.link.highestDeliveredSequence {
		f.counters.Reordered++
	}
	frame.link.highestDeliveredSequence = max(frame.link.highestDeliveredSequence, frame.sequence)
	frame.deliver(frame.peer, frame.channel, frame.payload)
}
