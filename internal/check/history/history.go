// Package history stores what clients saw during a fault test, and checks it against the promises
// P1 to P9. The checks are a function of the stored files alone and use no knowledge of the protocol.
//
// A history is a directory with run.json and one file of operations for each shard.
package history

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Run describes one test. All times count from StartTime, on the monotonic clock of one process.
type Run struct {
	FormatVersion   int           `json:"format_version"`
	Scenario        string        `json:"scenario"`
	Seed            uint64        `json:"seed"`
	StartTime       time.Time     `json:"start_time"`
	ElectionTimeout time.Duration `json:"election_timeout_ns"`
	// MaxElectionTimeout exceeds ElectionTimeout if the promises are adaptive. It then applies after delays and restarts.
	MaxElectionTimeout time.Duration `json:"max_election_timeout_ns,omitzero"`
	// Duration ends with the load. The final reads follow it.
	Duration time.Duration `json:"duration_ns"`
	Shards   []Shard       `json:"shards"`
	// IsExternal means that faults were injected by other means, so Faults is empty.
	IsExternal bool `json:"is_external"`
	// HasReadOnlyProbes means that followers were read too, and must have answered.
	HasReadOnlyProbes bool `json:"has_read_only_probes"`
	// HasQuorumProbes means that a leader confirms every probe with a majority, because probes time no lease.
	HasQuorumProbes bool `json:"has_quorum_probes"`
	// HasLeaseReadCounts means that the read mode uses leases, and that probes set FollowsLeaseRead.
	HasLeaseReadCounts bool `json:"has_lease_read_counts"`
	// HasFeedConsumer means that the records of the sampled keys are among the operations.
	HasFeedConsumer bool `json:"has_feed_consumer,omitzero"`
	// HasServingIntervals is false for nodes on other hosts, and for quorum reads.
	HasServingIntervals bool          `json:"has_serving_intervals"`
	Faults              []Fault       `json:"faults"`
	Exclusions          []Exclusion   `json:"exclusions"`
	Expectations        []Expectation `json:"expectations"`
	// Errors lists what kept the test from running as written.
	Errors []string `json:"errors"`
	// Load is the result of the background load, which checks all of its keys while it runs.
	Load      *bench.Result `json:"load"`
	Failovers []FailoverRow `json:"failovers,omitempty"`
	Soak      *Soak         `json:"soak,omitempty"`
}

// Shard describes one shard.
type Shard struct {
	Nodes            []Node            `json:"nodes"`
	ServingIntervals []ServingInterval `json:"serving_intervals"`
	// OperationCount reveals a shortened or exchanged operations file.
	OperationCount int `json:"operation_count"`
	// IsFeedComplete means that the consumer reached the end of the feed after the final reads.
	IsFeedComplete bool `json:"is_feed_complete,omitzero"`
}

// Node identifies one replica.
type Node struct {
	ID      raft.NodeID `json:"id"`
	Machine string      `json:"machine"`
}

// Span is a closed interval of time.
type Span struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// GetDuration returns the length of the span.
func (s Span) GetDuration() time.Duration { return s.End - s.Start }

// Contains reports whether instant is in the span.
func (s Span) Contains(instant time.Duration) bool { return s.Start <= instant && instant <= s.End }

// ServingInterval spans the lease reads that one node served in one term.
type ServingInterval struct {
	Span
	Node raft.NodeID `json:"node"`
	Term raft.Term   `json:"term"`
}

// Fault is one injected fault.
type Fault struct {
	Span
	Description string        `json:"description"`
	Shards      []int         `json:"shards"`
	Nodes       []raft.NodeID `json:"nodes"`
	// TookEffect is true if the fault was observed and not merely requested.
	TookEffect bool `json:"took_effect"`
	// IsOutage means that the shards may have no connected majority, so P5 does not apply.
	IsOutage bool `json:"is_outage,omitzero"`
	// LoopLag is the delay of each iteration of the nodes' event loops.
	LoopLag time.Duration `json:"loop_lag_ns,omitzero"`
	// RoundTripDelay is the most by which the fault lengthens a round trip between two nodes.
	RoundTripDelay time.Duration `json:"round_trip_delay_ns,omitzero"`
	// RestartsNodes means that new processes run by the end.
	RestartsNodes bool `json:"restarts_nodes,omitzero"`
	// PausesBesideServices means that the nodes are paused while a machine service answers read rounds for at least one of them.
	PausesBesideServices bool `json:"pauses_beside_services,omitzero"`
	// ReplacesDisk means that the nodes return with an empty, old or damaged directory.
	ReplacesDisk bool `json:"replaces_disk,omitzero"`
}

func (f *Fault) affectsShard(shard int) bool { return slices.Contains(f.Shards, shard) }

// Exclusion is a span in which Promise forbids Node to answer any read.
type Exclusion struct {
	Span
	Promise Promise     `json:"promise"`
	Shard   int         `json:"shard"`
	Node    raft.NodeID `json:"node"`
}

// Expectation is a scenario's own assertion, such as that a short pause causes no election.
type Expectation struct {
	// Promise is P6 or Expectations.
	Promise     Promise       `json:"promise"`
	Time        time.Duration `json:"time_ns"`
	Shard       int           `json:"shard"`
	Description string        `json:"description"`
	IsMet       bool          `json:"is_met"`
}

// FailoverRow summarizes the trials of one kind of event.
type FailoverRow struct {
	Event string `json:"event"`
	// Gaps holds the longest read gap of each trial in ascending order. 0 means none was recorded.
	Gaps   []time.Duration `json:"gaps_ns"`
	Target time.Duration   `json:"target_ns"`
	// FailedCount is the number of failed requests on the affected shards.
	FailedCount     int64 `json:"failed_requests"`
	ForbidsFailures bool  `json:"forbids_failures"`
	// UnaffectedP99 is the read p99 of the other shards during the trials, or 0 if there are none.
	UnaffectedP99 time.Duration `json:"unaffected_p99_ns"`
}

// Command is the kind of an Operation. All values are integers, and no key holds a value twice.
type Command string

const (
	// Get reads the key.
	Get Command = "get"
	// Swap stores Argument and returns the previous value.
	Swap Command = "swap"
	// CompareAndSwap is Swap if the key holds Expected, and otherwise Get.
	CompareAndSwap Command = "cas"
	// Create is Swap if the key is missing, and otherwise Get.
	Create Command = "create"
	// Debit subtracts Argument unless the result would be negative, and returns the new value.
	Debit Command = "debit"
	// Pay is any command of package ledger. Key names a group of keys, which may hold a value twice.
	Pay Command = "pay"
	// Consume is no request, but the delivery of a record of the change feed.
	Consume Command = "consume"
)

// Outcome is what the client learned about an Operation.
type Outcome string

const (
	// Answered operations have a result.
	Answered Outcome = "ok"
	// Refused operations received a retryable error or were never sent, and must have no effect.
	Refused Outcome = "refused"
	// Unknown operations may take effect at any time after their start, or never.
	Unknown Outcome = "unknown"
	// Invalid operations received a reply that their command does not permit.
	Invalid Outcome = "invalid"
)

// Missing is the value of a key that does not exist.
const Missing int64 = -1

// Operation is one request and its reply.
type Operation struct {
	Span
	Key       string  `json:"key"`
	Command   Command `json:"command"`
	Argument  int64   `json:"argument,omitzero"`
	Expected  int64   `json:"expected,omitzero"`
	RequestID string  `json:"request_id,omitzero"`
	// Payment and its Reply are set for Pay.
	Payment *ledger.Command `json:"payment,omitzero"`
	Reply   ledger.Reply    `json:"reply,omitzero"`
	// Record and RecordID are set for Consume.
	Record   *client.FeedRecord `json:"record,omitzero"`
	RecordID string             `json:"record_id,omitzero"`
	// Node is set for a probe, which reads from that node directly.
	Node raft.NodeID `json:"node,omitzero"`
	// IsReadOnly marks a probe on a connection that has sent READONLY.
	IsReadOnly bool `json:"is_read_only,omitzero"`
	// IsFromFollower marks the answer to a probe from a node that did not lead, and so used no lease.
	IsFromFollower bool `json:"is_from_follower,omitzero"`
	// FollowsLeaseRead marks a probe whose node's counter lease_reads has risen since the connection's previous probe.
	FollowsLeaseRead bool `json:"follows_lease_read,omitzero"`
	// IsFinal marks a read after all faults have ended.
	IsFinal bool `json:"is_final,omitzero"`

	Outcome    Outcome `json:"outcome"`
	Value      int64   `json:"value,omitzero"`
	IsApproved bool    `json:"is_approved,omitzero"`
	Error      string  `json:"error,omitzero"`
}

func (o *Operation) isRead() bool { return o.Command == Get || o.Command == Pay && o.Payment.IsRead() }

// isLeaderAnswer reports whether o is a probe without READONLY that a leader answered. Any replica may answer the client.
func (o *Operation) isLeaderAnswer() bool {
	return o.Node != 0 && o.Outcome == Answered && !o.IsFromFollower && !o.IsReadOnly
}
