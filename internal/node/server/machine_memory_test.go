package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// limitedReplica overrides the machine's memory and the feature version of a Replica.
type limitedReplica struct {
	Replica
	isLowOnMemory  atomic.Bool
	isExhausted    atomic.Bool
	featureVersion raft.FeatureVersion
}

func (r *limitedReplica) wrapReplica(options *Options) {
	r.Replica, options.Replica = options.Replica, r
}

func (r *limitedReplica) GetFeatureVersion() raft.FeatureVersion { return r.featureVersion }

func (r *limitedReplica) CheckMachineMemory() error {
	if r.isExhausted.Load() {
		return replica.ErrMemoryExhausted
	}
	if r.isLowOnMemory.Load() {
		return errors.New("low on memory")
	}
	return nil
}

func TestLowMachineMemoryRefusesOnlyWritesThatAddData(t *testing.T) {
	var limited limitedReplica
	client := startCommittingHarness(t, limited.wrapReplica).connectClient()
	client.runScript(`
		SET b 100 => +OK
		DEBIT b 60 first => *[:1 :40]`)
	limited.isLowOnMemory.Store(true)
	client.runScript(`
		SET c 1 => -OOM low on memory
		DEBIT b 1 second => -OOM low on memory
		DEBIT b 60 first => *[:1 :40]
		EXISTS b => :1
		DEL b => :1`)
}

func TestLowMachineMemoryAdmitsTheSettlementOfApprovedPayments(t *testing.T) {
	limited := limitedReplica{featureVersion: raft.NewestFeatureVersion}
	client := startCommittingHarness(t, limited.wrapReplica).trackChanges().connectClient()
	client.runScript(`
		SET b 100 => +OK
		DEBIT b 10 debit => *[:1 :90]
		DEBIT b 500 declined => *[:0 :90]
		AUTHORIZE 1 b 30 order HOLD 600 => *[:1 ...`)
	limited.isExhausted.Store(true)
	client.runScript("CAPTURE b order 5 first MORE => -OOM ...")
	limited.isLowOnMemory.Store(true)
	limited.isExhausted.Store(false)
	client.runScript(`
		CAPTURE b order 5 first MORE => *[...
		VOID b order second => *[...
		VOID b debit third => *[...
		VOID b declined fourth => -OOM ...
		VOID b unknown fifth => -OOM ...
		AUTHORIZE 1 b 30 sixth => -OOM ...
		BALANCE b => *[:100 :5 :0 :95]`)
}

func TestShardThatIsFullOfHoldsCapturesThemAll(t *testing.T) {
	const memoryLimit = 256 << 10
	h := startCommittingHarness(t, func(options *Options) { options.Cluster.MemoryLimit = memoryLimit }).trackChanges()
	client := h.connectClient()
	countUntilOOM := func(format string, maxCount int) (count int) {
		for ; count < maxCount; count++ {
			client.resetDeadline()
			client.sendCommands(fmt.Sprintf(format, count))
			if reply := client.readReply(); strings.HasPrefix(reply, "-") {
				require.Regexp(t, "^-OOM", reply)
				break
			}
		}
		h.callOnLoop(func() { t.Logf("%d commands leave %d bytes", count, h.replica.state.GetDataSize()) })
		return count
	}
	client.runScript("MSET {b}card 1000000 {b}account 1000000 {b}day 1000000 => +OK")
	holdCount := countUntilOOM("AUTHORIZE 3 {b}card {b}account {b}day 10 order%d HOLD 600", memoryLimit)
	require.Equal(t, holdCount, countUntilOOM("CAPTURE {b}card order%d 10 capture%[1]d", holdCount))
	require.Less(t, countUntilOOM("CAPTURE {b}card order0 1 forced%d", 10*holdCount), 10*holdCount)
}

func TestExactRetentionFollowsTheFeatureVersion(t *testing.T) {
	for version, expected := range map[raft.FeatureVersion]bool{raft.FeatureVersionBase: false, kv.ExactRetentionVersion: true} {
		limited := limitedReplica{featureVersion: version}
		h := startHarness(t, limited.wrapReplica)
		h.connectClient().sendCommands("DEBIT b 1 id")
		h.waitForProposals(1)
		var encoded []byte
		h.callOnLoop(func() { encoded = h.replica.proposals[0].command })
		var command kv.Command
		require.NoError(t, kv.DecodeCommand(encoded, &command))
		require.Equal(t, expected, command.HasExactRetention, "feature version %d", version)
	}
}

func TestRetentionIsThatOfTheShardPlusTheGraceAndTheGainOfLogTime(t *testing.T) {
	h := startHarness(t, func(options *Options) { options.GetRetention = func() time.Duration { return 7 * time.Hour } })
	h.connectClient().sendCommands("DEBIT b 1 id")
	h.waitForProposals(1)
	var encoded []byte
	h.callOnLoop(func() { encoded = h.replica.proposals[0].command })
	var command kv.Command
	require.NoError(t, kv.DecodeCommand(encoded, &command))
	require.Equal(t, 7*time.Hour+2*time.Minute+h.server.options.Cluster.Timing.ComputeMaxLogTimeGain(), command.Retention)
}

func TestFullShardJudgesATransactionByItsSteps(t *testing.T) {
	limited := limitedReplica{featureVersion: raft.NewestFeatureVersion}
	client := startCommittingHarness(t, limited.wrapReplica).trackChanges().connectClient()
	repeatable := []string{
		"SET b 100 ID set", "DEBIT b 10 debit", "CREDIT b 5 credit", "SETLIMIT b 500 limit", "AUTHORIZE 1 b 30 order HOLD 600",
		"CAPTURE b order 5 capture MORE", "VOID b debit void", "FCALL debit 1 b 1 function",
	}
	execute := func(commands ...string) string {
		client.sendCommands(slices.Concat([]string{"MULTI"}, commands, []string{"EXEC"})...)
		for range len(commands) + 1 {
			client.readReply()
		}
		return client.readReply()
	}
	firstReply := execute(repeatable...)
	limited.isLowOnMemory.Store(true)
	require.Equal(t, firstReply, execute(repeatable...))
	for _, command := range slices.Concat(repeatable, []string{"DEL {b}other", "GET b", "CAPTURE b order 1 next MORE", "DEBIT b 1 new", "INCR b", "VOID b unknown other"}) {
		reply := execute("DEBIT b 10 debit", command)
		client.sendCommands(command)
		require.Equal(t, strings.HasPrefix(client.readReply(), "-OOM"), strings.HasPrefix(reply, "-OOM"), command)
	}
}

func TestFullShardAnswersTheRepeatOfAnUnappliedDebit(t *testing.T) {
	limited := limitedReplica{featureVersion: raft.NewestFeatureVersion}
	h := startHarness(t, limited.wrapReplica)
	h.connectClient().sendCommands("SET b 100", "DEBIT b 60 swipe")
	h.waitForProposals(2)
	limited.isLowOnMemory.Store(true)
	client := h.connectClient()
	client.sendCommands("DEBIT b 60 swipe", "DEBIT b 1 new")
	h.waitForHeldConnection()
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
	client.expectReplies("*[:1 :40]", "-OOM ...")
}

func TestEveryWriteMeetsTheSameRulesInATransaction(t *testing.T) {
	limited := limitedReplica{featureVersion: raft.NewestFeatureVersion}
	h := startCommittingHarness(t, limited.wrapReplica).trackChanges()
	// findRefusal returns the code of an OOM or TRYAGAIN to the last of requests, on a new connection.
	findRefusal := func(requests ...string) string {
		client, reply := h.connectClient(), ""
		defer client.socket.Close()
		client.sendCommands(requests...)
		for range requests {
			reply = client.readReply()
		}
		if code, _, _ := strings.Cut(reply, " "); code == "-OOM" || code == "-TRYAGAIN" {
			return code
		}
		return ""
	}
	refusalCounts := map[string]int{}
	for _, deadline := range []string{"CLIENT DEADLINE 1", "CLIENT DEADLINE 0"} {
		for _, row := range commands {
			if row.parseWrite == nil {
				continue
			}
			arguments := append([]string{row.name}, slices.Repeat([]string{"1"}, max(row.arity, -row.arity)-1)...)
			for index := row.keys.first; index < len(arguments) && index <= max(row.keys.first, row.keys.last); index++ {
				arguments[index] = fmt.Sprint("{b}", row.name, index)
			}
			text := strings.Join(arguments, " ")
			expected := findRefusal(deadline, text)
			require.Equal(t, expected, findRefusal(deadline, "MULTI", text, "EXEC"), text)
			refusalCounts[expected]++
		}
		limited.isLowOnMemory.Store(true)
	}
	require.Len(t, refusalCounts, 3)
}

func TestOnlyAPipeliningGatewayHasNoWriteExecutedBehindOOM(t *testing.T) {
	for name, expected := range map[string]string{SerialGatewayName: ":1", PipeliningGatewayName: "-TRYAGAIN ..."} {
		var limited limitedReplica
		client := startCommittingHarness(t, limited.wrapReplica).connectClient()
		client.runScript("SET b 100 => +OK")
		limited.isLowOnMemory.Store(true)
		client.sendCommands("CLIENT SETINFO LIB-NAME "+name, "DEBIT b 1 first", "DEL b")
		client.expectReplies("+OK", "-OOM low on memory", expected)
	}
}
