// Package detour lets a gateway reach an address through the gateway of another machine while the direct path is down
// (journal/detours.md). A tunnel carries the bytes of one connection unchanged, so TLS, identity, leases and the order
// of writes hold from end to end.
package detour

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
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
	// dialTimeout bounds the search for a relay, and the opening of a tunnel.
	dialTimeout = time.Second
	// checkInterval separates the checks of one address.
	checkInterval = 500 * time.Millisecond
	// The delay after a search that has found no relay to a host doubles from checkInterval up to maxSearchDelay.
	maxSearchDelay = 8 * time.Second
)

// Options configure a Table.
type Options struct {
	// DialDirect opens a TCP connection.
	DialDirect respconn.DialFunc
	// GetCredentials is nil unless the cluster is secured.
	GetCredentials credentials.Source
	Logger         *slog.Logger
}

// Table holds the relay of each address that has no direct path. It is safe for concurrent use.
type Table struct {
	ctx     context.Context
	options Options
	// relays is replaced, and never changed.
	relays atomic.Pointer[map[string]string]

	mutex sync.Mutex // guards the following fields, and the replacement of relays
	// checks are running, or have ended within checkInterval.
	checks map[check]bool
	hosts  map[string]*hostSearch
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
	t := &Table{ctx: ctx, options: options, checks: map[check]bool{}, hosts: map[string]*hostSearch{}}
	t.relays.Store(&map[string]string{})
	return t
}

// GetRelay returns the gateway through which connections to address go, or "" for the direct path.
func (t *Table) GetRelay(address string) string { return (*t.relays.Load())[address] }

// CheckAddress begins to test the direct path to address, unless it has just done so. If that fails, it looks for a
// relay on the machines of listNodes, unless that is nil. It calls listNodes before it returns.
func (t *Table) CheckAddress(address string, listNodes func() []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := check{address, listNodes != nil}
	if t.checks[key] {
		return
	}
	t.checks[key] = true
	var nodes []string
	if key.needsRelay {
		nodes = listNodes()
	}
	go func() {
		t.runCheck(key, nodes)
		clock.SleepUntilDone(t.ctx, checkInterval)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.checks, key)
	}()
}

// runCheck relies on the kernel, which accepts or refuses a connection also for a process that is paused or dead.
func (t *Table) runCheck(key check, nodes []string) {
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
	endTime, relay := time.Now().Add(minDirectWait), ""
	go dialDirect()
	if clock.SleepUntilDone(ctx, attemptDelay) {
		go dialDirect() // The kernel would repeat a lost SYN only after a second.
		if key.needsRelay && !defect.GatewayNeverDetours {
			relay = t.findRelay(ctx, key.address, nodes)
		}
		clock.SleepUntilDone(ctx, max(time.Until(endTime), attemptDelay))
	}
	if isReachable.Load() {
		t.setRelay(key.address, "")
	} else if relay != "" {
		t.setRelay(key.address, relay)
	}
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
func (t *Table) findRelay(ctx context.Context, address string, nodes []string) string {
	search := t.findHostSearch(address)
	search.mutex.Lock()
	defer search.mutex.Unlock()
	if time.Now().Before(search.nextTime) {
		return ""
	}
	searchContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	found, nodeDelay := make(chan string, len(nodes)+1), time.Duration(0)
	tryRelay := func(relay string) {
		tunnel, err := t.openTunnel(searchContext, relay, address)
		if err == nil {
			tunnel.Close()
		}
		if hasReachedHost(err) {
			found <- relay
		}
	}
	if search.lastRelay != "" {
		nodeDelay = attemptDelay
		go tryRelay(search.lastRelay)
	}
	for _, node := range nodes {
		go func() {
			if node == address || !clock.SleepUntilDone(searchContext, nodeDelay) {
				return
			}
			if relay, err := t.fetchGatewayAddress(searchContext, node); err == nil {
				tryRelay(relay)
			}
		}()
	}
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
