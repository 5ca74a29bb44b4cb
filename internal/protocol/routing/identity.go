package routing

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// ErrWrongNode means that the node at an address is not of the expected cluster or shard.
var ErrWrongNode = errors.New("the node is not of the expected cluster or shard")

// ErrWrongOrigin is the ErrWrongNode of a node that has the expected cluster ID.
var ErrWrongOrigin = fmt.Errorf("%w: its data is from another init or restore", ErrWrongNode)

const (
	// AnyShard is the expected shard of a connection that carries no keyspace command.
	AnyShard = -1
	// zeroOrigin is the origin ID of an empty node, and of a cluster that was created without one.
	zeroOrigin = "0000000000000000"
	// epochSpan is the number of terms in an epoch.
	epochSpan = 1_000_000_000
)

// Identity is what a node states about itself. The fields are empty for a server other than leasekv.
type Identity struct {
	clusterID, shard string
	// origin identifies the init or restore that created the cluster. It is empty while the node has no history.
	origin string
	// backupSource is the ComputeSourceID of the cluster whose backup was restored into the shard, or 0.
	backupSource uint64
	// epoch rises with each restore of the shard on the same machines.
	epoch uint64
	// clockMilliseconds is a reading of the clock of CLIENT DEADLINE, or 0 if the node lacks that command.
	clockMilliseconds int64
	// upstream is the identity of a gateway's cluster. It is nil for a node, and for a gateway of release 0.4.0.
	upstream *Identity
}

// ListIdentityArguments returns the command whose reply ParseIdentity decodes.
func ListIdentityArguments() []string { return []string{"INFO", "cluster", "replication"} }

// ParseIdentity decodes the reply to ListIdentityArguments.
func ParseIdentity(reply resp.Reply) (Identity, error) {
	if reply.Kind == resp.KindError {
		return Identity{}, fmt.Errorf("the server replied %.200q to INFO", reply.Bytes)
	}
	fields := ParseInfoFields(reply.Bytes)
	identity := Identity{clusterID: fields["cluster_id"], shard: fields["shard"], origin: cmp.Or(fields["origin_id"], zeroOrigin)}
	if identity.origin == zeroOrigin && fields["term"] == "0" {
		identity.origin = ""
	}
	var err error
	if identity.backupSource, err = strconv.ParseUint(cmp.Or(fields["backup_source"], "0"), 16, 64); err != nil {
		return Identity{}, fmt.Errorf("backup_source in INFO: %w", err)
	}
	term, err := strconv.ParseUint(cmp.Or(fields["term"], "0"), 10, 64)
	if err != nil {
		return Identity{}, fmt.Errorf("term in INFO: %w", err)
	}
	identity.epoch = term / epochSpan
	if identity.clockMilliseconds, err = strconv.ParseInt(cmp.Or(fields["clock_ms"], "0"), 10, 64); err != nil {
		return Identity{}, fmt.Errorf("clock_ms in INFO: %w", err)
	}
	if text, isGateway := fields[UpstreamField]; isGateway {
		if identity.upstream, err = parseUpstream(text); err != nil {
			return Identity{}, fmt.Errorf("%s in INFO: %w", UpstreamField, err)
		}
	}
	return identity, nil
}

// ParseInfoFields returns the fields in a reply to INFO, by name.
func ParseInfoFields(text []byte) map[string]string {
	fields := map[string]string{}
	for line := range strings.SplitSeq(string(text), "\r\n") {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = value
	}
	return fields
}

// ComputeSourceID identifies a cluster as the source of a backup. The result is stored, and is not 0.
func ComputeSourceID(clusterID, origin string) uint64 {
	hash := sha256.Sum256([]byte(clusterID + "/" + origin))
	return max(binary.LittleEndian.Uint64(hash[:]), 1)
}

// IdentityVerifier accepts only the nodes of one cluster: that of the first identity that it sees.
// It is safe for concurrent use.
type IdentityVerifier struct {
	mutex        sync.Mutex
	clusterID    string
	hasClusterID bool
	// origins holds the first origin and those of FollowRestore. Only the last one is accepted.
	origins []string
	// restoreEpochs holds the newest epoch of the accepted nodes that held a backup.
	restoreEpochs map[restoredShard]uint64
	// upstream verifies the cluster behind gateways. It is nil until one has stated that.
	upstream *IdentityVerifier
}

type restoredShard struct {
	backupSource uint64
	shard        string
}

// NewIdentityVerifier returns a verifier that requires clusterID, unless that is empty.
func NewIdentityVerifier(clusterID string) *IdentityVerifier {
	return &IdentityVerifier{clusterID: clusterID, hasClusterID: clusterID != "", restoreEpochs: map[restoredShard]uint64{}}
}

// PinIncarnation makes a new verifier accept only incarnation, which ParseIncarnation has returned, until FollowRestore.
func (v *IdentityVerifier) PinIncarnation(incarnation string) *IdentityVerifier {
	if incarnation != "" {
		v.origins = []string{incarnation}
	}
	return v
}

// GetIncarnation returns the accepted incarnation, or "" if no node has stated one yet.
func (v *IdentityVerifier) GetIncarnation() string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.origins) == 0 {
		return ""
	}
	return v.origins[len(v.origins)-1]
}

// GetCluster returns what the accepted nodes, or those behind the accepted gateways, have stated. incarnation may be empty.
func (v *IdentityVerifier) GetCluster() (clusterID, incarnation string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.upstream != nil {
		return v.upstream.GetCluster()
	}
	if len(v.origins) > 0 {
		incarnation = v.origins[len(v.origins)-1]
	}
	return v.clusterID, incarnation
}

// VerifySameCluster returns an error if other has accepted another cluster than v. If v has no incarnation yet, it takes that of other.
func (v *IdentityVerifier) VerifySameCluster(other *IdentityVerifier) error {
	other.mutex.Lock()
	identity := Identity{clusterID: other.clusterID}
	if len(other.origins) > 0 {
		identity.origin = other.origins[len(other.origins)-1]
	}
	if other.upstream != nil {
		identity.upstream = new(Identity)
		identity.upstream.clusterID, identity.upstream.origin = other.upstream.GetCluster()
	}
	other.mutex.Unlock()
	if clusterID, _ := v.GetCluster(); identity.origin == "" && identity.clusterID == clusterID {
		return nil
	}
	return v.VerifyIdentity(identity, AnyShard)
}

// ParseIncarnation returns text as nodes state it. An empty text stays empty.
func ParseIncarnation(text string) (string, error) {
	if _, err := strconv.ParseUint(text, 16, 64); text != "" && (err != nil || len(text) != len(zeroOrigin)) {
		return "", fmt.Errorf("incarnation %.64q must be the %d hexadecimal digits of the cluster file", text, len(zeroOrigin))
	}
	return strings.ToLower(text), nil
}

// VerifyIdentity returns an error unless node belongs to the cluster, and to shard or AnyShard.
func (v *IdentityVerifier) VerifyIdentity(node Identity, shard int) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.hasClusterID && len(v.origins) > 0 && node.upstream != nil {
		// The pinned incarnation is that of the cluster behind this gateway.
		upstream := NewIdentityVerifier("").PinIncarnation(v.origins[0])
		if err := upstream.VerifyIdentity(*node.upstream, AnyShard); err != nil {
			return err
		}
		v.upstream, v.origins = upstream, nil
	}
	if !v.hasClusterID && len(v.origins) > 0 && node.origin != v.origins[0] {
		// Only a node of the pinned incarnation may supply the cluster ID.
		return fmt.Errorf("%w: incarnation %s differs from %s", ErrWrongOrigin, cmp.Or(node.origin, zeroOrigin), v.origins[0])
	}
	if !v.hasClusterID {
		v.clusterID, v.hasClusterID = node.clusterID, true
	}
	switch {
	case node.clusterID != v.clusterID:
		return fmt.Errorf("%w: cluster ID %q differs from %q", ErrWrongNode, node.clusterID, v.clusterID)
	case shard != AnyShard && node.clusterID != "" && node.shard != strconv.Itoa(shard):
		return fmt.Errorf("%w: shard %s differs from %d", ErrWrongNode, node.shard, shard)
	case node.origin != "":
		if err := v.verifyOrigin(node); err != nil {
			return err
		}
		return v.verifyUpstream(node.upstream)
	case shard != AnyShard || len(v.origins) > 0:
		// The connection would outlast an init that gives the node another origin.
		return errors.New("the node has not joined a cluster yet")
	}
	return nil
}

func (v *IdentityVerifier) verifyOrigin(node Identity) error {
	if len(v.origins) == 0 {
		v.origins = []string{node.origin}
	}
	if expected := v.origins[len(v.origins)-1]; node.origin != expected {
		return fmt.Errorf("%w: incarnation %s differs from %s", ErrWrongOrigin, node.origin, expected)
	}
	if key := (restoredShard{node.backupSource, node.shard}); node.backupSource != 0 {
		v.restoreEpochs[key] = max(v.restoreEpochs[key], node.epoch)
	}
	return nil
}

// FollowRestore accepts a restored cluster instead of the present one if it has replaced it, and reports
// whether it has. shards holds the identity at each member address of each shard, zero for no answer.
//
// A restored node proves nothing, because a backup can be restored beside its source, and neither does silence.
// So restored nodes must be the majority of one shard, and of each shard in which a node of the present origin answers.
func (v *IdentityVerifier) FollowRestore(shards [][]Identity) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.upstream != nil {
		return v.upstream.FollowRestore(listUpstreams(shards))
	}
	var restoredOrigin string
	for _, members := range shards {
		if origin := v.findRestoredMajority(members); origin != "" {
			restoredOrigin = origin
		} else if slices.ContainsFunc(members, v.hasCurrentOrigin) {
			return false
		}
	}
	if restoredOrigin != "" {
		v.origins = append(v.origins, restoredOrigin)
	}
	return restoredOrigin != ""
}

func (v *IdentityVerifier) hasCurrentOrigin(node Identity) bool {
	return len(v.origins) > 0 && node.clusterID == v.clusterID && node.origin == v.origins[len(v.origins)-1]
}

// isLaterRestore reports whether node holds a backup of an accepted origin, or of the source of one. In the second
// case only its epoch tells it from an earlier restore, whose directories have returned.
func (v *IdentityVerifier) isLaterRestore(node Identity) bool {
	if slices.ContainsFunc(v.origins, func(origin string) bool { return node.backupSource == ComputeSourceID(v.clusterID, origin) }) {
		return true
	}
	hasKnownSource := false
	for key, epoch := range v.restoreEpochs {
		if key == (restoredShard{node.backupSource, node.shard}) {
			return node.epoch > epoch
		}
		hasKnownSource = hasKnownSource || key.backupSource == node.backupSource
	}
	return hasKnownSource && node.epoch > slices.Max(slices.Collect(maps.Values(v.restoreEpochs)))
}

// findRestoredMajority returns the new origin of a majority of members that holds a backup of the cluster, or "".
func (v *IdentityVerifier) findRestoredMajority(members []Identity) string {
	memberCounts := map[string]int{}
	for _, node := range members {
		if node.clusterID != v.clusterID || slices.Contains(v.origins, node.origin) || !v.isLaterRestore(node) {
			continue
		}
		if memberCounts[node.origin]++; memberCounts[node.origin] > len(members)/2 {
			return node.origin
		}
	}
	return ""
}
