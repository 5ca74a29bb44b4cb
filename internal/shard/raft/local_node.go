package raft

import (
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// localNode is the state that all parts of a Core share. Its methods send no message and know of no role.
type localNode struct {
	config  Config
	ranking ranking
	random  *rand.Rand
	// now is the clock reading of the call in progress.
	now       clock.Reading
	clockStop clockStop
	// nonce distinguishes this start, or this recovery, from all earlier ones.
	nonce uint64

	// state is current; writingState is in the write in flight; stableState is durable.
	state, writingState, stableState HardState
	isWriting                        bool
	writeStart                       clock.Instant
	diskLatency                      latencyMeter

	shortage            memoryShortage
	isLoaded, isRemoved bool
	directory           directoryState
	log                 raftLog
	// Every entry up to commitBound.Index was committed in commitBound.Term or earlier.
	commitBound Position

	promise promise
	release releaseState
	peers   peerTable
}

// getWriteDuration returns for how long the write in flight has been outstanding.
func (n *localNode) getWriteDuration() time.Duration {
	if !n.isWriting {
		return 0
	}
	return n.now.Raw.Sub(n.writeStart)
}

// scaleTimeout returns the election timeout divided by divisor.
func (n *localNode) scaleTimeout(divisor int) time.Duration {
	return n.config.Timing.ElectionTimeout / time.Duration(divisor)
}
