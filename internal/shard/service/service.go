// Package service is the deterministic part of the machine service. It syncs the records of all open grants to
// one shared log, and publishes them. It has no clock, and never rejects or truncates an entry: it closes a grant
// on anything unexpected, and leaves the decision to the node (journal/machine-service.md).
//
// The caller repeats CollectRecords, SharedLog.WriteBatch and PublishRecords.
package service

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// Grantor is the node process behind one grant.
type Grantor interface {
	// IsAlive is false before another process can lock the node's directory.
	IsAlive() bool
	WakeNode()
	// ReleaseMemory is the last call.
	ReleaseMemory()
}

// Service is not safe for concurrent use.
type Service struct {
	log    *storage.SharedLog
	logger *slog.Logger
	grants []*openGrant
	// members holds the only node of each shard that may use the log, whose loss then costs a shard one replica.
	members map[int]raft.NodeID
	record  grant.Record
}

type openGrant struct {
	terms   grant.Terms
	segment *grant.Segment
	grantor Grantor
	// lastIndex includes the records in unsynced.
	lastIndex raft.Index
	unsynced  [][]byte
}

// New returns a service without grants.
func New(log *storage.SharedLog, logger *slog.Logger) *Service {
	return &Service{log: log, logger: logger, members: map[int]raft.NodeID{}}
}

// AcceptGrant starts to serve a grant, or closes it.
func (s *Service) AcceptGrant(terms grant.Terms, segment *grant.Segment, grantor Grantor) {
	offered := &openGrant{terms: terms, segment: segment, grantor: grantor, lastIndex: terms.StartIndex}
	s.grants = append(s.grants, offered)
	switch member, logID := s.members[terms.Shard], s.log.GetReference().ID; {
	case terms.LogID != logID:
		s.refuseGrant(offered, fmt.Errorf("it is for the shared log %x, expected %x", terms.LogID, logID))
	case member != raft.None && member != terms.Node:
		s.refuseGrant(offered, fmt.Errorf("node %d of shard %d already uses this shared log", member, terms.Shard))
	default:
		s.members[terms.Shard] = terms.Node
	}
}

func (s *Service) refuseGrant(g *openGrant, cause error) {
	s.logger.Warn("the service has closed a grant", "node", g.terms.Node, "reason", cause)
	g.segment.Close()
}

// CollectRecords adds the submitted records to the log's next batch, and reports whether there were any.
// It also forgets the grants that have ended.
func (s *Service) CollectRecords() (hasRecords bool) {
	s.grants = slices.DeleteFunc(s.grants, func(g *openGrant) bool {
		for !g.segment.Submitted.IsEmpty() && !g.segment.IsClosed() {
			if err := s.collectRecord(g); err != nil {
				s.refuseGrant(g, err)
			}
		}
		hasRecords = hasRecords || len(g.unsynced) > 0
		hasEnded := g.segment.IsClosed() || !g.grantor.IsAlive()
		if hasEnded {
			EndGrant(g.segment, g.grantor)
		}
		return hasEnded
	})
	if defect.PublishBeforeSync {
		s.PublishRecords()
	}
	return hasRecords
}

func (s *Service) collectRecord(g *openGrant) error {
	data, err := g.segment.Submitted.ConsumeRecord(nil)
	if err != nil {
		return err
	}
	if err := g.terms.DecodeNextRecord(data, g.lastIndex, &s.record); err != nil {
		return err
	}
	g.lastIndex += raft.Index(len(s.record.Entries))
	if err := s.log.AddRecord(&g.terms, g.segment.GetCheckpoint(), g.lastIndex, data); err != nil {
		return err
	}
	g.unsynced = append(g.unsynced, data)
	return nil
}

// PublishRecords follows the sync of the records that CollectRecords has added.
func (s *Service) PublishRecords() {
	for _, g := range s.grants {
		if len(g.unsynced) == 0 {
			continue
		}
		for _, record := range g.unsynced {
			if !g.segment.Published.PublishRecord(record) {
				g.segment.Close()
			}
		}
		g.unsynced = g.unsynced[:0]
		g.grantor.WakeNode()
	}
}

// CloseGrants sends every node back to its own log without a timeout.
func (s *Service) CloseGrants() {
	for _, g := range s.grants {
		EndGrant(g.segment, g.grantor)
	}
	s.grants = nil
}

// EndGrant closes a grant and gives up its memory. The signal also tells a node whose write has timed out that the service runs again.
func EndGrant(segment *grant.Segment, grantor Grantor) {
	segment.Close()
	grantor.WakeNode()
	grantor.ReleaseMemory()
}
