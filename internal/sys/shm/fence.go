package shm

import "sync/atomic"

// Fence completes the memory accesses before it, atomic or not, before those after it begin. A sequence lock
// needs that in the two directions that its own atomic operations leave open on arm64. There, the store
// (STLR) follows all earlier accesses, the load (LDAR) precedes all later ones, and the two stay in order.
func Fence() {
	var word atomic.Uint32
	word.Store(1)
	word.Load()
}
