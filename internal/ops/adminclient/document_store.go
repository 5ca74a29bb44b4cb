package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

var (
	// ErrNoGroup means that the cluster has not been adopted.
	ErrNoGroup = errors.New("the cluster has no configuration group: run leasekv adopt, once every node runs under leasekv machine")
	// ErrGroupUnavailable means that no node of the configuration group has confirmed its leadership.
	ErrGroupUnavailable = errors.New("the configuration group has no leader")
)

// DocumentStore reads and writes the document of the configuration group. It is safe for concurrent use.
type DocumentStore struct {
	mutex  sync.Mutex
	client *Client
	// leader is the node that has last confirmed a read.
	leader topology.Node
	// changed is closed when client gets a newer document.
	changed chan struct{}
}

// NewDocumentStore returns ErrNoGroup if client has no document.
func NewDocumentStore(client *Client) (*DocumentStore, error) {
	if client.document == nil {
		return nil, ErrNoGroup
	}
	return &DocumentStore{client: client, changed: make(chan struct{})}, nil
}

// GetClient returns a client with the newest document that the store has seen.
func (s *DocumentStore) GetClient() *Client {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.client
}

// WatchDocument returns the newest document that the store has seen, and a channel that is closed once there is a newer one.
func (s *DocumentStore) WatchDocument() (*configuration.Document, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.client.document, s.changed
}

// ObserveDocument takes a document from any source, and ignores it if it is nil, older or of another incarnation.
func (s *DocumentStore) ObserveDocument(document *configuration.Document) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.client.document; known.Revision.IsBefore(document.GetRevision()) && document.Incarnation == known.Incarnation {
		s.client, err = s.client.WithDocument(document)
		close(s.changed)
		s.changed = make(chan struct{})
	}
	return err
}

// ConfirmDocument makes one attempt of ReadDocument. Even after an error, the store has the newest document of the responding members.
func (s *DocumentStore) ConfirmDocument(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := s.GetClient()
	group := client.GetGroupClient()
	var isConfirmed atomic.Bool
	err := ForEachNode(group.cluster.Nodes, func(node topology.Node) error {
		report, err := group.fetchConfiguration(ctx, node, client.document.Revision, "&confirm")
		if err = cmp.Or(err, s.ObserveDocument(report.Document)); err == nil && report.IsLeader && report.Incarnation != nil && *report.Incarnation == group.cluster.Incarnation {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.leader = node
			isConfirmed.Store(true)
			time.AfterFunc(cancellationDelay, cancel)
		}
		return err
	})
	if isConfirmed.Load() {
		return nil
	}
	// The group may have moved, or have been replaced.
	report, _ := client.FetchNewerDocument(ctx, client.cluster.Nodes[rand.IntN(len(client.cluster.Nodes))], client.document.Revision)
	err = cmp.Or(s.ObserveDocument(report.Document), err)
	advice := "start its machines, or see leasekv recover"
	if s.GetClient().document.Revision.Index == 0 {
		advice = "finish its start with leasekv adopt"
	}
	return errors.Join(fmt.Errorf("%w: %s", ErrGroupUnavailable, advice), err)
}

// limitToFailover returns a context that lasts long enough for the group to elect a leader.
func (s *DocumentStore) limitToFailover(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := 2 * (s.GetClient().cluster.Timing.ElectionTimeout + queryTimeout)
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no success within %v", timeout))
}

// ReadDocument returns a document that includes every write that was acknowledged before the call.
func (s *DocumentStore) ReadDocument(ctx context.Context) (*configuration.Document, error) {
	ctx, cancel := s.limitToFailover(ctx)
	defer cancel()
	err := RetryUntilSuccess(ctx, func() error { return s.ConfirmDocument(ctx) })
	return s.GetClient().document, err
}

// UpdateDocument stores a copy of the current document that edit has changed, by compare-and-set. It calls edit again after a
// conflict or an uncertain outcome, so edit must recognize its own result. An error of edit ends the call.
func (s *DocumentStore) UpdateDocument(ctx context.Context, edit func(*configuration.Document) error) error {
	ctx, cancel := s.limitToFailover(ctx)
	defer cancel()
	return RetryUntilSuccess(ctx, func() error {
		if err := s.ConfirmDocument(ctx); err != nil {
			return err
		}
		s.mutex.Lock()
		client, leader := s.client, s.leader
		s.mutex.Unlock()
		next := client.document.Clone()
		if err := edit(next); err != nil || next.IsEqual(client.document) && next.Revision.Index > 0 {
			return MarkPermanent(err)
		}
		next.Revision.Index++
		request := adminapi.DocumentRequest{Document: configuration.EncodeDocument(next)}
		// Decoding validates the document, and detaches it from the values that edit has put into it.
		next, err := configuration.DecodeDocument(request.Document)
		if err != nil {
			return MarkPermanent(err)
		}
		if err := client.GetGroupClient().sendCommand(ctx, leader, adminapi.ConfigurationPath, request); err != nil {
			return fmt.Errorf("the configuration group may not have stored the change: %w", err)
		}
		return MarkPermanent(s.ObserveDocument(next))
	})
}
