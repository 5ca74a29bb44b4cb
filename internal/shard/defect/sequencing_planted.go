//go:build defects

package defect

var (
	// BothAppend lets a leader append an entry without revoking its permit.
	BothAppend bool
	// SendBeforePublish sends a sequenced entry to the followers although its permit may be revoked.
	SendBeforePublish bool
	// PermitTimeStands gives sequenced entries the log time of their permit.
	PermitTimeStands bool
	// PermitReadingStale pairs the time of a sequenced entry with an earlier clock reading of the leader.
	PermitReadingStale bool
	// PermitNeverExpires lets log time follow the service's clock beyond what a majority has confirmed.
	PermitNeverExpires bool
	// StreamContinues appends a write after an earlier one of its stream was declined.
	StreamContinues bool
	// ReadIgnoresSequenced lets a leader read without the committed entries that it has not consumed.
	ReadIgnoresSequenced bool
	// SharedReadIgnoresSequenced lets a reader of the leader's memory do so.
	SharedReadIgnoresSequenced bool
	// SharedReadIgnoresSequencedTime serves a key that such an entry has expired.
	SharedReadIgnoresSequencedTime bool
	// ScriptIgnoresSequenced runs scripts beside sequenced writes.
	ScriptIgnoresSequenced bool
)

var _ = addSwitches(map[string]*bool{
	"both-append":                        &BothAppend,
	"send-before-publish":                &SendBeforePublish,
	"permit-time-stands":                 &PermitTimeStands,
	"permit-reading-stale":               &PermitReadingStale,
	"permit-never-expires":               &PermitNeverExpires,
	"stream-continues":                   &StreamContinues,
	"read-ignores-sequenced":             &ReadIgnoresSequenced,
	"shared-read-ignores-sequenced":      &SharedReadIgnoresSequenced,
	"shared-read-ignores-sequenced-time": &SharedReadIgnoresSequencedTime,
	"script-ignores-sequenced":           &ScriptIgnoresSequenced,
})
