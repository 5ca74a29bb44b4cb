package reconciler

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func (s survey) listSettings() (running []topology.Settings) {
	for _, response := range s.responses {
		running = append(running, response.Settings)
	}
	return running
}

// AdoptSettings returns once the document's settings are adopted, which needs all nodes to respond with equal ones, or when ctx is done.
func AdoptSettings(ctx context.Context, store *adminclient.DocumentStore) {
	const minDelay, maxDelay = time.Second, time.Minute
	clock.PollUntil(ctx, minDelay, maxDelay, func() bool {
		if document := store.GetClient().GetDocument(); document.AreSettingsAdopted || document.Revision.Index == 0 {
			return document.AreSettingsAdopted
		}
		if s, err := surveyNodes(ctx, store.GetClient()); err == nil && s.err == nil {
			_ = store.UpdateDocument(ctx, func(document *configuration.Document) error { // The next attempt repeats it.
				document.AdoptSettings(s.listSettings())
				return nil
			})
		}
		return false
	})
}
