package raft

// GetFeatureVersionAt returns the feature version that holds from the entry at index on, which must be in the log.
func (c *Core) GetFeatureVersionAt(index Index) FeatureVersion {
	return c.log.registries.getValueAt(index).FeatureVersion
}

// GetFeatureVersion returns the feature version that the entry records, or FeatureVersionBase if it has no Registry.
func (e *Entry) GetFeatureVersion() FeatureVersion {
	if !e.hasRegistry() {
		return FeatureVersionBase
	}
	registry, _ := decodeRegistry(e.Data) // The decoder of the entry has validated it.
	return registry.FeatureVersion
}
