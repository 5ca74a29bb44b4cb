//go:build defects

package defect

var (
	// CancelSkipsFence ends a cancelled change without a new revision of its shard.
	CancelSkipsFence bool
	// OlderLayoutRecorded lets the report of a lagging node replace a newer layout in the document.
	OlderLayoutRecorded bool
	// LostTargetKept continues a change whose target lists a node that its shard has removed.
	LostTargetKept bool
	// PlanOverwritesPlan lets a plan take a shard to which another is about to add a node.
	PlanOverwritesPlan bool
	// GroupEpochUnchecked lets a shard accept the steps of an earlier configuration group, or of none.
	GroupEpochUnchecked bool
	// RecoveryKeepsPlans continues the plans of an outdated document in a new epoch.
	RecoveryKeepsPlans bool
	// RecoveryReusesIDs skips no node IDs in a new epoch.
	RecoveryReusesIDs bool
	// DocumentRevisionUnchecked stores a document whatever revision it was derived from.
	DocumentRevisionUnchecked bool
	// UsersConfirmedAlone lets a node admit its users without a majority. Only tests with processes detect it and the next one.
	UsersConfirmedAlone bool
	// LaterUsersIgnored counts a peer with later users as agreeing.
	LaterUsersIgnored bool
)

// ConfigurationSwitches is Switches for the defects that the simulation of plans detects.
var ConfigurationSwitches = map[string]*bool{
	"cancel-skips-fence":          &CancelSkipsFence,
	"older-layout-recorded":       &OlderLayoutRecorded,
	"lost-target-kept":            &LostTargetKept,
	"plan-overwrites-plan":        &PlanOverwritesPlan,
	"group-epoch-unchecked":       &GroupEpochUnchecked,
	"recovery-keeps-plans":        &RecoveryKeepsPlans,
	"recovery-reuses-ids":         &RecoveryReusesIDs,
	"document-revision-unchecked": &DocumentRevisionUnchecked,
}
