package gateway

import (
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// tableMapping is the key table that a leader of this machine has offered. All workers share it.
type tableMapping struct {
	segment  *shm.Segment
	shard    int
	identity routing.Identity
	// workerCount workers may still read segment.
	workerCount atomic.Int64
}

// localTable is one worker's access to a tableMapping.
type localTable struct {
	mapping *tableMapping
	reader  *sharedread.Reader
	// isVerified is true while the gateway would accept a connection to the node.
	isVerified bool
}

// answerLocally reports whether it has answered the GET r from shared memory. No request of the session to the
// slot of r may be unanswered, or r would execute before it.
func (s *session) answerLocally(r *request) bool {
	b := s.backend
	table := b.localTables[b.table.Shards[b.table.FindShardBySlot(r.slot)].Number]
	if table == nil || !table.isVerified || r.requiresQuorum || b.slotQueues[s.getQueueKey(r.slot)] != nil {
		return false
	}
	result, isServed := table.reader.ReadValue(r.getKey)
	switch {
	case !isServed:
		return false
	case result.IsFound:
		r.reply = resp.AppendBulk(r.reply, result.Value)
	default:
		r.reply = resp.AppendNull(r.reply, r.version)
	}
	b.counters.sharedReads++
	b.counters.countAnswer(r.class)
	s.recordReply(len(r.reply))
	s.finishRequest(r)
	return true
}

func (b *backend) verifyLocalTables() {
	for shard, table := range b.localTables {
		table.isVerified = b.tracker != nil && b.tracker.VerifyIdentity(table.mapping.identity, shard) == nil
		table.reader.ProbeClock()
	}
}

// tableReceiver implements servicelink.Handler. It passes the offers of one node to the workers.
type tableReceiver struct {
	gateway *gateway
	owner   *shm.OwnerView
	current *tableMapping
}

func (g *gateway) acceptTables(conn *servicelink.Conn) servicelink.Handler {
	return &tableReceiver{gateway: g, owner: conn.Owner}
}

func (t *tableReceiver) HandleMessage(message servicelink.Message) error {
	if message.Kind != sharedread.OfferKind {
		return nil
	}
	t.removeTable()
	offer, mapping, err := mapOfferedTable(message)
	if err != nil {
		return err
	}
	tables := map[*worker]*localTable{}
	for _, w := range t.gateway.workers {
		detector := clock.NewWallStepDetector()
		isClockRunning := func() bool { return !detector.DetectStep() && clock.System{}.IsRunning() }
		reader, err := sharedread.NewReader(offer, mapping.segment.Data, sharedread.Options{Clock: clock.System{}, IsClockRunning: isClockRunning, IsOwnerAlive: t.owner.IsAlive})
		if err != nil {
			mapping.segment.Close()
			return err
		}
		tables[w] = &localTable{mapping: mapping, reader: reader}
	}
	t.current = mapping
	mapping.workerCount.Store(int64(len(tables)))
	t.gateway.postToWorkers(func(w *worker) { w.backend.localTables[mapping.shard] = tables[w] })
	return nil
}

func mapOfferedTable(message servicelink.Message) (*sharedread.Offer, *tableMapping, error) {
	if len(message.Files) != 1 {
		return nil, nil, fmt.Errorf("the offer of a key table has %d files, expected 1", len(message.Files))
	}
	offer, err := sharedread.DecodeOffer(message.Payload)
	if err != nil {
		return nil, nil, err
	}
	identity, identityErr := routing.ParseIdentity(resp.Reply{Kind: resp.KindBulk, Bytes: []byte(offer.Info)})
	shard, shardErr := strconv.Atoi(nodeInfo(offer.Info).getField("shard"))
	if err := errors.Join(identityErr, shardErr); err != nil {
		return nil, nil, err
	}
	segment, err := shm.MapSegment(message.Files[0], false)
	return offer, &tableMapping{segment: segment, shard: shard, identity: identity}, err
}

func (t *tableReceiver) HandleClose() { t.removeTable() }

// removeTable unmaps the current table once no worker reads it. That frees the memory of a node that has ended.
func (t *tableReceiver) removeTable() {
	mapping := t.current
	if t.current = nil; mapping == nil {
		return
	}
	t.gateway.postToWorkers(func(w *worker) {
		if table := w.backend.localTables[mapping.shard]; table != nil && table.mapping == mapping {
			delete(w.backend.localTables, mapping.shard)
		}
		if mapping.workerCount.Add(-1) == 0 {
			mapping.segment.Close()
		}
	})
}
