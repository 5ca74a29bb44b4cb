package server

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// mapReloadDelay lets the hint of a new leader reach the other shards, from whose nodes redis-py may reload its
// slot map. The library makes its four attempts without a pause.
const mapReloadDelay = 500 * time.Millisecond

var errFormerMaster = codedError("TRYAGAIN this node is no longer the master of its shard: reload the slot map and count again")

// dispatchRequest answers or queues one request. arguments is valid only during the call.
func (c *connection) dispatchRequest(arguments [][]byte) {
	if err := c.runCommand(arguments); err != nil {
		c.addError(err)
	}
}

func (c *connection) runCommand(arguments [][]byte) error {
	found := findCommand(arguments[0])
	if err := c.checkAuthenticated(found); err != nil {
		return err
	}
	if err := c.checkMode(found); err != nil {
		return err
	}
	command, err := resolveCommand(found, arguments)
	if err != nil {
		c.reviseLibrary(arguments)
		return err
	}
	if err := c.checkRole(command, arguments[0]); err != nil {
		return err
	}
	if command.callsFunction {
		if command, arguments, err = resolveFunction(arguments); err != nil {
			return err
		}
	}
	if command.answer == nil {
		return c.queueDataCommand(command, arguments)
	}
	c.SpendQuota(command.cost)
	reply, err := command.answer(c, c.server.reply[:0], arguments)
	if err == nil {
		c.server.reply = reply
		c.addReply(reply)
		if command.describesNode && !c.session.IsEmpty() {
			c.answerAgainInOrder(command, arguments)
		}
		if command.onQueued != nil && !c.session.IsEmpty() {
			command.onQueued(c)
		}
	}
	return err
}

// answerAgainInOrder makes the reply that was just queued reflect the requests before it.
func (c *connection) answerAgainInOrder(command *command, arguments [][]byte) {
	version, arguments := c.version, slices.Clone(arguments)
	for index := range arguments {
		arguments[index] = slices.Clone(arguments[index])
	}
	c.session.RefreshLastReply(func(output []byte) []byte {
		extended, err := command.answer(&connection{server: c.server, version: version}, output, arguments)
		if err != nil {
			return appendError(output, err)
		}
		return extended
	})
}

// queueDataCommand validates a read or write, and queues it unless it belongs to another shard.
func (c *connection) queueDataCommand(command *command, arguments [][]byte) error {
	s := c.server
	write := &s.write
	*write = kv.Command{
		Keys: command.keys.appendKeys(write.Keys[:0], arguments), Values: write.Values[:0],
		Retention:         s.options.GetRetention() + s.options.Cluster.ComputeRequestIDGrace() + s.options.Cluster.Timing.ComputeMaxLogTimeGain(),
		HasExactRetention: s.replica.GetFeatureVersion() >= kv.ExactRetentionVersion,
	}
	keySlot, err := s.findSlot(write.Keys)
	if err != nil {
		return err
	}
	if command.parseWrite != nil {
		if err := command.parseWrite(write, arguments); err != nil {
			return err
		}
		if err := write.Validate(); err != nil {
			return err
		}
	}
	if err := c.checkDeadline(write); err != nil {
		return err
	}
	if len(write.Keys) > 0 && !s.slots.Contains(keySlot) {
		target := s.chooseMaster(s.slotMap.FindShard(keySlot))
		s.reply = s.sessions.AppendRedirect(s.reply[:0], keySlot, target.address)
		c.addReply(s.reply)
		return nil
	}
	if command.parseWrite != nil {
		return c.session.QueueWrite(&command.execution, c.version, keySlot, write)
	}
	if command.isSummedOverShards && c.session.MayCountFormerMaster() && s.hasOtherLeader() {
		// A close makes redis-py reload its slot map and ask the masters again. So does CLUSTERDOWN, but at that
		// error its asyncio client aborts the commands of all tasks, and resends their writes.
		c.isEnding, c.earliestCloseTime = true, time.Now().Add(mapReloadDelay)
		return nil
	}
	if command.isSummedOverShards && c.session.IsDemotionPending() && s.hasOtherLeader() {
		return errFormerMaster // After a close, ioredis would drop this node without reloading its slot map.
	}
	c.session.QueueRead(&command.execution, c.version, keySlot, arguments[1:])
	return nil
}

// hasOtherLeader reports whether another node leads this shard and is not silent.
func (s *Server) hasOtherLeader() bool {
	route := s.replica.GetRoute()
	return !route.IsLeaderSilent && s.findOtherLeader(route) != nil
}

func (p keyPositions) appendKeys(keys, arguments [][]byte) [][]byte {
	last := p.last
	if last < 0 {
		last += len(arguments)
	}
	for index := p.first; p.step > 0 && index <= last; index += p.step {
		keys = append(keys, arguments[index])
	}
	return keys
}

// findSlot returns the slot that all keys share. A command without keys addresses this node's shard.
func (s *Server) findSlot(keys [][]byte) (int, error) {
	sharedSlot := 0
	if len(s.slots) > 0 {
		sharedSlot = s.slots[0].First
	}
	for index, key := range keys {
		if len(key) > kv.MaxKeySize {
			return 0, fmt.Errorf("%w: key has %d bytes, the maximum key size is %d", resp.ErrLimit, len(key), kv.MaxKeySize)
		}
		keySlot := slot.ComputeSlot(key)
		if index > 0 && keySlot != sharedSlot {
			return 0, errCrossSlot
		}
		sharedSlot = keySlot
	}
	return sharedSlot, nil
}
