//go:build !defects

package defect

// The switches of the configuration group. See configuration_planted.go for the effect of each.
const (
	CancelSkipsFence          = false
	OlderLayoutRecorded       = false
	LostTargetKept            = false
	PlanOverwritesPlan        = false
	GroupEpochUnchecked       = false
	RecoveryKeepsPlans        = false
	RecoveryReusesIDs         = false
	DocumentRevisionUnchecked = false
	UsersConfirmedAlone       = false
	LaterUsersIgnored         = false
)
