package sim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

const (
	pathReadPassedDeferred  Path = "client/read-passed-deferred-read"
	pathDeferredReadRefused Path = "client/deferred-read-refused"

	// One seed in unorderedSeedPeriod has unordered clients. They draw from a stream of their own.
	unorderedSeedPeriod = 4
	unorderedStream     = 1 << 16
)

// unorderedClient reads subsets of modelKeys from a leader that has pending entries, and takes the replies out of
// order. It checks that the reads are linearizable, that each key's replies keep their order, and that none is lost.
type unorderedClient struct {
	*connection
	random    generator
	inFlight  []*partialRead
	deferred  unordered.Tracker[*partialRead]
	sentCount int
	// answered holds the reads that await checkCommittedWrites.
	answered []*partialRead
	// lastNumbers holds the last successful read of each key.
	lastNumbers [len(modelKeys)]int
	// sendIndexes holds the applied index and the commit index at the last input.
	sendIndexes [2]raft.Index
}

// partialRead returns the modelKeys at keyIndexes.
type partialRead struct {
	client       *unorderedClient
	number       int
	keyIndexes   []int
	startVersion version
	// commitIndex is that of the leader at the arrival.
	commitIndex raft.Index
	values      modelState
}

// runUnorderedClient follows the replica's Process.
func (p *process) runUnorderedClient() {
	c := p.node.cluster
	if c.seed%unorderedSeedPeriod != 2 || c.settings.RequiresClientLease || !p.node.isLoaded() {
		return
	}
	if p.unorderedClient == nil {
		p.unorderedClient = &unorderedClient{connection: p.openConnection(), random: newGenerator(c.seed, unorderedStream+uint64(c.now))}
	}
	u := p.unorderedClient
	if u.isScheduled || u.isPolled {
		u.runQueue()
	}
	u.checkFrames()
	u.answered = slices.DeleteFunc(u.answered, (*partialRead).checkCommittedWrites)
	if p.node.isLeader() && (p.replica.HasPendingEntries() || u.deferred.CountRequests() > 0) {
		u.sendReads()
	}
	if len(u.inFlight)+u.deferred.CountRequests() > 0 && !u.isScheduled && !u.isPolled && p.readWaiterCount == 0 {
		c.reportViolation(CheckLiveness, "%v has unanswered reads that wait for nothing", u)
	}
}

func (u *unorderedClient) runQueue() {
	u.isScheduled, u.isPolled = false, false
	u.session.RunQueue()
}

// sendReads sends one input for each change of the pending entries.
func (u *unorderedClient) sendReads() {
	status := u.process.replica.GetStatus()
	indexes := [2]raft.Index{status.AppliedIndex, status.CommitIndex}
	// The indexes of a foreign node do not refer to the checker's log.
	if indexes == u.sendIndexes || u.process.node.isForeign {
		return
	}
	u.sendIndexes = indexes
	for range u.random.IntN(5) {
		u.sentCount++
		keyIndexes := u.random.Perm(len(modelKeys))[:drawElement(u.random, 1, 1, 2)]
		r := &partialRead{client: u, number: u.sentCount, keyIndexes: keyIndexes, startVersion: u.cluster.observedVersion, commitIndex: status.CommitIndex}
		u.inFlight = append(u.inFlight, r)
		r.queueOn(u.connection)
	}
	u.session.FinishInput(0, 0, false)
	u.runQueue()
	u.checkFrames()
}

func (u *unorderedClient) checkFrames() {
	for len(u.output) > 0 {
		frame, size, err := resp.ParseReply(u.output)
		if err == nil && unordered.IsResumed(&frame) {
			err = u.deferred.ResumeRequest(&frame)
		}
		if err != nil || size == 0 || len(u.inFlight) == 0 && !u.deferred.IsResuming() {
			u.cluster.reportViolation(CheckConnectionOrder, "%v has the output %q for %d requests, error %v", u, u.output, len(u.inFlight), err)
		}
		if u.output = u.output[size:]; !unordered.IsResumed(&frame) {
			u.checkReply(&frame)
		}
	}
}

func (u *unorderedClient) checkReply(reply *resp.Reply) {
	c, isResumed := u.cluster, u.deferred.IsResuming()
	var r *partialRead
	if isResumed {
		r = u.deferred.TakeResumed()
	} else {
		r, u.inFlight = u.inFlight[0], u.inFlight[1:]
	}
	switch {
	case unordered.IsDeferred(reply):
		u.deferred.DeferRequest(r)
	case reply.Kind != resp.KindInteger:
		if isResumed {
			c.countPath(pathDeferredReadRefused)
		}
		r.checkReply(u.connection, result{}, parseError(reply.Bytes))
	case u.results[reply.Integer].request != r:
		c.reportViolation(CheckConnectionOrder, "%v gives read %d the reply of another request", u, r.number)
	default:
		if !isResumed && u.deferred.CountRequests() > 0 {
			c.countPath(pathReadPassedDeferred)
		}
		r.checkReply(u.connection, u.results[reply.Integer], nil)
	}
}

func (r *partialRead) queueOn(k *connection) {
	command := &session.Command{ReadsOnlyValues: true, AppendRead: func(output []byte, state *kv.State, _ *session.Request) []byte {
		return k.appendResult(output, result{request: r, values: readModelKeys(state)})
	}}
	var keys [][]byte
	for _, index := range r.keyIndexes {
		keys = append(keys, []byte(modelKeys[index]))
	}
	k.session.AcceptUnorderedReplies()
	k.session.QueueRead(command, resp.Version2, 0, keys)
}

func (r *partialRead) checkReply(k *connection, actual result, err error) {
	c := k.cluster
	c.writeTrace("%v read %d of the keys %v: %q, error %v", k, r.number, r.keyIndexes, actual.values, err)
	if err != nil {
		return
	}
	for _, index := range r.keyIndexes {
		if last := r.client.lastNumbers[index]; last > r.number {
			c.reportViolation(CheckConnectionOrder, "%v answers read %d of key %s after read %d", k, r.number, modelKeys[index], last)
		}
		r.client.lastNumbers[index] = r.number
	}
	r.values = actual.values
	c.observedVersion = max(c.observedVersion, r.checkValues(r.startVersion))
	// A former leader answers once a majority has reported no later commit, which shows that nobody had revealed one.
	if r.client.process.node.isLeader() {
		r.client.answered = append(r.client.answered, r)
	}
}

// checkCommittedWrites verifies that the reply reflects the entries that were pending at its arrival, which a follower
// may have revealed. It returns false until the model holds those entries.
func (r *partialRead) checkCommittedWrites() (isChecked bool) {
	entry := r.client.cluster.findCommitted(r.commitIndex)
	if entry != nil {
		r.checkValues(entry.version)
	}
	return entry != nil
}

// checkValues returns the first version from startVersion that has the values of the reply.
func (r *partialRead) checkValues(startVersion version) version {
	c := r.client.cluster
	offset := slices.IndexFunc(c.states[startVersion:], func(state modelState) bool {
		return !slices.ContainsFunc(r.keyIndexes, func(index int) bool { return state[index] != r.values[index] })
	})
	if offset < 0 {
		c.reportViolation(CheckLinearizability, "%v serves the keys %v of %q, expected %q or a later state", r.client, r.keyIndexes, r.values, c.states[startVersion])
	}
	return startVersion + version(offset)
}
