//go:build defects

package defect

import "maps"

var (
	// GrantUnnamed omits the open grant from the batches of a node's own log.
	GrantUnnamed bool
	// PublishBeforeSync lets the machine service publish records before it has synced them.
	PublishBeforeSync bool
	// CheckpointOmitsEntries writes a batch without the entries that the node has consumed from a grant.
	CheckpointOmitsEntries bool
	// SharedRecordsDropped discards records of the shared log that no checkpoint covers.
	SharedRecordsDropped bool
	// SharedBootRecordIgnored accepts a shared log that ends before the batch in its boot record.
	SharedBootRecordIgnored bool
	// LostSharedLogIgnored starts without a recovery although the named shared log is missing or damaged.
	LostSharedLogIgnored bool
)

// An initializer of a variable runs before the init function that reads Switches.
var _ = addSwitches(map[string]*bool{
	"grant-unnamed":              &GrantUnnamed,
	"publish-before-sync":        &PublishBeforeSync,
	"checkpoint-omits-entries":   &CheckpointOmitsEntries,
	"shared-records-dropped":     &SharedRecordsDropped,
	"shared-boot-record-ignored": &SharedBootRecordIgnored,
	"lost-shared-log-ignored":    &LostSharedLogIgnored,
})

func addSwitches(added map[string]*bool) bool {
	maps.Copy(Switches, added)
	return true
}
