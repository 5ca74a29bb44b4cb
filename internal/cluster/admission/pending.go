// Package admission bounds what connections can consume before they have authenticated.
package admission

import (
	"container/heap"
	"container/list"
	"net/netip"
)

// getSource returns the unit of accounting for address: an IPv4 address, or the /64 that one IPv6 host controls.
func getSource(address netip.Addr) netip.Addr {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}

// PendingSet holds the connections that have not authenticated yet. When it is full it evicts one,
// because refusing the new connection would let idle ones exclude all others. It is not safe for concurrent use.
type PendingSet[Connection comparable] struct {
	capacity int
	entries  map[Connection]pendingEntry
	queues   map[netip.Addr]*sourceQueue
	// byLength and roundRobin each hold all of queues.
	byLength   sourceHeap
	roundRobin list.List
}

type pendingEntry struct {
	queue   *sourceQueue
	element *list.Element
}

// sourceQueue holds the connections of one source, the oldest first.
type sourceQueue struct {
	source            netip.Addr
	connections       list.List
	heapIndex         int
	roundRobinElement *list.Element
}

// NewPendingSet returns an empty set for capacity connections.
func NewPendingSet[Connection comparable](capacity int) *PendingSet[Connection] {
	return &PendingSet[Connection]{capacity: capacity, entries: map[Connection]pendingEntry{}, queues: map[netip.Addr]*sourceQueue{}}
}

// AddConnection inserts a connection that is not in the set. If the set is full, it first removes the oldest
// connection of the source that has the most, which the caller must close.
func (s *PendingSet[Connection]) AddConnection(connection Connection, address netip.Addr) (evicted Connection, hasEvicted bool) {
	if s.isFull() {
		evicted, _ = s.findEvictionCandidate()
		hasEvicted = s.RemoveConnection(evicted)
	}
	source := getSource(address)
	queue := s.queues[source]
	if queue == nil {
		queue = &sourceQueue{source: source}
		s.queues[source], queue.roundRobinElement = queue, s.roundRobin.PushBack(queue)
		heap.Push(&s.byLength, queue)
	}
	s.entries[connection] = pendingEntry{queue, queue.connections.PushBack(connection)}
	heap.Fix(&s.byLength, queue.heapIndex)
	return evicted, hasEvicted
}

// RemoveConnection reports whether connection was in the set.
func (s *PendingSet[Connection]) RemoveConnection(connection Connection) bool {
	entry, found := s.entries[connection]
	if !found {
		return false
	}
	delete(s.entries, connection)
	queue := entry.queue
	if queue.connections.Remove(entry.element); queue.connections.Len() > 0 {
		heap.Fix(&s.byLength, queue.heapIndex)
		return true
	}
	delete(s.queues, queue.source)
	heap.Remove(&s.byLength, queue.heapIndex)
	s.roundRobin.Remove(queue.roundRobinElement)
	return true
}

// CountConnections returns the size of the set.
func (s *PendingSet[Connection]) CountConnections() int { return len(s.entries) }

func (s *PendingSet[Connection]) isFull() bool { return len(s.entries) >= s.capacity }

// findEvictionCandidate returns the oldest connection of the source that has the most, and the number that it has.
func (s *PendingSet[Connection]) findEvictionCandidate() (candidate Connection, connectionCount int) {
	if len(s.byLength) == 0 {
		return candidate, 0
	}
	longest := &s.byLength[0].connections
	return longest.Front().Value.(Connection), longest.Len()
}

// popNewest removes the newest connection of the next source in round-robin order. The set must not be empty.
func (s *PendingSet[Connection]) popNewest() (connection Connection, source netip.Addr) {
	queue := s.roundRobin.Front().Value.(*sourceQueue)
	s.roundRobin.MoveToBack(queue.roundRobinElement)
	connection = queue.connections.Back().Value.(Connection)
	s.RemoveConnection(connection)
	return connection, queue.source
}

// sourceHeap implements heap.Interface, with the longest queue first.
type sourceHeap []*sourceQueue

func (h sourceHeap) Len() int           { return len(h) }
func (h sourceHeap) Less(i, j int) bool { return h[i].connections.Len() > h[j].connections.Len() }

func (h sourceHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *sourceHeap) Push(element any) {
	queue := element.(*sourceQueue)
	queue.heapIndex = len(*h)
	*h = append(*h, queue)
}

func (h *sourceHeap) Pop() any {
	last := len(*h) - 1
	queue := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return queue
}
