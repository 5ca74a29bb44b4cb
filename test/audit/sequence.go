package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	sequenceInterval = 50 * time.Millisecond
	maxPipelineSize  = 5
	// One pipeline in pipelinesPerMisdirection goes to a random member, which usually refuses it.
	pipelinesPerMisdirection = 15
	maxPipelineCount         = 30
	// sequenceKeyCount includes the card and its account.
	sequenceKeyCount = modelKeyCount + 2
)

// sequence is the history of one client on keys of its own. It sends each command once, and ends with the first
// pipeline that has a refused or uncertain write, so that no later write can hide that write's effect.
type sequence struct {
	keys modelKeys
	// states are the states that the replies permit. Each uncertain write can double their number.
	states map[modelState]bool
	// rememberedCommands are the answered commands with a request ID.
	rememberedCommands []command
	transcript         []string
	refusedCount       int
	isUncertain        bool
	// isAtGateway lets an uncertain write take effect after later ones. Those writes are in lateCommands.
	isAtGateway  bool
	lateCommands []command
	end          instant
}

func newSequence(prefix string) *sequence {
	s := &sequence{states: map[modelState]bool{{}: true}}
	for i := range s.keys {
		s.keys[i] = fmt.Sprint(prefix, ":", i)
	}
	return s
}

// acceptReply keeps the states that explain a final reply, and reports a violation of p if none does.
func (s *sequence) acceptReply(c command, reply *redis.Cmd, p promise, result *report) {
	s.applyLateCommands()
	actual, successors := formatReply(reply), map[modelState]bool{}
	var expected []string
	for state := range s.states {
		if expected = append(expected, c.apply(&state)); expected[len(expected)-1] == actual {
			successors[state] = true
		}
	}
	if len(successors) == 0 && len(s.states) > 0 {
		result.addViolation(p, "at %v: expected one of %q, actual %v, after %q", getInstant(), expected, reply, s.transcript)
	}
	s.states = successors
}

// applyLateCommands adds the states that the lateCommands can reach, in any order.
func (s *sequence) applyLateCommands() {
	for range s.lateCommands {
		for _, state := range slices.Collect(maps.Keys(s.states)) {
			for i, c := range s.lateCommands {
				if successor := state; state.lateCommandMask&(1<<i) == 0 {
					successor.lateCommandMask |= 1 << i
					c.apply(&successor)
					s.states[successor] = true
				}
			}
		}
	}
}

// countKeys returns the fewest and the most keys that can exist.
func (s *sequence) countKeys() (minCount, maxCount int64) {
	if s.isUncertain || len(s.states) != 1 {
		return 0, sequenceKeyCount
	}
	for state := range s.states {
		for _, exists := range []bool{state.values[0].exists, state.values[1].exists, state.values[2].exists, state.card.exists, state.card.exists} {
			if exists {
				minCount++
			}
		}
	}
	return minCount, minCount
}

// acceptPipeline applies the replies of one attempt, in the order of the requests.
func (s *sequence) acceptPipeline(commands []command, replies []*redis.Cmd, result *report) {
	for i, c := range commands {
		class, isRetryable := "", false
		if err := replies[i].Err(); err != nil {
			class, isRetryable = classifyError(err, c.isWrite)
		}
		switch {
		case !c.isWrite && (isRetryable || s.isUncertain):
			// An uncertain write may commit after a read that follows it.
		case class == memoryErrorClass:
			// It is not executed, and does not stop the writes behind it.
			checkMemoryError(replies[i], result)
		case (class == "UNCERTAIN" || class == connectionErrorClass) && s.isAtGateway:
			s.isUncertain, s.lateCommands = true, append(s.lateCommands, c)
		case class == "UNCERTAIN" || class == connectionErrorClass:
			s.isUncertain = true
			for _, state := range slices.Collect(maps.Keys(s.states)) {
				c.apply(&state)
				s.states[state] = true
			}
		case isRetryable:
			s.refusedCount++
		default:
			if c.isWrite && s.refusedCount > 0 {
				result.addViolation(promiseRefusedWrite, "%v was executed behind a refused write of its pipeline: %q", replies[i], s.transcript)
			}
			if c.hasRequestID {
				s.rememberedCommands = append(s.rememberedCommands, c)
			}
			s.acceptReply(c, replies[i], promiseCommands, result)
			result.addEvidence(promiseCommands, 1)
		}
		if c.isWrite && isRetryable {
			result.countError("single writes ended with " + class)
		}
		s.transcript = append(s.transcript, replies[i].String())
	}
}

// runSequences runs one sequence after another on a shard, until loadCtx ends. Each uses nodes, gateways or the Go client.
func (a *audit) runSequences(ctx, loadCtx context.Context, record *shardRecord, random *rand.Rand) {
	router := a.newRouter(record, random)
	defer router.closeClients()
	node := sender{path: nodePath, sendPipeline: router.sendOnce}
	senders := []sender{node, node, node, node, a.clientSet.newWriter(gatewayPath, random), a.clientSet.newWriter(goClientPath, random)}
	for i := 0; loadCtx.Err() == nil; i++ {
		s, writer := newSequence(fmt.Sprintf("sequence:{%s}:%d", record.keys[0], a.requestCount.Add(1))), senders[i%len(senders)]
		s.isAtGateway, s.transcript = writer.path == gatewayPath, []string{string(writer.path)}
		a.keyCounter.attemptedCount.Add(sequenceKeyCount)
		for count := 0; count < maxPipelineCount && s.refusedCount == 0 && !s.isUncertain && sleepFor(loadCtx, sequenceInterval); count++ {
			commands := s.keys.drawPipeline(random, writer.path)
			if random.IntN(pipelinesPerMisdirection) == 0 {
				router.selectRandomMember()
			}
			s.acceptPipeline(commands, writer.sendPipeline(ctx, getRequests(commands)), a.report)
		}
		s.end = getInstant()
		minCount, maxCount := s.countKeys()
		a.keyCounter.presentCount.Add(minCount)
		a.keyCounter.absentCount.Add(sequenceKeyCount - maxCount)
		record.sequences = append(record.sequences, s)
	}
}

// drawPipeline gives the Go client one command, because it keeps no order. It has neither transactions nor FCALL.
func (keys modelKeys) drawPipeline(random *rand.Rand, p path) []command {
	for p == goClientPath {
		c := keys.drawCommand(random)
		if name, isName := c.request[0].(string); isName && name != "FCALL" {
			return []command{c}
		}
	}
	commands := make([]command, 1+random.IntN(maxPipelineSize))
	for i := range commands {
		commands[i] = keys.drawCommand(random)
	}
	return commands
}

func getRequests(commands []command) (requests [][]any) {
	for _, c := range commands {
		requests = append(requests, c.request)
	}
	return requests
}

// readSequences compares the values, TTLs and remembered outcomes of each sequence with its states.
func (a *audit) readSequences(ctx context.Context, reader sender, sequences []*sequence, getPromise func(*sequence) promise) error {
	for batch := range slices.Chunk(sequences, readBackBatchSize/25) {
		var commands []command
		var owners []*sequence
		for _, s := range batch {
			commands = append(commands, s.keys.newMultipleGet(), s.keys.newTTL(0), s.keys.newTTL(1), s.keys.newTTL(2), s.keys.newBalance())
			commands = append(commands, s.rememberedCommands...)
			owners = append(owners, slices.Repeat([]*sequence{s}, len(commands)-len(owners))...)
			a.report.addEvidence(getPromise(s), 1)
		}
		err := a.resolveRequests(ctx, reader, getRequests(commands), func(i int, reply *redis.Cmd) {
			owners[i].acceptReply(commands[i], reply, getPromise(owners[i]), a.report)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
