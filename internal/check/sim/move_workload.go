package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// slotRequest is a client's request for a moving slot. It implements request.
type slotRequest struct {
	world *moveWorld
	slot  *movingSlot
	// Either write or read is set.
	write *write
	read  *ledger.Command
	// startIndex is the first version at which the request may execute.
	startIndex int
}

// sendPipeline sends a few requests to one shard, which is usually the last owner of the first one's slot.
func (w *moveWorld) sendPipeline() {
	// The limit bounds the time that the models take.
	const maxWriteCount = 400
	if len(w.writes) >= maxWriteCount {
		return
	}
	s := drawElement(w.random, w.slots...)
	shardIndex := drawElement(w.random, s.lastOwner.index, s.lastOwner.index, s.lastOwner.index, w.random.IntN(len(w.shards)))
	var requests []*slotRequest
	for range 1 + w.random.IntN(3) {
		r := &slotRequest{world: w, slot: s}
		if w.random.drawBool(0.3) {
			r.read = new(s.generator.DrawRead())
		} else {
			r.write = w.drawWrite(s)
		}
		requests, s = append(requests, r), drawElement(w.random, s, drawElement(w.random, w.slots...))
	}
	w.shards[shardIndex].sendRequests(requests)
}

// drawWrite often repeats an earlier request ID, whose first attempt may have reached another shard.
func (w *moveWorld) drawWrite(s *movingSlot) *write {
	created := &write{sendTime: w.now}
	if w.random.drawBool(0.2) {
		created.command = newSetCommand(string(s.expiringKey), fmt.Append(nil, len(w.writes)))
		created.command.TTL = w.drawShortDuration()
	} else {
		created.payment = new(s.generator.DrawWrite())
		created.command = convertPayment(created.payment)
	}
	if created.encoded = kv.AppendCommand(nil, &created.command); w.writes[string(created.encoded)] == nil {
		if w.writes[string(created.encoded)] = created; created.payment != nil {
			w.payments = append(w.payments, created)
		}
	}
	return w.writes[string(created.encoded)]
}

func (r *slotRequest) queueOn(k *connection) {
	if r.write != nil {
		r.write.attemptCount++
		r.startIndex = len(r.slot.history)
		command := &session.Command{AppendResult: func(output []byte, _ resp.Version, applied *kv.Result) []byte {
			return k.appendResult(output, result{request: r, outcome: outcome{reply: convertResult(applied)}})
		}}
		r.world.requireSuccess(k.session.QueueWrite(command, resp.Version2, r.slot.number, &r.write.command))
		return
	}
	r.startIndex = r.slot.observedIndex
	command := &session.Command{AppendRead: func(output []byte, state *kv.State, _ *session.Request) []byte {
		return k.appendResult(output, result{request: r, outcome: outcome{reply: executePaymentRead(state, r.read)}})
	}}
	command.ReadsOnlyValues = r.read.Name == ledger.GetValues || r.read.Name == ledger.Balance
	k.session.SetFollowerReads(r.world.random.drawBool(0.5))
	k.session.QueueRead(command, resp.Version2, r.slot.number, describePaymentRead(command, r.read))
}

func (r *slotRequest) checkReply(k *connection, actual result, err error) {
	w, s, reply := r.world, r.slot, actual.outcome.reply
	switch {
	case err == nil && r.write == nil:
		offset := slices.IndexFunc(s.history[r.startIndex:], func(model *slotModel) bool { return model.ledger.ExecuteCommand(r.read, 0) == reply })
		if offset < 0 {
			w.reportViolation(CheckLinearizability, "%v of %v answers %v with %s, expected %s or a later state",
				k, k.cluster.moves, r.read, reply, s.history[r.startIndex].ledger.ExecuteCommand(r.read, 0))
		}
		w.paths[pathMoveReadAnswered]++
		s.observedIndex = max(s.observedIndex, r.startIndex+offset)
	case err == nil:
		index := slices.IndexFunc(r.write.executions, func(e execution) bool { return int(e.version) >= r.startIndex && e.expected == reply })
		if index < 0 {
			w.reportViolation(CheckLinearizability, "%v returned %s, expected one of %v from version %d", r.write, reply, r.write.executions, r.startIndex)
		}
		if k.hasRefusedWrite {
			w.reportViolation(CheckConnectionOrder, "%v executes %v, which was pipelined behind a refused write", k, r.write)
		}
		w.paths[pathMoveWriteAnswered]++
		s.observedIndex = max(s.observedIndex, int(r.write.executions[index].version))
	case r.write != nil && !errors.Is(err, replica.ErrUncertain):
		r.write.refusalCount++
		w.checkExecutionCount(r.write)
		k.recordRefusal()
	}
}

func (w *moveWorld) checkExecutionCount(request *write) {
	if len(request.executions) > request.attemptCount-request.refusalCount {
		w.reportViolation(CheckLinearizability, "%v was executed %d times, but %d of its %d attempts were refused as not executed",
			request, len(request.executions), request.refusalCount, request.attemptCount)
	}
}
