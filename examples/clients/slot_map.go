package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const slotCount = 16384

var (
	identityPattern = regexp.MustCompile(`(?m)^(cluster_id|origin_id):.*`)
	portsPattern    = regexp.MustCompile(`:(\d+)@(\d+)`)
)

type slotMap struct {
	// identity differs between clusters, and between a cluster and its restored copy.
	identity string
	shards   []shard
}

type shard struct {
	firstSlot, lastSlot int64
	addresses           []string // the leader first
}

// computeSlot returns the CRC-16/XMODEM of key, or of its hash tag, modulo slotCount.
func computeSlot(key string) int64 {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, isClosed := strings.Cut(rest, "}"); isClosed && tag != "" {
		key = tag
	}
	var checksum uint16
	for _, character := range []byte(key) {
		checksum ^= uint16(character) << 8
		for range 8 {
			checksum = checksum<<1 ^ 0x1021*(checksum>>15)
		}
	}
	return int64(checksum % slotCount)
}

func (m *slotMap) findShard(key string) shard {
	slot := computeSlot(key)
	for _, shard := range m.shards {
		if shard.firstSlot <= slot && slot <= shard.lastSlot {
			return shard
		}
	}
	return shard{}
}

func (m *slotMap) listAddresses() (addresses []string) {
	for _, shard := range m.shards {
		addresses = append(addresses, shard.addresses...)
	}
	return addresses
}

// canReplace accepts another identity only at most of the addresses of a previous shard, as after a restore on
// the same machines. A restored copy or another cluster can answer at a single reused address.
func (m *slotMap) canReplace(previous *slotMap) bool {
	if m.identity == previous.identity {
		return true
	}
	addresses, members := m.listAddresses(), previous.shards[0].addresses
	missing := slices.DeleteFunc(slices.Clone(members), func(address string) bool { return slices.Contains(addresses, address) })
	return 2*len(missing) < len(members)
}

// seedComparison chooses the first slot map, because a reused address can lead to another cluster or a restored copy.
type seedComparison struct {
	seeds []string
	// identities maps each address that has answered to its identity.
	identities   sync.Map
	getStartTime func() time.Time
}

func newSeedComparison(seeds []string) *seedComparison {
	return &seedComparison{seeds: seeds, getStartTime: sync.OnceValue(time.Now)}
}

// checkSlotMap accepts a cluster that most seeds belong to. If half do, or the seeds are aliases or have moved off
// its other machines, it must be the only one that answers within attemptTimeout.
func (c *seedComparison) checkSlotMap(ctx context.Context, connections *connectionSet, address string, fetched *slotMap) error {
	// Unlike the slot map, this includes the unreachable members.
	members, err := connections.executeCommand(ctx, address, "CLUSTER", "NODES")
	if err != nil {
		return err
	}
	matchCount, movedCount, isAnyListed, hasConflict := 0, 0, false, false
	respondingHost, _, _ := net.SplitHostPort(address)
	for _, seed := range c.seeds {
		isListed := strings.Contains(fmt.Sprint(members), " "+strings.NewReplacer("[", "", "]", "").Replace(seed)+"@")
		identity, hasAnswered := c.identities.Load(seed)
		if identity == fetched.identity || isListed {
			matchCount++
		} else if host, port, _ := net.SplitHostPort(seed); host != respondingHost && mayHaveMoved(host, port, fmt.Sprint(members)) {
			movedCount++
		}
		isAnyListed, hasConflict = isAnyListed || isListed, hasConflict || hasAnswered && !isListed && identity != fetched.identity
	}
	isUndecidable := 2*(matchCount+movedCount) >= len(c.seeds) || !isAnyListed
	if 2*matchCount > len(c.seeds) || isUndecidable && !hasConflict && time.Since(c.getStartTime()) >= attemptTimeout {
		return nil
	}
	return fmt.Errorf("only %d of %d seeds belong to the cluster at %s: remove retired ones", matchCount, len(c.seeds), address)
}

// mayHaveMoved reports whether host and port may be those of a former member. A generated cluster file of N nodes has
// consecutive client ports, and peer ports that are N higher. If that still holds for N members, no node has moved.
func mayHaveMoved(host, port, members string) bool {
	number, _ := strconv.Atoi(port)
	matches := portsPattern.FindAllStringSubmatch(members, -1)
	isNearby, isAsGenerated := false, true
	for _, match := range matches {
		clientPort, _ := strconv.Atoi(match[1])
		peerPort, _ := strconv.Atoi(match[2])
		isNearby = isNearby || max(number-clientPort, clientPort-number) < len(matches)
		isAsGenerated = isAsGenerated && peerPort == clientPort+len(matches)
	}
	return strings.Contains(members, " "+host+":") && isNearby && !isAsGenerated
}

func fetchSlotMap(ctx context.Context, connections *connectionSet, address string, comparison *seedComparison) (*slotMap, error) {
	info, err := connections.executeCommand(ctx, address, "INFO", "cluster")
	if err != nil {
		return nil, err
	}
	result := &slotMap{identity: parseIdentity(info)}
	comparison.identities.Store(address, result.identity)
	reply, err := connections.executeCommand(ctx, address, "CLUSTER", "SLOTS")
	if err != nil {
		// A node that is cut off from its shard refuses the map, but redirects a key of another shard.
		if _, redirect := connections.executeCommand(ctx, address, "EXISTS", fmt.Sprint(rand.Int())); parseRedirect(redirect) != "" {
			err = redirect
		}
		return nil, err
	}
	entries, _ := reply.([]any)
	for _, entry := range entries {
		if shard, isValid := parseShard(entry); isValid {
			result.shards = append(result.shards, shard)
		}
	}
	if len(entries) == 0 || len(result.shards) < len(entries) {
		return nil, fmt.Errorf("%s returned an invalid slot map", address)
	}
	return result, nil
}

func parseIdentity(info any) string {
	return fmt.Sprint(identityPattern.FindAllString(fmt.Sprint(info), -1))
}

func parseShard(entry any) (result shard, isValid bool) {
	fields, _ := entry.([]any)
	if len(fields) < 3 {
		return result, false
	}
	result.firstSlot, _ = fields[0].(int64)
	result.lastSlot, isValid = fields[1].(int64)
	for _, field := range fields[2:] {
		node, _ := field.([]any)
		if len(node) < 2 {
			return result, false
		}
		result.addresses = append(result.addresses, net.JoinHostPort(fmt.Sprint(node[0]), fmt.Sprint(node[1])))
	}
	return result, isValid
}
