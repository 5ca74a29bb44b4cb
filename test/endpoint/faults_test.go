package endpoint_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func (f *fixture) pauseLeader() {
	require.NoError(f.t, f.Faults.PauseNodes(f.listLeader()))
	testcluster.WaitForValue(f.t, "true", func() string { return fmt.Sprint(f.Faults.IsPaused(f.leader)) })
}

func (f *fixture) waitForReply(request, expected string) {
	f.t.Helper()
	testcluster.WaitForValue(f.t, expected, func() string { return strings.Fields(f.executeCommand(request))[0] })
}

func TestPausedLeaderIsReadUntilItsLeaseEnds(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault)
	f.pauseLeader()
	pauseTime := clock.System{}.Now().Raw
	f.expectReplies("CLIENT DEFER ON\nDEBIT KEY 1 a\nGET KEY", "OK", "?1", "100", "@1", "UNCERTAIN")
	f.waitForReply("CLIENT DEFER OFF", "OK")
	f.waitForReply("GET KEY", "MOVED")

	intervals, err := fault.ReadServingIntervals(f.Directory.GetNodeDirectory(f.leader.ID))
	require.NoError(t, err)
	servedDuration := intervals[len(intervals)-1].End.Sub(pauseTime)
	require.Positive(t, servedDuration)
	require.Less(t, servedDuration, f.Topology.Timing.ComputeEffectiveLease())
}

func TestReadWithoutClientLeaseNeedsTheNode(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault, "--read-mode", topology.ReadModeClientLease)
	untimed := dialAddress(t, f.getAddress(f.leader.Machine))
	f.pauseLeader()
	f.expectReplies("CLIENT LEASE ON\nCLIENT LEASE ON 4", "ERR on an endpoint,", "ERR on an endpoint,")
	require.NotContains(t, f.executeCommand("CLIENT LEASE ON 0"), ":0")
	f.expectReplies("GET KEY", "100")
	untimed.sendRequests("GET KEY")
	f.expectReplies("CLIENT LEASE OFF\nGET KEY", "[:0 :0 :0 :0]", "TRYAGAIN")
	untimed.expectReplies("", "TRYAGAIN")
}

func TestLeaseIsTimedOnTheClockOfTheNode(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault)
	const skew = 3
	require.NoError(t, f.Faults.ApplyChanges(testcluster.NewContext(t), f.listLeader(), injector.StepClock(injector.BothClocks, time.Hour), injector.SkewClock(injector.BothClocks, skew)))
	f.waitForReply("GET KEY", "100")
	f.pauseLeader()
	time.Sleep(f.Topology.Timing.ComputeEffectiveLease() / (1 + skew))
	f.expectReplies("GET KEY", "TRYAGAIN")
}

func TestPausedEndpointServesNoValueOfAKilledLeader(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault)
	f.expectReplies("GET KEY", "100")
	require.NoError(t, f.Faults.PauseService(f.getInstance()))
	require.NoError(t, f.Faults.KillNodes(testcluster.NewContext(t), f.listLeader()))
	testcluster.WaitForValue(t, "OK", func() string {
		return dialAddress(t, f.WaitForLeader(0).GetClientAddress()).executeCommand("SET KEY 40")
	})
	f.sendRequests("GET KEY")
	require.NoError(t, f.Faults.ResumeService(f.getInstance()))
	require.NotEqual(t, "100", f.readReply())
	f.expectReplies("READONLY", "OK")
	f.waitForReply("GET KEY", "40")
}

func TestKilledEndpointReturns(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault)
	require.NoError(t, f.Faults.KillAndHoldService(testcluster.NewContext(t), f.getInstance()))
	dialAddress(t, f.leader.GetClientAddress()).expectReplies("DEBIT KEY 60 a", "[:1 :40]")
	require.NoError(t, f.Faults.HealService(f.getInstance()))
	f.waitForEndpoint(t).expectReplies("GET KEY", "40")
}

func TestClientCutAppliesToTheEndpoint(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault)
	ctx, nodes := testcluster.NewContext(t), f.Topology.GetMachineNodes(f.leader.Machine)
	require.NoError(t, f.Faults.ApplyChanges(ctx, f.listLeader(), injector.CutClients(true)))
	f.waitForReply("GET KEY", "TRYAGAIN")

	require.NoError(t, f.Faults.ApplyChanges(ctx, nodes, injector.CutClients(true)))
	testcluster.WaitUntil(t, func() error {
		require.NoError(t, f.socket.SetReadDeadline(time.Now().Add(time.Second)))
		f.sendRequests("PING")
		if _, err := f.reader.ReadReplies(f.socket); !errors.Is(err, os.ErrDeadlineExceeded) {
			return errors.New("expected no reply to PING")
		}
		return nil
	})
	require.NoError(t, f.Faults.HealNodes(ctx, nodes))
	f.waitForEndpoint(t).expectReplies("GET KEY", "100")
}

func TestStalledNodeDoesNotFillADeferringConnection(t *testing.T) {
	const readCount = 5 * session.MaxQueuedRequests
	f := startFixture(t, topology.ProfileDefault)
	f.expectReplies("CLIENT DEFER ON\nCLIENT LEASE OFF", "OK", "[:0 :0 :0 :0]")
	f.pauseLeader()
	f.sendRequests(strings.Repeat("GET KEY\n", readCount) + "PING")
	replyCounts := map[byte]int{}
	for reply := f.readReply(); reply != "PONG"; reply = f.readReply() {
		replyCounts[reply[0]]++
	}
	require.Greater(t, replyCounts['?'], session.MaxQueuedRequests, "the reads of a hot key during one slow commit")
	require.Zero(t, replyCounts['@'])
}
