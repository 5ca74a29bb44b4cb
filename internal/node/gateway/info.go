package gateway

import (
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// counters describes the requests since the start. Each part of a read that spans slots counts by itself.
type counters struct {
	answeredReads, answeredWrites, refusedRequests, uncertainWrites uint64
	// retries are the attempts and hedges of the routers. repeatedReads had a reply that was out of order or found no memory.
	retries, repeatedReads uint64
	// sharedReads had a reply from the memory of a leader, on this machine or over a read link.
	sharedReads uint64
	// nodeReplies have arrived on a connection to a node. INFO omits them.
	nodeReplies uint64
	// linkReads arrived over read links. They are no part of answeredReads.
	linkReads uint64
	// sequencedWrites, of clients and of read links, had a reply through this machine's service.
	sequencedWrites uint64
	// movedConnections have left for another worker.
	movedConnections uint64
}

func (c *counters) countAnswer(class routing.Class) {
	if class.IsWrite() {
		c.answeredWrites++
	} else {
		c.answeredReads++
	}
}

// statistics describes one worker, or all.
type statistics struct {
	connections server.Counters
	requests    counters
	load        workerLoad
	// usersDigest is empty in a sum if the workers enforce different users.
	usersDigest string
}

func (w *worker) publishStatistics() *statistics {
	current := &statistics{w.server.GetCounters(), w.backend.counters, w.workerLoad, w.server.GetUsersDigest()}
	current.requests.linkReads = w.backend.local.linkReadCount
	current.requests.sequencedWrites = w.backend.writes.answeredCount
	w.published.Store(current)
	return current
}

// sumStatistics runs on the loop of caller. The other workers' shares are up to routing.MonitorInterval old.
func (g *gateway) sumStatistics(caller *worker) (total statistics) {
	total.usersDigest = caller.publishStatistics().usersDigest
	for _, w := range g.workers {
		share := w.published.Load()
		if share.usersDigest != total.usersDigest {
			total.usersDigest = ""
		}
		total.connections.AddConnections(share.connections)
		total.requests.answeredReads += share.requests.answeredReads
		total.requests.answeredWrites += share.requests.answeredWrites
		total.requests.refusedRequests += share.requests.refusedRequests
		total.requests.uncertainWrites += share.requests.uncertainWrites
		total.requests.retries += share.requests.retries
		total.requests.repeatedReads += share.requests.repeatedReads
		total.requests.sharedReads += share.requests.sharedReads
		total.requests.linkReads += share.requests.linkReads
		total.requests.sequencedWrites += share.requests.sequencedWrites
		total.requests.movedConnections += share.requests.movedConnections
	}
	return total
}

// IsMaster implements server.Backend.
func (*backend) IsMaster() bool { return true }

// ListInfoSections implements server.Backend.
func (b *backend) ListInfoSections() []server.InfoSection {
	sum := b.sumStatistics()
	searchingCount, total := 0, sum.requests
	for _, shard := range b.shards {
		if shard.main.router.GetSearchDuration() > 0 {
			searchingCount++
		}
	}
	upstream := ""
	if b.tracker != nil {
		upstream = b.tracker.DescribeUpstream()
	}
	return []server.InfoSection{
		{Title: "Replication", Fields: []server.InfoField{{"connected_slaves", 0}, {routing.UpstreamField, upstream}}},
		{Title: "Gateway", Fields: []server.InfoField{
			{"shard_count", len(b.shards)}, {"shards_without_leader", searchingCount}, {"node_addresses", b.formatNodeAddresses()},
			{"answered_reads", total.answeredReads}, {"answered_writes", total.answeredWrites},
			{"refused_requests", total.refusedRequests}, {"uncertain_writes", total.uncertainWrites},
			{"retries", total.retries}, {"repeated_reads", total.repeatedReads}, {"shared_reads", total.sharedReads},
			{"link_reads", total.linkReads}, {"sequenced_writes", total.sequencedWrites}, {"moved_connections", total.movedConnections},
			{"users_digest", sum.usersDigest},
		}},
	}
}

// formatNodeAddresses lists the members of one shard, from which a command can learn the cluster.
func (b *backend) formatNodeAddresses() string {
	if len(b.shards) == 0 {
		return ""
	}
	return strings.Join(b.table.Shards[0].Addresses, ",")
}

// ListSettings implements server.Backend.
func (b *backend) ListSettings() []server.InfoField {
	return []server.InfoField{{"maxmemory-policy", "noeviction"}, {"retry_timeout", b.options.RetryTimeout}}
}
