package supervisor

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// deliverDocuments passes each document to the machine's nodes, until ctx is done. A node reads the cache only when it starts.
func (s *supervisor) deliverDocuments(ctx context.Context, delivered *configuration.Document) {
	var remaining []topology.Node
	var isConfirmed bool
	for ctx.Err() == nil {
		var retry <-chan time.Time
		if len(remaining) > 0 {
			retry = time.After(memberPollInterval)
		}
		select {
		case <-s.deliveryRequests:
		case <-retry:
		case <-ctx.Done():
		}
		wasConfirmed := isConfirmed
		isConfirmed = s.areUsersConfirmed.Load()
		if document := s.document.Load(); document == nil {
			delivered, remaining = nil, nil
		} else if delivered == nil || isConfirmed != wasConfirmed || document.ConcernsNodes(delivered) {
			delivered, remaining = document, s.selectNodes(s.cluster.Load())
			remaining = slices.Concat(remaining, s.selectNodes(document.BuildGroup(s.cluster.Load())))
		}
		if len(remaining) > 0 {
			remaining, _ = s.client.DeliverDocument(ctx, remaining, delivered, isConfirmed) // They may be down for long.
		}
	}
}
