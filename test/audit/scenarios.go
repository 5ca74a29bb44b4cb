package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// roles selects nodes of each shard of a group: index 0 is the leader, and 1 to 4 are followers.
type roles []int

var leaderRole, allRoles = roles{0}, roles{0, 1, 2, 3, 4}

// group is the set of shards that run one scenario together. After an error its methods do nothing.
type group struct {
	*audit
	ctx   context.Context
	nodes map[*shardRecord][]nodeID
	err   error
}

type scenario struct {
	name string
	run  func(*group)
}

var scenarios = []scenario{
	{"cut-leader", cutLeader},
	{"wipe", func(g *group) { loseDisk(g, os.RemoveAll) }},
	{"kill-minority", killMinority},
	{"late-acks", delayAcknowledgements},
	{"old-copy", func(g *group) { loseDisk(g, restoreDirectory) }},
	{"pause-leader", pauseLeader},
	{"skew-clocks", skewClocks},
	{"cut-majority", cutMajority},
	{"bit-flip", func(g *group) { loseDisk(g, flipBit) }},
	{"crash-loop", crashRepeatedly},
	{"recover", recoverFromMinority},
}

// selectScenarios returns the candidates in the comma-separated names, or all if that is empty.
func selectScenarios(candidates []scenario, names string) []scenario {
	return slices.DeleteFunc(slices.Clone(candidates), func(s scenario) bool { return names != "" && !slices.Contains(strings.Split(names, ","), s.name) })
}

func cutLeader(g *group) {
	g.injectFault(leaderRole, "isolate")
	start := getInstant()
	g.sleepTimeouts(1.5)
	g.recordExclusion(leaderRole, start, g.effectiveLease, promiseRefusal)
}

func killMinority(g *group) {
	g.injectFault(roles{0, 1}, "disk", "--drop-unsynced")
	g.injectFault(roles{0, 1}, "kill", "--hold")
	g.sleepTimeouts(1.5)
}

// delayAcknowledgements lets acknowledgements reach a lagging leader after it can no longer send.
func delayAcknowledgements(g *group) {
	g.injectFault(leaderRole, "lag", "--delay", g.scaleTimeout(0.03).String())
	g.injectFault(leaderRole, "link", "--direction", "in", "--delay", g.scaleTimeout(0.3).String())
	g.sleepTimeouts(0.5)
	g.injectFault(leaderRole, "isolate", "--direction", "out")
	start := getInstant()
	g.sleepTimeouts(1.5)
	g.recordExclusion(leaderRole, start, g.effectiveLease, promiseRefusal)
}

// pauseLeader resumes a deposed leader that cannot learn of its successor.
func pauseLeader(g *group) {
	g.injectFault(leaderRole, "isolate")
	start := getInstant()
	g.injectFault(leaderRole, "pause")
	g.sleepTimeouts(1.3)
	g.injectFault(leaderRole, "resume")
	g.sleepTimeouts(0.4)
	g.recordExclusion(leaderRole, start, g.effectiveLease, promiseRefusal)
}

// skewClocks stretches the leader's lease and shortens the promises, up to the documented bounds.
// Quorum reads have no such bounds, so there the leader's clocks stand still throughout.
func skewClocks(g *group) {
	g.injectFault(leaderRole, "clock", fmt.Sprint("--skew=", -maxClockDrift))
	g.injectFault(roles{1, 2, 3, 4}, "clock", fmt.Sprint("--skew=", maxClockDrift))
	g.injectFault(leaderRole, "isolate")
	start := getInstant()
	if g.readMode == quorumReadMode {
		g.injectFault(leaderRole, "clock", "--freeze")
	} else if g.clockFreeze > 0 {
		g.injectFault(leaderRole, "clock", "--freeze")
		sleepFor(g.ctx, start+g.clockFreeze-getInstant())
		g.injectFault(leaderRole, "clock", "--freeze=false")
		g.logf("clocks were frozen for at most %v", getInstant()-start)
	}
	allowance := g.getDriftedLease()
	if g.readMode != quorumReadMode {
		allowance += getInstant() - start
	}
	g.sleepTimeouts(1.4)
	g.recordExclusion(leaderRole, start, allowance, promiseRefusal)
}

func cutMajority(g *group) {
	outageStart := getInstant()
	g.injectFault(roles{0, 1}, "isolate")
	g.injectFault(roles{2, 3}, "isolate")
	start := getInstant()
	g.sleepTimeouts(1.3)
	g.recordExclusion(allRoles, start, g.effectiveLease, promiseRefusal)
	g.endOutage(outageStart)
}

// crashRepeatedly kills nodes without holding them, on links that lose, reorder and duplicate messages.
func crashRepeatedly(g *group) {
	g.injectFault(allRoles, "disk", "--drop-unsynced")
	g.injectFault(allRoles, "link", "--loss", "0.02", "--duplicate", "0.05", "--reorder", "5ms")
	for _, faultedRoles := range []roles{{0}, {1, 2}, {3, 4}} {
		g.injectFault(faultedRoles, "kill")
		g.sleepTimeouts(0.5)
	}
}

// loseDisk lets only nodes 0, 1 and 2 store some writes, damages node 2, and then connects it with
// nodes 3 and 4 alone. That majority lacks the writes, so it must not elect a leader.
func loseDisk(g *group, damageDirectory func(string) error) {
	faultedRole := roles{2}
	g.injectFault(faultedRole, "kill", "--hold")
	g.modifyDirectories(faultedRole, saveDirectory)
	g.injectFault(faultedRole, "heal")
	g.waitForDebits()
	outageStart := getInstant()
	g.injectFault(roles{3, 4}, "isolate")
	g.waitForDebits()
	g.injectFault(roles{0, 1}, "isolate")
	g.injectFault(faultedRole, "kill", "--hold")
	g.modifyDirectories(faultedRole, damageDirectory)
	earlierWinCounts := g.countElectionsWon(roles{3, 4})
	start := getInstant()
	g.injectFault(roles{2, 3, 4}, "heal")
	// A restarted node stops comparing its log with its peers' after 1.6 election timeouts.
	g.sleepTimeouts(2)
	for node, winCount := range g.countElectionsWon(roles{2, 3, 4}) {
		if winCount > earlierWinCounts[node] {
			g.report.addViolation(promiseRecovery, "node %d won an election after %v, which needed the vote of a node with a bad disk", node, start)
		}
	}
	g.recordExclusion(roles{2, 3, 4}, start, 0, promiseRecovery)
	g.endOutage(outageStart)
}

// recoverFromMinority wipes three followers. The former leader holds every acknowledged write and the other
// survivor does not, so the shard must stop, and leasekv recover must continue the right log and lose nothing.
func recoverFromMinority(g *group) {
	outageStart := getInstant()
	g.injectFault(roles{1}, "isolate")
	g.waitForDebits()
	g.injectFault(roles{2, 3, 4}, "kill", "--hold")
	start := getInstant()
	g.modifyDirectories(roles{2, 3, 4}, os.RemoveAll)
	g.injectFault(roles{2, 3, 4}, "heal")
	g.sleepTimeouts(1.2)
	g.recordExclusion(allRoles, start, g.effectiveLease, promiseRecovery)
	arguments := []string{"recover", "--force", "--timeout", settleTimeout.String()}
	for record := range g.nodes {
		arguments = append(arguments, "--shard", strconv.Itoa(record.index))
	}
	g.injectFault(roles{1}, "heal")
	g.runStep(arguments...)
	g.endOutage(outageStart)
}

// countElectionsWon returns the number of elections that the current process of each target has won.
func (g *group) countElectionsWon(targets roles) map[nodeID]int {
	var status clusterStatus
	if g.err == nil {
		status, g.err = g.cluster.getStatus(g.ctx)
	}
	winCounts := map[nodeID]int{}
	for _, shard := range status.Shards {
		nodes, isInGroup := g.nodes[g.records[shard.Shard]]
		for _, member := range shard.Members {
			if !isInGroup || !slices.Contains(targets.selectNodes(nodes), member.ID) {
				continue
			}
			if member.Status == nil {
				g.err = fmt.Errorf("node %d did not report its status", member.ID)
				return nil
			}
			winCounts[member.ID] = member.Status.Metrics.Events["election-won"]
		}
	}
	return winCounts
}

func saveDirectory(directory string) error {
	return errors.Join(os.RemoveAll(directory+".copy"), exec.Command("cp", "-a", directory, directory+".copy").Run())
}

func restoreDirectory(directory string) error {
	return exec.Command("cp", "-a", directory+".copy/.", directory).Run()
}

// flipBit damages the first batch of each log segment, and keeps the rest of the file.
func flipBit(directory string) error {
	const firstPayloadOffset = 4096 + 40
	paths, _ := filepath.Glob(filepath.Join(directory, "segment-*"))
	if len(paths) == 0 {
		return fmt.Errorf("%s has no segment", directory)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if len(content) > firstPayloadOffset {
			content[firstPayloadOffset] ^= 1
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func (r roles) selectNodes(nodes []nodeID) (selected []nodeID) {
	for _, role := range r {
		selected = append(selected, nodes[role])
	}
	return selected
}

func (g *group) injectFault(targets roles, arguments ...string) {
	if g.err != nil {
		return
	}
	var ids []string
	for _, nodes := range g.nodes {
		for _, node := range targets.selectNodes(nodes) {
			ids = append(ids, strconv.Itoa(int(node)))
		}
	}
	g.err = g.runCommand(g.ctx, slices.Concat([]string{"fault"}, arguments, []string{"--node", strings.Join(ids, ",")})...)
}

func (g *group) modifyDirectories(targets roles, modify func(string) error) {
	for _, nodes := range g.nodes {
		for _, node := range targets.selectNodes(nodes) {
			if g.err == nil {
				g.err = modify(g.cluster.getNodeDirectory(node))
			}
		}
	}
}

func (g *group) sleepTimeouts(count float64) {
	if g.err == nil && !sleepFor(g.ctx, g.scaleTimeout(count)) {
		g.err = g.ctx.Err()
	}
}

// waitForDebits returns once each shard of the group, or else of the cluster, has acknowledged a debit that was first sent after the call.
func (g *group) waitForDebits() {
	start := getInstant()
	for _, record := range g.records {
		if _, isInGroup := g.nodes[record]; g.err != nil || !isInGroup && len(g.nodes) > 0 {
			continue
		}
		g.err = waitUntil(g.ctx, fmt.Sprint("a debit of shard ", record.index), func() (isAcknowledged bool) {
			record.updateLocked(func() {
				isAcknowledged = len(record.debits) > 0 && record.debits[len(record.debits)-1].start > start
			})
			return isAcknowledged
		})
	}
}

// recordExclusion states that the nodes have been unable to reach a majority from start until now.
func (g *group) recordExclusion(targets roles, start instant, leaseAllowance time.Duration, p promise) {
	if g.err != nil {
		return
	}
	for record, nodes := range g.nodes {
		record.exclusions = append(record.exclusions, exclusion{span{start, getInstant()}, targets.selectNodes(nodes), leaseAllowance, p})
	}
}

// endOutage heals all nodes, and states that a majority may have been missing from start until then.
func (g *group) endOutage(start instant) {
	g.injectFault(allRoles, "heal")
	for record := range g.nodes {
		record.outages = append(record.outages, span{start, getInstant()})
	}
}
