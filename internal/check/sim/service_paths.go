package sim

// ListServicePaths returns the paths that a sweep with Options.UsesService must reach.
func ListServicePaths() []Path {
	paths := []Path{
		pathServiceAck, pathServiceRound, pathServiceRefusal, pathGrantsReopened, pathReaderRound, pathQuorumSharedRead,
		pathSharedLogDeleted, pathUnreleasedSharedLogKept,
		pathSharedBatchSynced, "storage/replaying-entries-of-the-shared-log", "storage/the-machine-service-has-not-synced-a-write-in-time",
	}
	for _, injected := range serviceFaults {
		paths = append(paths, getFaultPath(injected))
	}
	return paths
}

// ListSequencingPaths returns the paths that a sweep with Options.UsesSequencing must reach.
func ListSequencingPaths() []Path {
	return []Path{pathSequencedWrite, pathSequencedDeclined, pathSequencedUncertain, pathSequencedInside}
}
