package routing

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// ErrWrongNode means that the node at an address is not of the expected cluster or shard.
var ErrWrongNode = errors.New("the node is not of the expected cluster or shard")

const (
	// AnyShard is the expected shard of a connection that carries no keyspace command.
	AnyShard = -1
	// zeroOrigin is the origin ID of an empty node, and of a cluster that was created without one.
	zeroOrigin = "0000000000000000"
)

// Identity is what a node states about itself. The fields are empty for a server other than leasekv.
type Identity struct {
	clusterID, shard string
	// origin identifies the init or restore that created the cluster. It is empty while the node has no history.
	origin string
	// backupSource is the ComputeSourceID of the cluster whose backup was restored into the shard, or 0.
	backupSource uint64
}

// ListIdentityArguments returns the command whose reply ParseIdentity decodes.
func ListIdentityArguments() []string { return []string{"INFO", "cluster", "replication"} }

// ParseIdentity decodes the reply to ListIdentityArguments.
func ParseIdentity(reply resp.Reply) (Identity, error) {
	if reply.Kind == resp.KindError {
		return Identity{}, fmt.Errorf("the server replied %.200q to INFO", reply.Bytes)
	}
	fields := parseInfoFields(reply.Bytes)
	identity := Identity{clusterID: fields["cluster_id"], shard: fields["shard"], origin: cmp.Or(fields["origin_id"], zeroOrigin)}
	if identity.origin == zeroOrigin && fields["term"] == "0" {
		identity.origin = ""
	}
	var err error
	if identity.backupSource, err = strconv.ParseUint(cmp.Or(fields["backup_source"], "0"), 16, 64); err != nil {
		return Identity{}, fmt.Errorf("backup_source in INFO: %w", err)
	}
	return identity, nil
}

func parseInfoFields(text []byte) map[string]string {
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
	// origins holds the first origin, and those of the clusters that were restored from its backups.
	origins []string
}

// NewIdentityVerifier returns a verifier that requires clusterID, unless that is empty.
func NewIdentityVerifier(clusterID string) *IdentityVerifier {
	return &IdentityVerifier{clusterID: clusterID, hasClusterID: clusterID != ""}
}

// VerifyIdentity returns an error unless node belongs to the cluster, and to shard or AnyShard.
func (v *IdentityVerifier) VerifyIdentity(node Identity, shard int) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.hasClusterID {
		v.clusterID, v.hasClusterID = node.clusterID, true
	}
	switch {
	case node.clusterID != v.clusterID:
		return fmt.Errorf("%w: cluster ID %q differs from %q", ErrWrongNode, node.clusterID, v.clusterID)
	case shard != AnyShard && node.clusterID != "" && node.shard != strconv.Itoa(shard):
		return fmt.Errorf("%w: shard %s differs from %d", ErrWrongNode, node.shard, shard)
	case node.origin != "":
		return v.verifyOrigin(node)
	case shard != AnyShard || len(v.origins) > 0:
		// The connection would outlast an init that gives the node another origin.
		return errors.New("the node has not joined a cluster yet")
	}
	return nil
}

func (v *IdentityVerifier) verifyOrigin(node Identity) error {
	isAccepted := len(v.origins) == 0
	for _, origin := range v.origins {
		if node.origin == origin {
			return nil
		}
		isAccepted = isAccepted || node.backupSource == ComputeSourceID(v.clusterID, origin)
	}
	if !isAccepted {
		return fmt.Errorf("%w: origin ID %s differs from %s, so its data is from another init or restore", ErrWrongNode, node.origin, v.origins[0])
	}
	v.origins = append(v.origins, node.origin)
	return nil
}
