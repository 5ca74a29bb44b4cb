// Package detour lets a gateway or a Go client reach an address through the gateway of another machine while the direct path
// is down (journal/detours.md). A tunnel carries the bytes of one connection unchanged, so TLS, identity, leases and the order
// of writes hold from end to end.
package detour

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// attemptDelay separates a direct dial from a second one and from the first relay, and that from the other relays.
	attemptDelay = 100 * time.Millisecond
	// minDirectWait is the time for which a direct dial is preferred to an open tunnel.
	minDirectWait = 3 * attemptDelay
	// dialTimeout bounds the search for a relay, and its dial of a target.
	dialTimeout = time.Second
	// checkInterval separates the checks of one address.
	checkInterval = 500 * time.Millisecond
	// It grows by checkDelayFactor, up to maxCheckDelay, with each check that reaches a silent address.
	checkDelayFactor, maxCheckDelay = 4, 4 * time.Second
	// The delay after a search that has found no relay to a host doubles from checkInterval up to maxSearchDelay.
	maxSearchDelay = 8 * time.Second
	// maxGatewayCount bounds the known gateways, and the seeds, that one search tries.
	maxGatewayCount = 4
	// returnInterval separates the returns of two addresses to their direct paths, each of which replaces connections.
	returnInterval = 100 * time.Millisecond
)

// Options configure a Table.
type Options struct {
	// DialDirect opens a TCP connection.
	DialDirect respconn.DialFunc
	// GetCredentials is nil unless the cluster is secured.
	GetCredentials credentials.Source
	// ListSeeds, unless nil, returns nodes of further machines for a search that follows a failed one. It may block.
	// The slot map of a node that is cut off from its leader keeps omitting the members that were down at the time.
	ListSeeds func() []string
	Logger    *slog.Logger
}

// Table holds the relay of each address that has no direct path. It is safe for concurrent use.
type Table struct {
	ctx       context.Context
	options   Options
	transport *http.Transport
	// canRelay is testRelay, except in tests.
	canRelay func(ctx context.Context, relay, address string) bool
	// relays is replaced, and never changed.
	relays atomic.Pointer[map[string]string]

	mutex sync.Mutex // guards the following fields, and the replacement of relays
	// checks are running, or await the end of their delay.
	checks   map[check]bool
	hosts    map[string]*hostSearch
	backOffs map[string]backOff
	// returnTimes holds when each address last returned to its direct path.
	returnTimes    map[string]time.Time
	nextReturnTime time.Time
}

// Candidates lead to relays. Nodes are asked for their gateways only if none of Gateways has answered.
type Candidates struct{ Gateways, Nodes []string }

type backOff struct {
	delay   time.Duration
	endTime time.Time
}

type check struct {
	address    string
	needsRelay bool
}

// hostSearch lets the addresses of one machine share their searches, which all fail if that is down.
type hostSearch struct {
	mutex     sync.Mutex
	lastRelay string
	delay     time.Duration
	nextTime  time.Time
}

// NewTable returns a Table without relays, whose checks end with ctx.
func NewTable(ctx context.Context, options Options) *Table {
	t := &Table{ctx: ctx, options: options, checks: map[check]bool{}, hosts: map[string]*hostSearch{}, backOffs: map[string]backOff{}, returnTimes: map[string]time.Time{}}
	t.transport, t.canRelay = t.newTransport(), t.testRelay
	context.AfterFunc(ctx, t.transport.CloseIdleConnections)
	t.relays.Store(&map[string]string{})
	return t
}

// GetRelay returns the gateway through which connections to address go, or "" for the direct path.
func (t *Table) GetRelay(address string) string { return (*t.relays.Load())[address] }

// CheckAddress begins to test the direct path to address, unless it has just done so. If that fails, it looks for a
// relay among listCandidates, unless that is nil. It calls listCandidates before it returns.
func (t *Table) CheckAddress(address string, listCandidates func() Candidates) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := check{address, listCandidates != nil}
	if t.checks[key] {
		return
	}
	t.checks[key] = true
	var candidates Candidates
	if key.needsRelay {
		candidates = listCandidates()
	}
	go func() {
		isReachable := t.runCheck(key, candidates)
		clock.SleepUntilDone(t.ctx, t.computeCheckDelay(key, isReachable))
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.checks, key)
	}()
}

// computeCheckDelay backs off while an address is silent and reachable. The dials of thousands of clients would otherwise
// fill the listen queue of a paused node, and add to the load of a slow one.
func (t *Table) computeCheckDelay(key check, isReachable bool) time.Duration {
	if !key.needsRelay {
		return checkInterval
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := t.backOffs[key.address]
	if !isReachable || time.Since(last.endTime) > maxCheckDelay {
		last.delay = 0
	}
	delay := min(max(checkDelayFactor*last.delay, checkInterval), maxCheckDelay)
	t.backOffs[key.address] = backOff{delay, time.Now().Add(delay)}
	return delay
}

// runCheck relies on the kernel, which accepts or refuses a connection also for a process that is paused or dead.
func (t *Table) runCheck(key check, candidates Candidates) (hasDirectPath bool) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	var isReachable atomic.Bool
	dialDirect := func() {
		socket, err := t.options.DialDirect(ctx, key.address)
		if err == nil {
			socket.Close()
		}
		if hasReachedHost(err) {
			isReachable.Store(true)
			cancel()
		}
	}
	startTime, relay := time.Now(), ""
	go dialDirect()
	if clock.SleepUntilDone(ctx, attemptDelay) {
		go dialDirect() // The kernel would repeat a lost SYN only after a second.
		if key.needsRelay && !defect.GatewayNeverDetours {
			relay = t.findRelay(ctx, key.address, candidates)
		}
		clock.SleepUntilDone(ctx, max(minDirectWait-time.Since(startTime), attemptDelay))
	}
	if isReachable.Load() && t.GetRelay(key.address) != "" && t.admitReturn(key.address) {
		t.setRelay(key.address, "")
	} else if !isReachable.Load() && relay != "" && !t.hasReturnedSince(key.address, startTime) {
		t.setRelay(key.address, relay)
	}
	return isReachable.Load()
}

func (t *Table) admitReturn(address string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Now().Before(t.nextReturnTime) {
		return false
	}
	t.returnTimes[address], t.nextReturnTime = time.Now(), time.Now().Add(returnInterval)
	return true
}

// hasReturnedSince reports whether a later check has succeeded, so that the dials lost at startTime are outdated.
func (t *Table) hasReturnedSince(address string, startTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.returnTimes[address].After(startTime)
}

func (t *Table) setRelay(address, relay string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	relays := *t.relays.Load()
	if relays[address] == relay {
		return
	}
	if relays = maps.Clone(relays); relay == "" {
		delete(relays, address)
		t.options.Logger.Info("the detour to an address has ended", "address", address)
	} else {
		relays[address] = relay
		t.options.Logger.Warn("an address is reachable only through another machine", "address", address, "relay", relay)
	}
	t.relays.Store(&relays)
}

func (t *Table) findHostSearch(address string) *hostSearch {
	host, _, _ := net.SplitHostPort(address)
	if topology.IsLoopback(host) { // Several machines may share it.
		host = address
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hosts[host] == nil {
		t.hosts[host] = new(hostSearch)
	}
	return t.hosts[host]
}

// findRelay returns a gateway that has reached the host of address, or "".
func (t *Table) findRelay(ctx context.Context, address string, candidates Candidates) string {
	search := t.findHostSearch(address)
	search.mutex.Lock()
	defer search.mutex.Unlock()
	if time.Now().Before(search.nextTime) {
		return ""
	}
	if search.delay > 0 && t.options.ListSeeds != nil {
		seeds := slices.DeleteFunc(slices.Clone(t.options.ListSeeds()), func(seed string) bool { return slices.Contains(candidates.Nodes, seed) })
		rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
		candidates.Nodes = slices.Concat(candidates.Nodes, seeds[:min(len(seeds), maxGatewayCount)])
	}
	searchContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	gateways := slices.DeleteFunc(candidates.Gateways, func(gateway string) bool { return gateway == address })
	rand.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
	found, delay := make(chan string, 1+maxGatewayCount+len(candidates.Nodes)), time.Duration(0)
	// startAttempts tries its candidates together, attemptDelay after the previous ones.
	startAttempts := func(candidates []string, findGateway func(ctx context.Context, candidate string) (string, error)) {
		for _, candidate := range candidates {
			go func(delay time.Duration) {
				if candidate == address || !clock.SleepUntilDone(searchContext, delay) {
					return
				}
				if relay, err := findGateway(searchContext, candidate); err == nil && t.canRelay(searchContext, relay, address) {
					found <- relay
				}
			}(delay)
		}
		if len(candidates) > 0 {
			delay += attemptDelay
		}
	}
	keepAddress := func(_ context.Context, gateway string) (string, error) { return gateway, nil }
	if search.lastRelay != "" {
		startAttempts([]string{search.lastRelay}, keepAddress)
	}
	startAttempts(gateways[:min(len(gateways), maxGatewayCount)], keepAddress)
	startAttempts(candidates.Nodes, t.fetchGatewayAddress)
	select {
	case search.lastRelay = <-found:
		search.delay = 0
		return search.lastRelay
	case <-searchContext.Done():
	}
	if ctx.Err() == nil {
		search.delay = min(max(2*search.delay, checkInterval), maxSearchDelay)
		search.nextTime = time.Now().Add(search.delay)
	}
	return ""
}

func (t *Table) testRelay(ctx context.Context, relay, address string) bool {
	fd, err := t.openTunnel(ctx, relay, address)
	if err == nil {
		_ = syscall.Close(fd) // It fails only for an invalid descriptor.
	}
	return hasReachedHost(err)
}
