package defect

// SealedDefect weakens one rule of the sealed request IDs.
type SealedDefect string

// The values of Sealed.
const (
	// IDFileOfAnyName accepts the frames of another file of request IDs.
	IDFileOfAnyName SealedDefect = "id-file-of-any-name"
	// IDFilterWithoutParity ignores a flipped bit in the filter of such a file.
	IDFilterWithoutParity SealedDefect = "id-filter-without-parity"
	// DamagedIDPageIsEmpty takes a page that cannot be read for one without the request ID.
	DamagedIDPageIsEmpty SealedDefect = "damaged-id-page-is-empty"
	// SealIgnoresPaymentExpiry drops a sealed set when its last debit expires.
	SealIgnoresPaymentExpiry SealedDefect = "seal-ignores-payment-expiry"
	// SealedIDsOutlivePurge keeps the sealed records of a purged slot.
	SealedIDsOutlivePurge SealedDefect = "sealed-ids-outlive-purge"
	// OldestSealedRecordWins answers from a sealed payment that a later set has replaced.
	OldestSealedRecordWins SealedDefect = "oldest-sealed-record-wins"
	// PinnedLookupMissesNewFile leaves a pinned lookup without the records of a set that gets its file.
	PinnedLookupMissesNewFile SealedDefect = "pinned-lookup-misses-new-file"
	// PrefetchOmitsTarget lets a capture or a void read the page of its target on the event loop.
	PrefetchOmitsTarget SealedDefect = "prefetch-omits-target"
	// SnapshotPrecedesIDFile commits a snapshot before the files that it names are durable.
	SnapshotPrecedesIDFile SealedDefect = "snapshot-precedes-id-file"
	// IDFileUnsynced gives a file of request IDs its name without syncing its data.
	IDFileUnsynced SealedDefect = "id-file-unsynced"
	// ExportOmitsSealedIDs moves slots without their sealed request IDs.
	ExportOmitsSealedIDs SealedDefect = "export-omits-sealed-ids"
)
