package server

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

type slotMapFormat uint8

const (
	formatSlots slotMapFormat = iota
	formatShards
	formatNodes
)

type slotMapKey struct {
	format  slotMapFormat
	version resp.Version
}

// slotMapCache holds the encoded maps for one version of the hints and one master of this shard.
// Some clients fetch a map after every redirect.
type slotMapCache struct {
	hintVersion uint64
	master      *endpoint
	encodings   map[slotMapKey][]byte
}

// shardView is one shard of the slot map.
type shardView struct {
	slots slot.Set
	term  raft.Term
	// nodes starts with the master. Those after the first onlineCount are unreachable.
	nodes       []*endpoint
	onlineCount int
}

func newSlotMapAnswer(format slotMapFormat) answerFunc {
	return func(c *connection, output []byte, _ [][]byte) ([]byte, error) {
		if c.node == nil {
			return append(output, c.encodeGatewayMap(format)...), nil
		}
		s := c.node.server
		// Only an error makes every client ask another node for the map. Some ignore the address in a redirect.
		if s.isSlotMapOutdated() {
			return nil, codedError(fmt.Sprintf("CLUSTERDOWN node %d is cut off from shard %d: ask another node for the slot map", s.self.id, s.self.shard))
		}
		return append(output, s.getSlotMap(slotMapKey{format, c.version})...), nil
	}
}

func (s *NodeServer) getSlotMap(key slotMapKey) []byte {
	hintVersion, master := s.options.Hints.GetTable().GetVersion(), s.chooseMaster(s.self.shard)
	if s.slotMaps.hintVersion != hintVersion || s.slotMaps.master != master {
		s.slotMaps = slotMapCache{hintVersion: hintVersion, master: master, encodings: map[slotMapKey][]byte{}}
	}
	encoding, isCached := s.slotMaps.encodings[key]
	if !isCached {
		encoding = encodeSlotMap(key, s.slotMap, s.listShards(key.format), s.self)
		s.slotMaps.encodings[key] = encoding
	}
	return encoding
}

func encodeSlotMap(key slotMapKey, slotMap *slot.Map, shards []shardView, self *endpoint) []byte {
	switch key.format {
	case formatSlots:
		return encodeSlots(slotMap, shards, key.version)
	case formatShards:
		return encodeShards(shards, key.version)
	default:
		return encodeNodes(shards, self)
	}
}

// listShards omits no member from formatNodes, in which a starting client looks up its addresses.
func (s *NodeServer) listShards(format slotMapFormat) []shardView {
	views := make([]shardView, len(s.directory.shards))
	for shard, members := range s.directory.shards {
		nodes := []*endpoint{s.chooseMaster(shard)}
		substitution := s.options.Hints.GetTable().GetSubstitution(shard)
		var failed []*endpoint
		for _, member := range members {
			switch {
			case member == nodes[0]:
			case member == s.self || !slices.Contains(substitution.Unreachable, member.id):
				nodes = append(nodes, member)
			case substitution.Substitute == raft.None || format == formatNodes:
				failed = append(failed, member)
			}
		}
		views[shard] = shardView{
			slots: s.slotMap.GetSlots(shard), term: s.options.Hints.GetTable().GetHint(shard).GetTerm(),
			nodes: append(nodes, failed...), onlineCount: len(nodes),
		}
	}
	return views
}

func appendSlotRange(output []byte, slots slot.Range) []byte {
	return resp.AppendInteger(resp.AppendInteger(output, int64(slots.First)), int64(slots.Last))
}

// encodeSlots lists the ranges in slot order. Unless a range's index is the number of its shard and its
// version is 0, its master states them in the metadata map that Redis 7 added to the format.
func encodeSlots(slotMap *slot.Map, shards []shardView, version resp.Version) []byte {
	var entries []byte
	rangeCount := 0
	for _, run := range slotMap.ListRuns() {
		slots, shard := run.Range, run.Shard
		nodes := shards[shard].nodes[:shards[shard].onlineCount]
		entries = appendSlotRange(resp.AppendArrayHeader(entries, 2+len(nodes)), slots)
		for index, node := range nodes {
			if index > 0 || shard == rangeCount && run.Version == 0 {
				entries = appendSlotNode(resp.AppendArrayHeader(entries, 3), node)
				continue
			}
			entries = appendSlotNode(resp.AppendArrayHeader(entries, 4), node)
			if run.Version == 0 {
				entries = resp.AppendMapHeader(entries, version, 1)
			} else {
				entries = appendTextField(resp.AppendMapHeader(entries, version, 2), "version", strconv.FormatUint(run.Version, 10))
			}
			entries = appendTextField(entries, "shard", strconv.Itoa(shard))
		}
		rangeCount++
	}
	return append(resp.AppendArrayHeader(nil, rangeCount), entries...)
}

func appendSlotNode(output []byte, node *endpoint) []byte {
	return resp.AppendBulk(resp.AppendInteger(resp.AppendBulk(output, node.host), int64(node.clientPort)), node.name)
}

func encodeShards(shards []shardView, version resp.Version) []byte {
	output := resp.AppendArrayHeader(nil, len(shards))
	for _, shard := range shards {
		output = resp.AppendBulk(resp.AppendMapHeader(output, version, 2), "slots")
		output = resp.AppendArrayHeader(output, 2*len(shard.slots))
		for _, slots := range shard.slots {
			output = appendSlotRange(output, slots)
		}
		output = resp.AppendArrayHeader(resp.AppendBulk(output, "nodes"), len(shard.nodes))
		nodeRole, health := "master", "online"
		for index, node := range shard.nodes {
			if index == shard.onlineCount {
				health = "fail"
			}
			output = appendTextField(resp.AppendMapHeader(output, version, 7), "id", node.name)
			output = appendIntegerField(output, "port", int64(node.clientPort))
			output = appendTextField(output, "ip", node.host)
			output = appendTextField(output, "endpoint", node.host)
			output = appendTextField(output, "role", nodeRole)
			output = appendIntegerField(output, "replication-offset", 0)
			output = appendTextField(output, "health", health)
			nodeRole = "replica"
		}
	}
	return output
}

func encodeNodes(shards []shardView, self *endpoint) []byte {
	var text []byte
	for _, shard := range shards {
		for index, node := range shard.nodes {
			text = fmt.Appendf(text, "%s %s:%d@%d ", node.name, node.host, node.clientPort, node.peerPort)
			if node == self {
				text = append(text, "myself,"...)
			}
			switch {
			case index == 0:
				text = fmt.Appendf(text, "master - 0 0 %d %s\n", shard.term, strings.TrimSpace("connected "+shard.slots.String()))
			case index >= shard.onlineCount:
				text = fmt.Appendf(text, "slave,fail %s 0 0 %d disconnected\n", shard.nodes[0].name, shard.term)
			default:
				text = fmt.Appendf(text, "slave %s 0 0 %d connected\n", shard.nodes[0].name, shard.term)
			}
		}
	}
	return resp.AppendBulk(nil, text)
}

// IsMaster reports whether this node's slot map names the node itself for its shard.
func (s *NodeServer) IsMaster() bool { return s.chooseMaster(s.self.shard) == s.self }

// countSuspectedSlots counts the slots of the shards whose leader is unknown or silent, according to the hints.
func (s *NodeServer) countSuspectedSlots() (slotCount int) {
	table := s.options.Hints.GetTable()
	for shard := range s.directory.shards {
		if !table.GetHint(shard).HasLeader() || table.GetSubstitution(shard).Substitute != raft.None {
			slotCount += s.slotMap.GetSlots(shard).CountSlots()
		}
	}
	return slotCount
}

// answerClusterInfo always reports ok: some clients use no shard at all while the state is fail.
func answerClusterInfo(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	nodeCount, shardCount, suspectedSlotCount := 1, 1, 0
	if c.node != nil {
		s := c.node.server
		nodeCount, shardCount, suspectedSlotCount = len(s.directory.nodes), len(s.directory.shards), s.countSuspectedSlots()
	}
	return resp.AppendBulk(output, appendInfoFields(nil, []InfoField{
		{"cluster_state", "ok"},
		{"cluster_slots_assigned", slot.Count},
		{"cluster_slots_ok", slot.Count - suspectedSlotCount},
		{"cluster_slots_pfail", suspectedSlotCount},
		{"cluster_slots_fail", 0},
		{"cluster_known_nodes", nodeCount},
		{"cluster_size", shardCount},
	})), nil
}

func answerKeySlot(_ *connection, output []byte, arguments [][]byte) ([]byte, error) {
	return resp.AppendInteger(output, int64(slot.ComputeSlot(arguments[2]))), nil
}

func answerNodeName(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	return resp.AppendBulk(output, c.getOwnEndpoint().name), nil
}

// newFollowerReadsAnswer answers READONLY or READWRITE. Unlike in Redis, a follower's reads are linearizable.
func newFollowerReadsAnswer(isAccepted bool) answerFunc {
	return func(c *connection, output []byte, _ [][]byte) ([]byte, error) {
		c.setFollowerReads(isAccepted)
		return resp.AppendSimpleString(output, "OK"), nil
	}
}

func (c *connection) setFollowerReads(isAccepted bool) {
	if c.node != nil {
		c.node.SetFollowerReads(isAccepted)
	}
}
