package clients

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// staleAddressDelay is how long a lookup may take before dials use the result of an earlier one.
	staleAddressDelay = hedgeDelay / 2
	// addressTTL is how long the result of a lookup is current. It lets the next attempt use a result that came too late.
	addressTTL = attemptTimeout
)

// hostResolver keeps the last addresses of each host, so that connections open while name servers are slow or down.
type hostResolver struct {
	mutex sync.Mutex
	hosts map[string]*hostEntry
}

type hostEntry struct {
	addresses  []string
	expiryTime time.Time
	// lookupDone is nil unless a lookup is running.
	lookupDone      chan struct{}
	lookupStartTime time.Time
	lookupErr       error
}

// resolveHost returns the IP addresses of host. If isStale is true, they may belong to another machine by now.
func (r *hostResolver) resolveHost(ctx context.Context, host string) (addresses []string, isStale bool, err error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, false, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hosts[host] == nil {
		r.hosts[host] = &hostEntry{}
	}
	entry, now := r.hosts[host], time.Now()
	if now.After(entry.expiryTime) {
		err = r.waitForLookup(ctx, host, entry)
	}
	if entry.addresses == nil {
		return nil, false, err
	}
	return entry.addresses, now.After(entry.expiryTime), nil
}

// waitForLookup starts a lookup unless one is running. It releases the mutex while it waits.
func (r *hostResolver) waitForLookup(ctx context.Context, host string, entry *hostEntry) error {
	if entry.lookupDone == nil {
		entry.lookupDone, entry.lookupStartTime = make(chan struct{}), time.Now()
		go r.runLookup(host, entry)
	}
	var timeout <-chan time.Time
	if entry.addresses != nil {
		timeout = time.After(staleAddressDelay - time.Since(entry.lookupStartTime))
	}
	done := entry.lookupDone
	r.mutex.Unlock()
	select {
	case <-done:
	case <-timeout:
	case <-ctx.Done():
	}
	r.mutex.Lock()
	if ctx.Err() != nil {
		return fmt.Errorf("lookup %s: %w", host, ctx.Err())
	}
	return entry.lookupErr
}

// runLookup has only the timeouts of the system's resolver.
func (r *hostResolver) runLookup(host string, entry *hostEntry) {
	addresses, err := net.DefaultResolver.LookupIPAddr(context.Background(), host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		entry.addresses, entry.expiryTime = nil, time.Now().Add(addressTTL)
		for _, address := range addresses {
			entry.addresses = append(entry.addresses, address.String())
		}
	}
	close(entry.lookupDone)
	entry.lookupDone, entry.lookupErr = nil, err
}
