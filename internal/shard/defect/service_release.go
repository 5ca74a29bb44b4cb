//go:build !defects

package defect

// The switches of the machine service's write path. See service_planted.go for the effect of each.
const (
	GrantUnnamed            = false
	PublishBeforeSync       = false
	CheckpointOmitsEntries  = false
	SharedRecordsDropped    = false
	SharedBootRecordIgnored = false
	LostSharedLogIgnored    = false
)
