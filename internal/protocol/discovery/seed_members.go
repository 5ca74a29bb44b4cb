package discovery

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// memberList is the reply to CLUSTER NODES. Unlike a slot map, it includes the unreachable members.
type memberList string

func fetchMemberList(ctx context.Context, node *respconn.Conn) (memberList, error) {
	reply, err := node.Execute(ctx, "CLUSTER", "NODES")
	return memberList(reply.Bytes), err
}

func (m memberList) containsAddress(address string) bool {
	return strings.Contains(string(m), " "+strings.NewReplacer("[", "", "]", "").Replace(address)+"@")
}

// mayHaveMoved reports whether address is on a machine of the cluster, from which a change of members may have
// moved its node. That proves nothing if each of responding is on the same host, as with two local clusters.
func (m memberList) mayHaveMoved(address string, responding []string) bool {
	host, port, _ := net.SplitHostPort(address)
	return strings.Contains(string(m), " "+host+":") && m.mayHaveUsedPort(port) &&
		slices.ContainsFunc(responding, func(seed string) bool { return parseHost(seed) != host })
}

// portsPattern matches the client port and the peer port of a member.
var portsPattern = regexp.MustCompile(`:(\d+)@(\d+)`)

// mayHaveUsedPort reports whether port may be that of a former member. A generated cluster file of N nodes has consecutive
// client ports, and peer ports that are N higher. If that still holds for N members, no node has moved.
func (m memberList) mayHaveUsedPort(port string) bool {
	number, _ := strconv.Atoi(port)
	matches := portsPattern.FindAllStringSubmatch(string(m), -1)
	isNearby, isAsGenerated := false, true
	for _, match := range matches {
		clientPort, _ := strconv.Atoi(match[1])
		peerPort, _ := strconv.Atoi(match[2])
		isNearby = isNearby || max(number-clientPort, clientPort-number) < len(matches)
		isAsGenerated = isAsGenerated && peerPort == clientPort+len(matches)
	}
	return isNearby && !isAsGenerated
}

// verifyMembers fails unless seed lists each of addresses as a member.
func verifyMembers(ctx context.Context, seed *respconn.Conn, addresses []string) error {
	members, err := fetchMemberList(ctx, seed)
	if err != nil {
		return err
	}
	for _, address := range addresses {
		if !members.containsAddress(address) {
			return fmt.Errorf("CLUSTER NODES does not list %s", address)
		}
	}
	return nil
}

// checkSilentSeeds fails if a majority of Options.Addresses has not answered, and is not in the cluster of table. They may
// be the intended cluster in an outage. With ClusterID, only a restored copy could be mistaken for it.
func (t *Tracker) checkSilentSeeds(ctx context.Context, table *routing.Table, silent []string) error {
	seeds := t.options.Addresses
	if 2*len(silent) <= len(seeds) {
		return nil
	}
	responding := slices.DeleteFunc(slices.Clone(seeds), func(seed string) bool { return slices.Contains(silent, seed) })
	members, err := QueryFirstNode(ctx, t, append(responding, table.Shards[0].Addresses...), func(ctx context.Context, node *respconn.Conn) (memberList, error) {
		if identity, err := fetchIdentity(ctx, node); err != nil || t.options.ClusterID != "" && !identity.HoldsBackup() {
			return "", err
		}
		return fetchMemberList(ctx, node)
	})
	if err != nil {
		return err
	}
	unknown := slices.DeleteFunc(silent, func(address string) bool {
		// An alias or a proxy is in no list. So absence counts only if a seed of the same form is listed.
		isComparable := func(seed string) bool {
			return members.containsAddress(seed) && hasHostName(seed) == hasHostName(address)
		}
		return members.containsAddress(address) || members.mayHaveMoved(address, responding) || !slices.ContainsFunc(seeds, isComparable)
	})
	if 2*len(unknown) <= len(seeds) {
		return nil
	}
	return fmt.Errorf("%w: %s do not answer and are not members of the cluster at %s: remove them if they are retired",
		routing.ErrWrongNode, strings.Join(unknown, ", "), strings.Join(responding, ", "))
}

// parseHost returns "" for an invalid address.
func parseHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func hasHostName(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err != nil
}
