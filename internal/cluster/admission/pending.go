// Package admission bounds what connections can consume before they have authenticated.
package admission

import (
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
	// queues holds the connections of each source, the oldest first.
	queues map[netip.Addr]*list.List
}

type pendingEntry struct {
	source  netip.Addr
	element *list.Element
}

// NewPendingSet returns an empty set for capacity connections.
func NewPendingSet[Connection comparable](capacity int) *PendingSet[Connection] {
	return &PendingSet[Connection]{capacity: capacity, entries: map[Connection]pendingEntry{}, queues: map[netip.Addr]*list.List{}}
}

// AddConnection inserts a connection that is not in the set. If the set is full, it first removes the oldest
// connection of the source that has the most, which the caller must close.
func (s *PendingSet[Connection]) AddConnection(connection Connection, address netip.Addr) (evicted Connection, hasEvicted bool) {
	if len(s.entries) >= s.capacity {
		var longest *list.List
		for _, queue := range s.queues {
			if longest == nil || queue.Len() > longest.Len() {
				longest = queue
			}
		}
		evicted = longest.Front().Value.(Connection)
		hasEvicted = s.RemoveConnection(evicted)
	}
	source := getSource(address)
	if s.queues[source] == nil {
		s.queues[source] = list.New()
	}
	s.entries[connection] = pendingEntry{source, s.queues[source].PushBack(connection)}
	return evicted, hasEvicted
}

// RemoveConnection reports whether connection was in the set.
func (s *PendingSet[Connection]) RemoveConnection(connection Connection) bool {
	entry, found := s.entries[connection]
	if !found {
		return false
	}
	delete(s.entries, connection)
	queue := s.queues[entry.source]
	if queue.Remove(entry.element); queue.Len() == 0 {
		delete(s.queues, entry.source)
	}
	return true
}

// CountConnections returns the size of the set.
func (s *PendingSet[Connection]) CountConnections() int { return len(s.entries) }
