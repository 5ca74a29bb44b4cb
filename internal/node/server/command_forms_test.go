package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var sampleData = []string{
	"SET b 100", "SET {b}text hello EX 86400", "HSET {b}hash f 1", "SET {b}card 100", "DEBIT {b}card 10 swipe", "AUTHORIZE 1 {b}card 30 order HOLD 86400",
}

// sampleCommands holds valid requests on sampleData, at least one for each row that reads or writes keys.
var sampleCommands = strings.Split(`get b, mget b {b}text, exists b, touch b, strlen b, type b, ttl {b}text, pttl {b}text, expiretime b, pexpiretime b, `+
	`set b 5, set {b}new 5, set b 5 ID new, setnx {b}new 1, setex b 60 1000, psetex b 60000 1000, mset b 1 {b}new 2, del b, unlink b, delifeq b 100, `+
	`incr b, incrby b 900, decr b, decrby b 2, expire b 60, pexpire b 60000, expireat b 4000000000, pexpireat b 4000000000000, persist {b}text, `+
	`debit b 1 new, debit {b}card 10 swipe, credit b 1 new, authorize 1 b 5 new HOLD 60, capture {b}card order 5 new, void {b}card order new, `+
	`void {b}card unknown new, setlimit b 500 new, balance {b}card, outcome {b}card order, holds {b}card 0, `+
	`getrange {b}text 0 1, substr {b}text 0 1, getbit b 2, setbit b 99 1, getdel b, getex b EX 60, getset b 1000, msetnx {b}new 1, append b 0, setrange b 3 0, `+
	`importkey {b}new run 0 0 60000 STRING 5 9, importkey {b}new run 0 0 0 HASH f 1, incrbyfloat b 0.5, rename b {b}new, renamenx b {b}new, copy b {b}new, `+
	`hget {b}hash f, hmget {b}hash f g, hgetall {b}hash, hkeys {b}hash, hvals {b}hash, hlen {b}hash, hexists {b}hash f, hstrlen {b}hash f, hscan {b}hash 0, `+
	`hrandfield {b}hash, hset {b}hash g 2, hmset {b}hash g 2, hsetnx {b}hash g 2, hdel {b}hash f, hincrby {b}hash f 9, hincrbyfloat {b}hash f 0.5`, ", ")

// sampleShard is a shard with sampleData, and a client of it.
type sampleShard struct {
	*harness
	client  *testClient
	handler *connection
}

// startSampleShard takes "normal", "full" or "idle". The client of an idle shard has a deadline that has passed, and its request IDs have expired.
func startSampleShard(t *testing.T, condition string) *sampleShard {
	limited := limitedReplica{featureVersion: raft.NewestFeatureVersion}
	s := &sampleShard{harness: startCommittingHarness(t, limited.wrapReplica).trackChanges()}
	s.client = s.connectClient()
	s.executeCommands(sampleData...)
	s.callOnLoop(func() { s.handler = s.lastHandler.(*connection) })
	if limited.isLowOnMemory.Store(condition == "full"); condition == "idle" {
		s.executeCommands("CLIENT DEADLINE 1")
		s.callOnLoop(func() { s.replica.state.AdvanceTime(raft.LogTime(12 * time.Hour)) })
	}
	return s
}

// executeCommands returns the last reply, or an earlier one that ends the connection.
func (s *sampleShard) executeCommands(commands ...string) (reply string) {
	for _, text := range commands {
		s.client.sendCommands(text)
		if reply = s.client.readReply(); strings.HasPrefix(reply, "-TRYAGAIN") {
			break
		}
	}
	return reply
}

// describeData omits the expiry times that follow from the wall clock.
func (s *sampleShard) describeData() (description string, size int) {
	s.callOnLoop(func() {
		state := s.replica.state
		description = fmt.Sprint(state.CountRequestIDs(), " IDs")
		for _, key := range []string{"b", "{b}text", "{b}hash", "{b}card", "{b}new"} {
			value, keyType := state.GetTypedValue([]byte(key))
			balance, _ := state.GetBalance([]byte(key))
			expiry, _ := state.GetTTL([]byte(key))
			if unixExpiry := state.GetUnixExpiry([]byte(key)); unixExpiry != 0 {
				expiry = time.Duration(unixExpiry)
			}
			if description += fmt.Sprintf(", %v %q %+v %d", keyType, value, balance, expiry); keyType != kv.TypeNone {
				size += len(key) + len(value)
			}
		}
	})
	return description, size
}

// sequenceCommand makes the calls of a machine service and a leader. It returns "" if those leave the command to the node.
func (s *sampleShard) sequenceCommand(text string) (reply string) {
	var output []byte
	var err error
	s.callOnLoop(func() {
		var write LinkWrite
		if write.ParseWrite(s.handler, &readlink.Write{Command: encodeCommands(text)}) && s.server.AllowsSequencing() {
			var result kv.Result
			s.server.setRetention(&write.Command)
			err = s.replica.state.ApplyCommand(kv.AppendCommand(nil, &write.Command), &result)
			output = resp.AppendConverted(nil, resp.Version2, s.server.AppendSequencedReply(nil, &result))
		}
	})
	if require.NoError(s.t, err); output == nil {
		return ""
	}
	return (&testClient{t: s.t, input: output}).readReply()
}

func TestEveryKeyCommandHasASample(t *testing.T) {
	for _, row := range commands {
		if row.keys != (keyPositions{}) && (row.read != nil || row.parseWrite != nil) && !row.isInternal {
			require.True(t, slices.ContainsFunc(sampleCommands, func(text string) bool { return strings.HasPrefix(text, row.name+" ") }), row.name)
		}
	}
}

func TestEveryFormOfACommandMeetsTheRulesOfTheBareOne(t *testing.T) {
	for _, condition := range []string{"normal", "full", "idle"} {
		for _, text := range sampleCommands {
			t.Run(condition+"/"+text, func(t *testing.T) { compareCommandForms(t, condition, text) })
		}
	}
}

func compareCommandForms(t *testing.T, condition, text string) {
	row, shard := findCommand([]byte(strings.Fields(text)[0])), startSampleShard(t, condition)
	hasRequestID := row.hasRequestID || strings.Contains(text, " ID ") || row.name == "importkey"
	original, originalSize := shard.describeData()
	expected := shard.executeCommands(text)
	expectedData, _ := shard.describeData()
	isRefused := strings.HasPrefix(expected, "-")
	require.Equal(t, condition == "idle" && hasRequestID, strings.HasPrefix(expected, "-TRYAGAIN"), expected)
	if isRefused {
		require.Regexp(t, map[string]string{"normal": "^$", "full": "^-OOM", "idle": "^-TRYAGAIN"}[condition], expected)
		require.Equal(t, original, expectedData)
	}
	requireOutcome := func(form, expected, expectedData, actual string) {
		t.Helper()
		actualData, _ := shard.describeData()
		require.Equal(t, expected, actual, form)
		require.Equal(t, expectedData, actualData, form)
	}

	shard = startSampleShard(t, condition)
	if actual := shard.executeCommands("MULTI", text, "EXEC"); isRefused {
		requireOutcome("MULTI", expected, original, actual)
	} else {
		requireOutcome("MULTI", "*["+expected+"]", expectedData, actual)
	}

	shard = startSampleShard(t, condition)
	actual := shard.executeCommands("EVAL return(redis.pcall(unpack(ARGV))) 5 b {b}text {b}hash {b}card {b}new " + text)
	switch _, size := shard.describeData(); {
	case hasRequestID || row.readsPayments:
		require.Regexp(t, "^-ERR .*script", actual)
		requireOutcome("EVAL", actual, original, actual)
	case isRefused && actual != expected: // A full shard judges a script by its effects.
		require.NotRegexp(t, "^-", actual)
		require.LessOrEqual(t, size, originalSize)
	default:
		requireOutcome("EVAL", expected, expectedData, actual)
	}

	// The service checks the deadline of a sequenced write, so this one has none.
	if condition == "idle" && row.hasRequestID {
		shard = startSampleShard(t, condition)
		expected = shard.executeCommands("CLIENT DEADLINE 0", text)
		expectedData, _ = shard.describeData()
	}
	shard = startSampleShard(t, condition)
	if condition == "full" || !row.hasRequestID {
		expected, expectedData = "", original
	}
	requireOutcome("sequenced", expected, expectedData, shard.sequenceCommand(text))
}
