package storage

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// GetSupportedFeatureVersion returns Options.FeatureVersion or its default.
func (s *Store) GetSupportedFeatureVersion() raft.FeatureVersion {
	if s.options.FeatureVersion == nil {
		return raft.NewestFeatureVersion
	}
	return *s.options.FeatureVersion
}

// checkFeatureVersion returns ErrUnknownVersion if this build cannot apply a log of the given version.
func (s *Store) checkFeatureVersion(version raft.FeatureVersion) error {
	if err := s.GetSupportedFeatureVersion().CheckSupport(version); err != nil {
		return fmt.Errorf("%w: %w", ErrUnknownVersion, err)
	}
	return nil
}
