package gateway

import (
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// counters describes the requests since the start. Each part of a read that spans slots counts by itself.
type counters struct {
	answeredReads, answeredWrites, refusedRequests, uncertainWrites uint64
	// retries are the attempts and hedges of the routers. repeatedReads had a reply that was out of order or found no memory.
	retries, repeatedReads uint64
}

func (c *counters) countAnswer(class routing.Class) {
	if class.IsWrite() {
		c.answeredWrites++
	} else {
		c.answeredReads++
	}
}

// IsMaster implements server.Backend.
func (*backend) IsMaster() bool { return true }

// ListInfoSections implements server.Backend.
func (b *backend) ListInfoSections() []server.InfoSection {
	searchingCount := 0
	for _, shard := range b.shards {
		if shard.main.router.GetSearchDuration() > 0 {
			searchingCount++
		}
	}
	return []server.InfoSection{
		{Title: "Replication", Fields: []server.InfoField{{"connected_slaves", 0}}},
		{Title: "Gateway", Fields: []server.InfoField{
			{"shard_count", len(b.shards)}, {"shards_without_leader", searchingCount},
			{"answered_reads", b.counters.answeredReads}, {"answered_writes", b.counters.answeredWrites},
			{"refused_requests", b.counters.refusedRequests}, {"uncertain_writes", b.counters.uncertainWrites},
			{"retries", b.counters.retries}, {"repeated_reads", b.counters.repeatedReads},
		}},
	}
}

// ListSettings implements server.Backend.
func (b *backend) ListSettings() []server.InfoField {
	return []server.InfoField{{"maxmemory-policy", "noeviction"}, {"retry_timeout", b.options.RetryTimeout}}
}
