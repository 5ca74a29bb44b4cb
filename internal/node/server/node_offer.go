package server

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// GetTotalCounters is GetCounters with the lease reads that the gateway has answered.
func (s *NodeServer) GetTotalCounters() Counters {
	counters := s.counters
	if s.options.SharedReads != nil {
		counters.LeaseReads += s.options.SharedReads.ReadCount.Load()
		counters.QuorumReads += s.options.SharedReads.QuorumReadCount.Load()
	}
	return counters
}

// GetLatencies includes the reads that the gateway has answered.
func (s *NodeServer) GetLatencies() traffic.Latencies {
	latencies := s.traffic.recorder.Latencies
	if s.options.SharedReads != nil {
		latencies.AddLatencies(s.options.SharedReads.Recorder.Latencies)
	}
	return latencies
}

// CopyRecorders returns the key samples of the node, and those of the gateway for it.
func (s *NodeServer) CopyRecorders() []*traffic.Recorder {
	if s.options.SharedReads == nil {
		return []*traffic.Recorder{new(s.traffic.recorder)}
	}
	return []*traffic.Recorder{new(s.traffic.recorder), new(s.options.SharedReads.Recorder)}
}

// NewTableOffer describes this node, which leads term, to the machine service. A slot table overrides its slots.
func (s *NodeServer) NewTableOffer(term raft.Term) *sharedread.Offer {
	var info []byte
	for _, section := range s.ListInfoSections() {
		if section.Title != "Cluster" && section.Title != "Replication" {
			continue
		}
		for _, field := range section.Fields {
			info = fmt.Appendf(info, "\r\n%s:%v", field[0], field[1])
		}
	}
	offer := &sharedread.Offer{Term: term, Token: s.linkToken, RequiresClientLease: s.options.Cluster.RequiresClientLease, Info: string(info)}
	offer.SetSlots(s.slots)
	return offer
}
