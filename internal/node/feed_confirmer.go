package node

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const (
	// feedConfirmationTimeout lets a request wait for two rounds within the 2 s that the Go client and the gateway give one node.
	feedConfirmationTimeout = 900 * time.Millisecond
	// feedClientIdleTimeout frees the admin connections, which are limited, once the consumers have left the node.
	feedClientIdleTimeout = 200 * time.Millisecond
)

// FeedClient is implemented by adminclient.Client.
type FeedClient interface {
	ConfirmFeeds(ctx context.Context, view *topology.Cluster, document *configuration.Document) (*configuration.Document, error)
	CloseIdleConnections()
}

// feedConfirmer implements server.Options.ConfirmFeeds. It runs one round at a time, for the requests that preceded its start.
type feedConfirmer struct {
	node      *node
	callbacks []func(error)
	isRunning bool

	// Only the goroutine of the running round uses these.
	client    FeedClient
	idleTimer *time.Timer
	held      *heldDocument
	document  *configuration.Document
}

func (f *feedConfirmer) queueRequest(done func(error)) {
	f.callbacks = append(f.callbacks, done)
	f.startRound()
}

func (f *feedConfirmer) startRound() {
	if f.isRunning || len(f.callbacks) == 0 {
		return
	}
	callbacks := f.callbacks
	f.callbacks, f.isRunning = nil, true
	go func() {
		err := f.updateDocument()
		f.node.loop.Post(func() {
			for _, done := range callbacks {
				done(err)
			}
			f.isRunning = false
			f.startRound()
		})
	}()
}

// updateDocument makes the node's view at least as new as the result of FeedClient.ConfirmFeeds.
func (f *feedConfirmer) updateDocument() error {
	n := f.node
	held, view := n.documents.getHeld(), n.members.view.Load()
	if held.encoded == nil || n.options.NewFeedClient == nil {
		return nil // A cluster without a configuration group cannot add shards.
	}
	if held != f.held {
		document, err := configuration.DecodeDocument(held.encoded)
		if err != nil {
			return err
		}
		f.held, f.document = held, document
	}
	if f.client == nil {
		f.client = n.options.NewFeedClient(view, n.self.Machine)
		f.idleTimer = time.AfterFunc(feedClientIdleTimeout, f.client.CloseIdleConnections)
	}
	f.idleTimer.Stop()
	defer f.idleTimer.Reset(feedClientIdleTimeout)
	ctx, cancel := context.WithTimeout(context.Background(), feedConfirmationTimeout)
	defer cancel()
	confirmed, err := f.client.ConfirmFeeds(ctx, view, f.document)
	if err != nil || confirmed == f.document {
		return err
	}
	return n.documents.OfferDocument(ctx, adminapi.DocumentRequest{Document: configuration.EncodeDocument(confirmed)})
}
