package storage

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/raft"
)

// checkFeatureVersion returns ErrUnknownVersion if this build cannot apply a log of the given version.
func checkFeatureVersion(version raft.FeatureVersion) error {
	if err := raft.NewestFeatureVersion.CheckSupport(version); err != nil {
		return fmt.Errorf("%w: %w", ErrUnknownVersion, err)
	}
	return nil
}
