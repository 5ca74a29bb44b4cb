package transport

import (
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const helloMagic = "leasekv"

// supportedVersions are the versions of the peer protocol that this build speaks. A connection
// uses the highest version that both nodes support.
var supportedVersions = versionRange{lowest: raft.OldestProtocolVersion, highest: raft.NewestProtocolVersion}

type versionRange struct{ lowest, highest raft.ProtocolVersion }

// rank orders the connections between two nodes. Both use the rank in the hello of the node with
// the lower ID, so they agree on the connection to keep. A connection is closed only in favour of
// one that the other node prefers too, so simultaneous dials cannot livelock.
type rank struct {
	// incarnation is random for each process, and sequence counts its hellos.
	incarnation, sequence uint64
}

// canReplace reports whether a connection that has just completed its handshake replaces one of
// rank other. Different incarnations mean that the other connection's process has ended or
// been replaced (link.checkReplacement).
func (r rank) canReplace(other rank) bool {
	return r.incarnation != other.incarnation || r.sequence > other.sequence
}

// hello is the first frame of each side. The dialer sends it first.
type hello struct {
	versions versionRange
	sender   Identity
	receiver raft.NodeID
	rank     rank
	// generation is that of the sender's directory.
	generation raft.Generation
	// retention is the sender's Options.RequestIDRetention.
	retention time.Duration
	// directoryID identifies the sender's data directory.
	directoryID string
}

// taggedHelloFields end a hello.
var taggedHelloFields = wire.TaggedFields[hello]{}

func appendHello(buffer []byte, h hello) []byte {
	buffer = append(buffer, helloMagic...)
	buffer = wire.AppendUint(buffer, h.versions.lowest)
	buffer = wire.AppendUint(buffer, h.versions.highest)
	buffer = wire.AppendBytes(buffer, h.sender.ClusterID)
	buffer = wire.AppendUint(buffer, h.sender.Shard)
	buffer = wire.AppendUint(buffer, h.sender.ID)
	buffer = wire.AppendUint(buffer, h.receiver)
	buffer = wire.AppendUint(buffer, h.rank.incarnation)
	buffer = wire.AppendUint(buffer, h.rank.sequence)
	buffer = raft.AppendGeneration(buffer, h.generation)
	buffer = wire.AppendUint(buffer, h.retention)
	buffer = wire.AppendBytes(buffer, h.directoryID)
	return appendHelloChecksum(taggedHelloFields.AppendFields(buffer, &h))
}

// decodeHello reads only the fields that all releases share if the sender has no supported version.
func decodeHello(data []byte) (hello, error) {
	reader := wire.NewReader(data)
	if string(reader.ReadFixed(len(helloMagic))) != helloMagic {
		reader.Fail("hello does not start with %q", helloMagic)
	}
	var h hello
	h.versions = versionRange{lowest: raft.ProtocolVersion(reader.ReadUint()), highest: raft.ProtocolVersion(reader.ReadUint())}
	h.sender.ClusterID = string(reader.ReadBytes())
	h.sender.Shard = int(reader.ReadBounded(math.MaxInt32))
	h.sender.ID = raft.ReadNodeID(&reader)
	h.receiver = raft.ReadNodeID(&reader)
	h.rank = rank{incarnation: reader.ReadUint(), sequence: reader.ReadUint()}
	if h.versions.highest < raft.OldestProtocolVersion {
		return h, reader.Err()
	}
	h.generation = raft.ReadGeneration(&reader)
	h.retention, h.directoryID = time.Duration(reader.ReadBounded(math.MaxInt64)), string(reader.ReadBytes())
	taggedHelloFields.ReadFields(&reader, &h)
	return h, reader.Err()
}

// negotiateVersion returns the highest version in both ranges.
func negotiateVersion(local, remote versionRange) (raft.ProtocolVersion, error) {
	version := min(local.highest, remote.highest)
	if version < max(local.lowest, remote.lowest) {
		return 0, fmt.Errorf("protocol versions %d to %d do not overlap the supported %d to %d: a rolling upgrade must start from release 0.5.0, and pass through each later one",
			remote.lowest, remote.highest, local.lowest, local.highest)
	}
	return version, nil
}

// checkIdentity returns the cause for which local refuses the hello. The expected peer is nil if
// the sender is unknown.
func (h hello) checkIdentity(local Identity, expected *Peer) error {
	switch sender := h.sender; {
	case sender.ClusterID != local.ClusterID:
		return fmt.Errorf("cluster ID %q differs from the expected %q", sender.ClusterID, local.ClusterID)
	case h.receiver != local.ID:
		return fmt.Errorf("node ID %d was addressed, but this is node %d", h.receiver, local.ID)
	case expected == nil:
		return fmt.Errorf("node ID %d is not a peer of node %d", sender.ID, local.ID)
	case sender.ID != expected.ID:
		return fmt.Errorf("node ID %d differs from the expected %d", sender.ID, expected.ID)
	case sender.Shard != expected.Shard:
		return fmt.Errorf("shard %d of node %d differs from the expected %d", sender.Shard, sender.ID, expected.Shard)
	}
	return nil
}
