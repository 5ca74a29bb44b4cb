package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// needsSearch requires the mutex. An idle shard sends no probes.
func (s *shard) needsSearch() bool {
	return s.locator.IsSearching() && s.reads.pendingCount+s.writes.pendingCount > 0 && s.closeCause == nil
}

// startSearch requires the mutex.
func (s *shard) startSearch() {
	if !s.hasSearch && s.needsSearch() {
		s.hasSearch = true
		s.client.goroutines.Go(s.searchLeader)
	}
}

// reportFailure requires the mutex.
func (s *shard) reportFailure(address, redirect string) {
	s.locator.ReportFailure(address, redirect)
	s.client.requestRefresh() // also on an idle shard, whose members may be leaving one by one
	s.signalSearch()
	s.startSearch()
}

func (s *shard) signalSearch() {
	select {
	case s.searchSignal <- struct{}{}:
	default:
	}
}

// searchLeader sends the probes that the locator asks for, until it asks for no more.
func (s *shard) searchLeader() {
	ctx, cancel := context.WithCancel(s.ctx)
	connections := map[string]*respconn.Conn{}
	var probes sync.WaitGroup
	defer func() {
		cancel()
		probes.Wait()
		for _, connection := range connections {
			connection.Close()
		}
	}()
	startTime := s.client.readClock()
	for {
		address, delay, isNeeded := s.beginProbe()
		if !isNeeded {
			return
		}
		if address != "" {
			if connections[address] == nil {
				connections[address] = &respconn.Conn{Address: address, Dial: s.client.options.DialConnection}
			}
			connection := connections[address]
			probes.Go(func() { s.probeMember(ctx, connection) })
		}
		if s.client.readClock()-startTime > slotMapRefreshInterval {
			s.client.requestRefresh() // the shard may have new members
		}
		select {
		case <-s.searchSignal:
		case <-time.After(delay):
		}
	}
}

func (s *shard) beginProbe() (address string, delay time.Duration, isNeeded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasSearch = s.needsSearch()
	if s.hasSearch {
		address, delay = s.locator.BeginProbe(s.client.readClock())
	}
	return address, delay, s.hasSearch
}

// sendProbe gives the verified dial and the probe a timeout each.
func (s *shard) sendProbe(ctx context.Context, connection *respconn.Conn) (Reply, error) {
	dialContext, cancelDial := context.WithTimeout(ctx, routing.ReadTimeout)
	defer cancelDial()
	if err := s.client.connectVerified(dialContext, connection, s.index); err != nil {
		return Reply{}, err
	}
	probeContext, cancelProbe := context.WithTimeout(ctx, routing.ReadTimeout)
	defer cancelProbe()
	return connection.Execute(probeContext, "EXISTS", s.probeKey)
}

func (s *shard) probeMember(ctx context.Context, connection *respconn.Conn) {
	reply, err := s.sendProbe(ctx, connection) // an error leaves reply empty, which proves nothing
	redirect, _ := routing.ParseMoved(reply.Bytes, connection.Address)
	s.mutex.Lock()
	defer s.unlockAndDeliver()
	if errors.Is(err, ErrWrongNode) {
		s.lastFailure = fmt.Errorf("connection to %s: %w", connection.Address, err)
	}
	if s.locator.EndProbe(connection.Address, reply.Kind == resp.KindInteger, redirect) {
		s.adoptLeader(connection)
		s.client.requestRefresh()
	}
	s.signalSearch()
}

// adoptLeader requires the mutex. The waiting reads take over the socket of the probe that the leader has
// answered, which saves them a dial and any TLS handshake.
func (s *shard) adoptLeader(probe *respconn.Conn) {
	for _, connection := range slices.Backward(s.connections) {
		if connection.address != probe.Address {
			connection.retireConnection()
		}
	}
	if s.reads.connection == nil && s.closeCause == nil {
		s.reads.connection = openConnection(s, &s.reads, probe.Address, probe.DetachSocket())
	}
	for _, pipeline := range s.getPipelines() {
		s.dispatchRequests(pipeline)
	}
}
