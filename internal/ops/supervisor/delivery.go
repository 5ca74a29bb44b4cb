package supervisor

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// deliveryInterval separates the nodes, for each of which a document costs about a millisecond of CPU time. urgentDeliveryInterval
// replaces it for users and settings, whose commands wait for the nodes (journal/slot-move-hosts.md).
const deliveryInterval, urgentDeliveryInterval = 5 * time.Millisecond, time.Millisecond

// deliverDocuments passes each document to the machine's nodes, until ctx is done. A node reads the cache only when it starts.
func (s *supervisor) deliverDocuments(ctx context.Context, delivered *configuration.Document) {
	var remaining []topology.Node
	interval := urgentDeliveryInterval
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
		if document := s.document.Load(); document == nil {
			delivered, remaining = nil, nil
		} else if delivered == nil || document.ConcernsNodes(delivered) {
			if interval = urgentDeliveryInterval; delivered != nil && document.Users == delivered.Users && slices.Equal(document.Settings, delivered.Settings) {
				interval = deliveryInterval
			}
			delivered, remaining = document, s.selectNodes(s.cluster.Load())
			remaining = slices.Concat(remaining, s.selectNodes(document.BuildGroup(s.cluster.Load())))
		}
		if len(remaining) > 0 {
			remaining, _ = s.client.OfferDocumentAtInterval(ctx, remaining, delivered, interval) // They may be down for long.
		}
	}
}
