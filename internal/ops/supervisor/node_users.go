package supervisor

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// trackNodeProcess precedes the start of a process of node, and the call of the result follows its exit.
func (s *supervisor) trackNodeProcess(node topology.Node) (removeProcess func()) {
	s.listingDocuments.Store(&node, s.document.Load())
	return func() { s.listingDocuments.Delete(&node) }
}

// recordListingDocument precedes the assignment of document to s.document.
func (s *supervisor) recordListingDocument(document *configuration.Document) {
	for node, previous := range s.listingDocuments.Range {
		if listsNode(document, node.(*topology.Node)) {
			s.listingDocuments.CompareAndSwap(node, previous, document) // It fails after the exit.
		}
	}
}

func listsNode(document *configuration.Document, node *topology.Node) bool {
	return document.Group.FindNode(node.ID) != nil ||
		slices.ContainsFunc(document.Shards, func(shard configuration.Shard) bool { return shard.Layout.FindNode(node.ID) != nil })
}

// findLowestUsersRevision returns adminapi.MachineStatus.UsersRevision. A removed node gets no later users, and authenticates until it exits.
func (s *supervisor) findLowestUsersRevision() uint64 {
	stored := s.document.Load()
	lowest := stored.ParseUsers().GetRevision()
	for node, last := range s.listingDocuments.Range {
		if lowest > 0 && !listsNode(stored, node.(*topology.Node)) {
			lowest = min(lowest, last.(*configuration.Document).ParseUsers().GetRevision())
		}
	}
	return lowest
}
