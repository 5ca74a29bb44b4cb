package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// simulatedClient has so little space for replies that large ones are discarded and read again.
type simulatedClient struct {
	session          *session
	operationIndexes []int
	replies          []byte
	user             string
	// inputOffset and waitingOffset are the results of GetInputOffset and MeasureWaitingInput.
	inputOffset, waitingOffset              int64
	areConnectionsScarce, hasUnacknowledged bool
}

func (c *simulatedClient) IsOutputFull() bool {
	return c.session.socket.CountUnsent() >= c.GetUnsentLimit()
}
func (c *simulatedClient) GetUser() string             { return c.user }
func (c *simulatedClient) GetInputOffset() int64       { return c.inputOffset }
func (c *simulatedClient) MeasureWaitingInput() int64  { return c.waitingOffset }
func (c *simulatedClient) IsInputStopped() bool        { return c.waitingOffset > 0 }
func (c *simulatedClient) AreConnectionsScarce() bool  { return c.areConnectionsScarce }
func (c *simulatedClient) AwaitsAcknowledgement() bool { return c.hasUnacknowledged }
func (c *simulatedClient) CloseOrphan()                { c.session.Close() }
func (*simulatedClient) GetUnsentLimit() int           { return 2 * minReadWeight }
func (*simulatedClient) FinishCallback()               {}

// simulation runs the real sessions and routers against a simulatedShard.
type simulation struct {
	writeLink *simulatedWriteLink // may be nil
	simulatedShard
	backend *backend
	clients []*simulatedClient
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{backend: newBackend(Options{RetryTimeout: time.Second}, nil, "")}
	s.random, s.leader = rand.New(rand.NewPCG(seed, 1)), memberAddresses[0]
	s.backend.wrapHost = func(route *shardRoute) routing.Host[*request] { return simulatedHost{route, &s.simulatedShard} }
	reply, _, _ := resp.ParseReply([]byte("*1\r\n*5\r\n:0\r\n:16383\r\n*2\r\n+node\r\n:1\r\n*2\r\n+node\r\n:2\r\n*2\r\n+node\r\n:3\r\n"))
	table, err := routing.ParseTable(reply, "")
	require.NoError(t, err)
	s.backend.adoptTable(table)
	for range 3 {
		c := &simulatedClient{}
		c.session, s.clients = s.backend.OpenSession(c, &eventloop.Conn{}).(*session), append(s.clients, c)
	}
	return s
}

func (s *simulation) sendPipeline(c *simulatedClient) {
	classes := [][]routing.Class{{routing.Read}, {routing.DeduplicatedWrite}, {routing.Read, routing.DeduplicatedWrite, routing.PlainWrite}}[s.random.IntN(3)]
	c.inputOffset++
	c.session.expectedReplySize = s.random.IntN(5) / 4 * 2 * bulkSize
	c.session.SetLeaseReads(s.random.IntN(8) > 0)
	for range 1 + s.random.IntN(6) {
		op := &operation{slot: s.random.IntN(2), class: classes[s.random.IntN(len(classes))], paddingSize: s.random.IntN(4) / 3 * minReadWeight}
		op.isReadOnlyScript = op.class == routing.DeduplicatedWrite && s.writeLink == nil && s.random.IntN(4) == 0
		r := c.session.newRequest(op.slot, resp.Version3)
		r.isReadOnlyScript = op.isReadOnlyScript
		r.class, r.data = op.class, strconv.AppendInt(r.data, int64(len(s.operations)), 10)
		c.operationIndexes, s.operations = append(c.operationIndexes, len(s.operations)), append(s.operations, op)
		c.session.pushRequest(r)
	}
	c.session.RunQueue()
}

func (s *simulation) runStep(hasFaults bool) {
	if s.writeLink != nil {
		s.writeLink.stepLink(hasFaults)
	}
	const timeStep = routing.MonitorInterval / 10
	switch c, choice := s.clients[s.random.IntN(len(s.clients))], s.random.IntN(1000); {
	case choice < 60:
		s.advanceTime(timeStep)
		if s.backend.coarseTime = s.now; s.now%routing.MonitorInterval == 0 {
			s.backend.visitRouters(func(_ int, router *router) { router.CheckTimeouts() })
			s.backend.checkRetiredRouters()
		}
	case choice < 100:
		wasFull := c.IsOutputFull()
		if c.replies, c.session.socket.Output = append(c.replies, c.session.socket.Output...), nil; wasFull {
			c.session.RunQueue()
		}
	case choice >= 700 && s.link != nil:
		s.link.stepLink(hasFaults)
	case choice >= 120 || !hasFaults:
		s.stepSocket(hasFaults)
	case choice < 102:
		s.leader = memberAddresses[s.random.IntN(len(memberAddresses))]
	case choice < 103:
		s.paused = []string{"", s.leader}[s.random.IntN(2)]
	case choice < 104 && c == s.clients[0] && s.random.IntN(4) == 0:
		c.session.Close()
	case !c.session.IsClosed() && c.session.CountRequests() < 20:
		s.sendPipeline(c)
	}
	if s.moves != nil {
		s.moves.runStep(s, hasFaults)
	}
	s.backend.runSessions()
}

// checkReplies counts each kind of reply in outcomeCounts.
func (s *simulation) checkReplies(c *simulatedClient, outcomeCounts map[string]int) error {
	replies, lastSteps := strings.Split(string(c.replies)+string(c.session.socket.Output), "\r\n"), map[int]int{}
	if replies = replies[:len(replies)-1]; len(replies) != len(c.operationIndexes) && !c.session.IsClosed() {
		return fmt.Errorf("expected %d replies, actual %d", len(c.operationIndexes), len(replies))
	}
	for position, reply := range replies {
		index, words := c.operationIndexes[position], strings.Fields(reply)
		op, outcome := s.operations[index], words[0]
		steps := op.executionSteps
		if outcome == fmt.Sprint("+", index) {
			step, _ := strconv.Atoi(words[1])
			if outcome = "result"; !op.class.IsWrite() || op.isReadOnlyScript {
				steps = []int{step}
			}
		} else if (outcome != "-UNCERTAIN" || op.isReadOnlyScript) && (outcome != "-TRYAGAIN" && outcome != "-OOM" || len(steps) > 0) {
			return fmt.Errorf("operation %d executed at the steps %v, and has the reply %.100q", index, steps, reply)
		}
		if outcomeCounts[outcome]++; len(steps) > 1 || len(steps) == 1 && steps[0] < lastSteps[op.slot] {
			return fmt.Errorf("operation %d of class %d executed at the steps %v, and its predecessor at %d", index, op.class, steps, lastSteps[op.slot])
		} else if len(steps) == 1 {
			lastSteps[op.slot] = steps[0]
		}
	}
	return nil
}

func TestRequestsToOneSlotExecuteOnceAndInOrder(t *testing.T) {
	outcomeCounts := map[string]int{}
	const firstLinkSeed, firstWriteLinkSeed, firstMoveSeed, firstFullSeed = 500, 700, 1000, 1300
	var tables [4]*routing.Table
	for seed := range uint64(firstFullSeed + 200) {
		s := newSimulation(t, seed)
		if s.mayBeFull = seed >= firstFullSeed; seed >= firstMoveSeed && !s.mayBeFull {
			s.moves = &simulatedMoves{t: t, tables: &tables}
			s.backend.requestSlotMap = func(string) { s.moves.isMapRequested = true }
			s.backend.shards = nil // Their routers have the former function.
			s.backend.adoptTable(s.moves.getTable(0))
		} else if seed >= firstLinkSeed && !s.mayBeFull {
			s.link = &simulatedLink{backend: s.backend, shard: &s.simulatedShard}
			s.backend.shards[0].main.router.UseLinks(s.link)
		}
		if router := s.backend.shards[0].main.router; seed >= firstWriteLinkSeed && seed < firstMoveSeed {
			s.writeLink = &simulatedWriteLink{writeLinkHost: writeLinkHost{backend: s.backend}, shard: &s.simulatedShard}
			router.UseWriteLinks(s.writeLink)
		} else {
			router.UseWriteLinks(nil)
		}
		for range 8000 {
			s.runStep(true)
		}
		s.paused = ""
		isWaiting := func(c *simulatedClient) bool { return !c.session.IsEmpty() || s.backend.HasForbiddenWrites() }
		for deadline := s.now + time.Minute; slices.ContainsFunc(s.clients, isWaiting) && s.now < deadline; {
			for range 1000 {
				s.runStep(false)
			}
		}
		require.Empty(t, s.backend.slotQueues, "seed %d", seed)
		require.Zero(t, s.backend.forbiddenWriteCount, "seed %d", seed)
		for _, c := range s.clients {
			require.NoError(t, s.checkReplies(c, outcomeCounts), "seed %d", seed)
			require.Zero(t, c.session.GetQueuedSize()+c.session.admittedWeight+c.session.writeCount+c.session.routedWriteCount, "seed %d", seed)
		}
		outcomeCounts["repeated"] += int(s.backend.counters.repeatedReads)
		outcomeCounts["shared"] += int(s.backend.counters.sharedReads)
		if s.writeLink != nil {
			outcomeCounts["sequenced"] += s.writeLink.resultCount
		}
	}
	t.Log(outcomeCounts)
	for _, outcome := range []string{"-UNCERTAIN", "-TRYAGAIN", "-OOM", "repeated", "shared", "sequenced"} {
		require.Positive(t, outcomeCounts[outcome], outcome)
		require.Less(t, outcomeCounts[outcome], outcomeCounts["result"]/4, outcome)
	}
}
