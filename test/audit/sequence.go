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
	end                instant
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

// runSequences runs one sequence after another on a shard, until loadCtx ends.
func (a *audit) runSequences(ctx, loadCtx context.Context, record *shardRecord, random *rand.Rand) {
	router := a.newRouter(record, random)
	defer router.closeClients()
	for loadCtx.Err() == nil {
		s := newSequence(fmt.Sprintf("sequence:{%s}:%d", record.keys[0], a.requestCount.Add(1)))
		for s.refusedCount == 0 && !s.isUncertain && sleepFor(loadCtx, sequenceInterval) {
			commands := make([]command, 1+random.IntN(maxPipelineSize))
			for i := range commands {
				commands[i] = s.keys.drawCommand(random)
			}
			if random.IntN(pipelinesPerMisdirection) == 0 {
				router.selectRandomMember()
			}
			s.acceptPipeline(commands, router.sendOnce(ctx, getRequests(commands)), a.report)
		}
		s.end = getInstant()
		record.sequences = append(record.sequences, s)
	}
}

func getRequests(commands []command) (requests [][]any) {
	for _, c := range commands {
		requests = append(requests, c.request)
	}
	return requests
}

// readSequences compares the values, TTLs and remembered outcomes of each sequence with its states.
func (a *audit) readSequences(ctx context.Context, client redis.Cmdable, sequences []*sequence, getPromise func(*sequence) promise) error {
	for batch := range slices.Chunk(sequences, readBackBatchSize/25) {
		var commands []command
		var owners []*sequence
		for _, s := range batch {
			commands = append(commands, s.keys.newMultipleGet(), s.keys.newTTL(0), s.keys.newTTL(1), s.keys.newTTL(2), s.keys.newBalance())
			commands = append(commands, s.rememberedCommands...)
			owners = append(owners, slices.Repeat([]*sequence{s}, len(commands)-len(owners))...)
			a.report.addEvidence(getPromise(s), 1)
		}
		err := a.resolveRequests(ctx, client, getRequests(commands), func(i int, reply *redis.Cmd) {
			owners[i].acceptReply(commands[i], reply, getPromise(owners[i]), a.report)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
