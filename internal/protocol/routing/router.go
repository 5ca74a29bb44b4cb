// Package routing decides where a request goes and when it is sent again. It holds the slot map, the
// meaning of error replies, and a Router for each shard. It has no I/O, goroutine or clock of its own,
// so the Go client runs it under a mutex and the load generator on an event loop.
package routing

import (
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
)

// MonitorInterval is the period at which the host calls Router.CheckTimeouts.
const MonitorInterval = 50 * time.Millisecond

// idleTimeout is the time without a search or an overdue read after which connections to followers are closed.
const idleTimeout = time.Minute

// memberSearchTimeout is how long a search relies on the known members alone.
const memberSearchTimeout = time.Second

// ErrRetryTimeout is the cause with which a request fails after PipelineOptions.RetryTimeout.
var ErrRetryTimeout = errors.New("no leader accepted the request within RetryTimeout")

// Options configures a Router.
type Options struct {
	Reads, Scans, Writes PipelineOptions
	// IsEager makes the router open its connections, and search for a lost leader, with no request pending.
	IsEager bool
	// RequestSlotMap, unless nil, makes the host fetch the slot map of a node for AdoptTable. It must not block.
	RequestSlotMap func(address string)
	// Suspension may be nil. While it is active, the router sends quorum reads, and repeats the lease reads in flight.
	Suspension *clientlease.Suspension
}

// Router holds the pending requests and the connections of one shard. It sends each request to the
// leader, or a read to a replica while the leader is overdue, and resends it if that is safe. Every request
// ends once: as a result of Connection.HandleReply, or in Host.FailRequest.
// A Router is not safe for concurrent use.
type Router[P any] struct {
	host    Host[P]
	isEager bool
	// writeClass is the argument of CLIENT CLASS, or empty while the leader must infer it.
	writeClass string
	shard      ownership

	reads, scans, writes pipeline[P]
	fallback             readFallback[P]
	search               leaderSearch[P]
	links                routerLinks[P]
	writeLinks           writeLinks[P]
	linkMeters           *LinkMeters
	locator              *Locator
	suspension           *clientlease.Suspension
	connections          []*Connection[P] // all that are not closed
	lastFailure          error            // explains a retry timeout
	idleDuration         time.Duration
	isClosed             bool
}

// NewRouter returns a router that assumes that shard.Addresses[0] leads.
func NewRouter[P any](host Host[P], shard Shard, options Options) *Router[P] {
	r := &Router[P]{host: host, isEager: options.IsEager, shard: ownership{Shard: shard, requestSlotMap: options.RequestSlotMap}, locator: NewLocator(shard.Addresses)}
	r.suspension, r.linkMeters = options.Suspension, new(LinkMeters)
	r.reads.initialize(r, options.Reads, ReadTimeout)
	r.writes.initialize(r, options.Writes, WriteTimeout)
	r.scans.initialize(r, options.Scans, ReadTimeout)
	r.search.initialize(r)
	r.fallback.initialize(r)
	return r
}

// UseLinks lets reads take the read link to the leader's machine, if that has one.
func (r *Router[P]) UseLinks(host LinkHost[P]) {
	r.links.host, r.linkMeters = host, host.GetLinkMeters()
}

// SubmitRequest queues request, and sends it if a connection takes it.
func (r *Router[P]) SubmitRequest(request Request[P]) {
	if request.Class == DeduplicatedWrite && r.writeClass == "" {
		r.writeClass = paymentClass
	}
	if request.Class == Read && r.links.sendRead(request) || request.Class == DeduplicatedWrite && r.writeLinks.sendWrite(request) {
		return
	}
	p := r.selectPipeline(request.Class)
	p.pendingCount++
	p.queueRequest(request)
	if request.Class == Read {
		r.fallback.scheduleCheck()
	}
	p.dispatchRequests()
}

// CountUnsent returns the number of reads, or of writes, that have had no attempt yet.
func (r *Router[P]) CountUnsent(class Class) int {
	if class == Read && r.links.channel != nil {
		return r.reads.countUnsent() + r.links.channel.waiting.GetLength()
	}
	return r.selectPipeline(class).countUnsent()
}

// IsConnected reports whether all connections that Options asks for are open.
func (r *Router[P]) IsConnected() bool { return r.reads.isConnected() && r.writes.isConnected() }

// GetLeader returns the address of the last known leader.
func (r *Router[P]) GetLeader() string {
	leader, _ := r.locator.GetLeader()
	return leader
}

// GetSearchDuration returns for how long the router has been searching for a leader, or 0.
func (r *Router[P]) GetSearchDuration() time.Duration {
	if !r.search.isNeeded() {
		return 0
	}
	return r.search.duration
}

// IsInOutage reports whether requests wait for a leader that has failed, or has been suspected for outageDelay.
func (r *Router[P]) IsInOutage() bool {
	return r.GetSearchDuration() >= outageDelay || r.HasFailedLeader()
}

// HasFailedLeader reports whether requests wait for the successor of a leader that has closed its connection or redirected them.
func (r *Router[P]) HasFailedLeader() bool {
	_, isUsable := r.locator.GetLeader()
	return !isUsable && r.GetSearchDuration() > 0
}

// NeedsSlotMap reports whether a search is failing in a way that suggests that the shard has new members.
func (r *Router[P]) NeedsSlotMap() bool {
	for _, c := range r.search.probes {
		if c.isAwaitingLeader {
			return false // A member will name the next leader.
		}
	}
	if _, isUsable := r.locator.GetLeader(); isUsable {
		return r.GetSearchDuration() > WriteTimeout // The leader may only be overloaded.
	}
	return r.GetSearchDuration() > memberSearchTimeout
}

// CheckTimeouts ends the requests and connections that have timed out, and starts a search if the
// leader is silent, overdue or refuses requests.
func (r *Router[P]) CheckTimeouts() {
	isSuspected, isTimedOut := r.reads.replica != nil, false
	for _, c := range slices.Backward(r.connections) { // a connection may remove itself
		c.refreshNodeTime()
		if c.checkSilence(); c.isActive {
			isSuspected, isTimedOut = isSuspected || c.isSilent(), isTimedOut || c.isTimedOut()
		}
	}
	for _, p := range r.getPipelines() {
		p.replyTimeout = max(p.replyTimeout-replyTimeoutDecay, p.minReplyTimeout)
		p.expireRequests()
		p.dispatchRequests()
		isSuspected = isSuspected || p.refusalCount > 0 && p.pendingCount > 0
	}
	r.checkChannel()
	r.checkWriteChannel()
	r.reads.hedges.updateBudget()
	r.locator.SetSuspected(isSuspected)
	r.locator.SetTimedOut(isTimedOut)
	r.search.checkSearch()
	if r.idleDuration += MonitorInterval; r.idleDuration >= idleTimeout {
		r.search.closeProbes()
		r.fallback.closeCandidates()
	}
}

// CloseConnections closes the present connections, and retries or fails their requests.
func (r *Router[P]) CloseConnections(cause error) {
	r.links.closeChannel()
	r.writeLinks.closeChannel()
	for _, c := range slices.Backward(slices.Clone(r.connections)) {
		c.HandleClose(cause)
	}
}

// RetireConnections makes the next requests take new connections, without losing the reply to a write in flight.
func (r *Router[P]) RetireConnections() {
	for _, c := range slices.Clone(r.connections) {
		c.Replace()
	}
}

// Close closes all connections and fails all requests with cause. No request may be submitted afterwards.
func (r *Router[P]) Close(cause error) {
	r.isClosed = true
	r.CloseConnections(cause)
	for _, p := range r.getPipelines() {
		for p.hasQueued() {
			p.failRequest(p.selectQueue().Pop(), cause)
		}
	}
}

func (r *Router[P]) getPipelines() [3]*pipeline[P] {
	return [3]*pipeline[P]{&r.reads, &r.scans, &r.writes}
}

func (r *Router[P]) selectPipeline(class Class) *pipeline[P] {
	switch class {
	case Read:
		return &r.reads
	case Scan:
		return &r.scans
	default:
		return &r.writes
	}
}
