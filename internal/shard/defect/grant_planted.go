//go:build defects

package defect

var (
	// ServiceCommitUnstored adds no record for the last commit of a grant.
	ServiceCommitUnstored bool
	// StalledCommitUnstored does not wake the nodes of a service that stalls before it has stored a commit.
	StalledCommitUnstored bool
	// ReportOmitsSharedLog reports only the batches of the own log to the peers.
	ReportOmitsSharedLog bool
	// FormerVoterCounts lets the service of a leader count a voter that has become a learner.
	FormerVoterCounts bool
	// AnyGrantReplayed replays the records of a grant that the last batch does not name.
	AnyGrantReplayed bool
	// ReplayUnsynced replays the unsynced batch of a shared log too, and acts on its entries before they are in the own log.
	ReplayUnsynced bool
	// RoundIgnoresGeneration keeps the route to the grant of a replaced directory, whose service then answers rounds.
	RoundIgnoresGeneration bool
)

var _ = addSwitches(map[string]*bool{
	"service-commit-unstored":  &ServiceCommitUnstored,
	"stalled-commit-unstored":  &StalledCommitUnstored,
	"report-omits-shared-log":  &ReportOmitsSharedLog,
	"former-voter-counts":      &FormerVoterCounts,
	"any-grant-replayed":       &AnyGrantReplayed,
	"replay-unsynced":          &ReplayUnsynced,
	"round-ignores-generation": &RoundIgnoresGeneration,
})
