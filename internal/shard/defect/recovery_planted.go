//go:build defects

package defect

var (
	// StoredLogKeepsReplaced sends a follower the first stored entry of an index, although a later batch has replaced it.
	StoredLogKeepsReplaced bool
	// DroppedStateUsed applies entries to the empty state that has replaced a dropped one.
	DroppedStateUsed bool
	// PreviewOmitsLog lets a loading node answer probes as if its log ended at its snapshot.
	PreviewOmitsLog bool
)

var _ = addSwitches(map[string]*bool{
	"stored-log-keeps-replaced": &StoredLogKeepsReplaced,
	"dropped-state-used":        &DroppedStateUsed,
	"preview-omits-log":         &PreviewOmitsLog,
})
