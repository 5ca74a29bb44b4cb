package replica

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ErrFeatureVersion is the refusal of a command that some member could not apply. It was not executed.
var ErrFeatureVersion = raft.ErrFeatureVersion

// GetFeatureVersion returns the committed feature version of the shard.
func (r *Replica) GetFeatureVersion() raft.FeatureVersion { return r.core.GetFeatureVersion() }

func (r *Replica) checkCommandVersion(command []byte) error {
	if r.isAwaitingFeed() {
		return ErrThrottled
	}
	if required, current := kv.GetRequiredVersion(command), r.core.GetFeatureVersion(); required > current {
		return fmt.Errorf("%w: the command needs feature version %d, and this shard has %d until all of its members run a newer release",
			ErrFeatureVersion, required, current)
	}
	return nil
}
