package stockclients

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestForeignClusterAtTheFirstSeedIsNotUsedDuringAnOutage(t *testing.T) {
	checkForeignClusterIsNotUsed(t, "127.0.0.1", func(foreign *mockNode, _ []*mockNode) string { return "1 " + foreign.address + "@1 master\n" })
}

func TestForeignClusterOnTheSameMachinesIsNotUsedDuringAnOutage(t *testing.T) {
	checkForeignClusterIsNotUsed(t, "127.0.0.4", func(foreign *mockNode, _ []*mockNode) string {
		return "1 " + foreign.address + "@1 master\n2 127.0.0.1:1@1 slave\n"
	})
}

func TestGeneratedForeignClusterWithNearbyPortsIsNotUsedDuringAnOutage(t *testing.T) {
	checkForeignClusterIsNotUsed(t, "127.0.0.4", func(foreign *mockNode, intended []*mockNode) (members string) {
		ports := map[string]int{foreign.host: foreign.port, "127.0.0.1": 1, "127.0.0.2": intended[0].port, "127.0.0.3": intended[1].port}
		for host, port := range ports {
			members += fmt.Sprintf("1 %s:%d@%d slave\n", host, port, port+len(ports))
		}
		return members
	})
}

// The outage lasts longer than the examples wait for silent seeds. formatMembers returns the foreign CLUSTER NODES.
func checkForeignClusterIsNotUsed(t *testing.T, foreignHost string, formatMembers func(foreign *mockNode, intended []*mockNode) string) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		foreign, members := startMockNode(t, foreignHost), startMockShard(t, 2)
		// Only formatMembers may make a port nearby, and not the kernel's choice.
		for slices.ContainsFunc(members, func(member *mockNode) bool { return max(member.port-foreign.port, foreign.port-member.port) < 2 }) {
			foreign = startMockNode(t, foreignHost)
		}
		getStartTime := sync.OnceValue(time.Now)
		foreign.setScript(func(command []string) string {
			getStartTime()
			if slices.Equal(command, []string{"CLUSTER", "NODES"}) {
				return encodeBulk(formatMembers(foreign, members))
			}
			return map[string]string{"INFO": encodeBulk("cluster_id:red\r\n"), "GET": encodeBulk("foreign")}[command[0]]
		})
		for _, member := range members {
			member.setScript(func([]string) string {
				if time.Since(getStartTime()) < 3*time.Second {
					return closeConnection
				}
				return replyAsLeader
			})
		}
		openStore(foreign, members[0], members[1])
	})
}

func TestStoreStartsWhileMostSeedsAreMembersThatAreDown(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		// Without a member list, the seeds may be aliases.
		for _, hasMemberList := range []bool{true, false} {
			nodes, members := startMockShard(t, 3), ""
			for _, node := range nodes {
				if node.setResult(closeConnection); hasMemberList {
					members += "1 " + node.address + "@1 slave\n"
				}
			}
			nodes[0].setMembers(nodes[0])
			nodes[0].setScript(func(command []string) string {
				if slices.Equal(command, []string{"CLUSTER", "NODES"}) {
					return encodeBulk(members)
				}
				return replyAsLeader
			})
			openStore(nodes...)
		}
	})
}

func TestStoreStartsAfterMostSeedsHaveMovedOffTheirMachines(t *testing.T) {
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		node := startMockShard(t, 1)[0]
		node.setScript(func(command []string) string {
			if slices.Equal(command, []string{"CLUSTER", "NODES"}) {
				return encodeBulk("1 " + node.address + "@1 master\n2 127.0.0.2:1@1 slave\n3 127.0.0.3:1@1 slave\n")
			}
			return replyAsLeader
		})
		openStore(node, &mockNode{address: fmt.Sprint("127.0.0.2:", node.port)}, &mockNode{address: fmt.Sprint("127.0.0.3:", node.port)})
	})
}
