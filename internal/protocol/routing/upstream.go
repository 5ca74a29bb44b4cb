package routing

import (
	"errors"
	"fmt"
)

// UpstreamField is the field of INFO in which a gateway states its cluster. It is empty until the gateway has found that.
const UpstreamField = "upstream_cluster"

// upstreamFormat has the origin, the backup source, the epoch and the cluster ID.
const upstreamFormat = "%16s,%x,%d,%q"

func parseUpstream(text string) (*Identity, error) {
	upstream := &Identity{}
	if text == "" {
		return upstream, nil
	}
	_, err := fmt.Sscanf(text, upstreamFormat, &upstream.origin, &upstream.backupSource, &upstream.epoch, &upstream.clusterID)
	return upstream, err
}

// DescribeUpstream returns the value of UpstreamField for the accepted cluster, with its newest restore.
func (v *IdentityVerifier) DescribeUpstream() string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.upstream != nil {
		return v.upstream.DescribeUpstream()
	}
	if len(v.origins) == 0 {
		return ""
	}
	var backupSource, newestEpoch uint64
	for key, epoch := range v.restoreEpochs {
		if epoch >= newestEpoch {
			backupSource, newestEpoch = key.backupSource, epoch
		}
	}
	return fmt.Sprintf(upstreamFormat, v.origins[len(v.origins)-1], backupSource, newestEpoch, v.clusterID)
}

// HasClusterID reports whether the accepted cluster ID is not empty.
func (v *IdentityVerifier) HasClusterID() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.clusterID != ""
}

// verifyUpstream accepts only the first cluster that a gateway has stated. The caller holds the mutex.
func (v *IdentityVerifier) verifyUpstream(upstream *Identity) error {
	switch {
	case upstream == nil, upstream.origin == "" && v.upstream == nil:
		return nil
	case upstream.origin == "":
		return errors.New("the gateway has not found its cluster yet")
	case v.upstream == nil:
		v.upstream = NewIdentityVerifier("")
	}
	return v.upstream.VerifyIdentity(*upstream, AnyShard)
}

// listUpstreams replaces each identity with that of its gateway's cluster, or with the zero value.
func listUpstreams(shards [][]Identity) [][]Identity {
	upstreams := make([][]Identity, len(shards))
	for shard, members := range shards {
		upstreams[shard] = make([]Identity, len(members))
		for index, member := range members {
			if member.upstream != nil {
				upstreams[shard][index] = *member.upstream
			}
		}
	}
	return upstreams
}
