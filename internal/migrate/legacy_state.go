package migrate

import (
	"context"
	"maps"
	"slices"
	"time"
)

// loadUnidentifiedStates makes every record uncertain if a state file of release 0.4.0 may be of this import. Such a file holds
// only a position, and its name is a digest of the incarnation and of the source's processes, which may both have changed.
func (r *importRun) loadUnidentifiedStates(ctx context.Context, inventory Inventory) error {
	states, isFile := map[string]importState{}, inventory.Location == ""
	precedesRun := func(state importState) bool {
		return !inventory.IdentityTime.IsZero() && inventory.IdentityTime.Before(state.StartTime)
	}
	paths, _ := r.listOtherStatePaths() // A file that this user cannot read is not of its import.
	for _, path := range paths {
		var state importState
		if LoadState(path, &state) != nil || state.Submitted != nil {
			continue
		}
		// If neither the identity nor the incarnation has changed, loadImportState finds the file of this import by its name.
		if isSameIdentity := isFile || precedesRun(state); !isSameIdentity || r.mayBeRestored() {
			states[path] = state
		}
	}
	if len(states) == 0 {
		return nil
	}
	// The batches of a file end at the same positions as in release 0.4.0.
	batchEnds, hasStoredKey := map[Position]bool{}, false
	addProgress := r.BeginPhase("looked up", inventory.RecordCount)
	err := r.forEachBatch(ctx, allRecords, batchSteps{process: r.compareBatch, finish: func(current *batch) error {
		batchEnds[current.next] = true
		for index, outcome := range current.outcomes {
			hasStoredKey = hasStoredKey || current.records[index].Unsupported == "" && (outcome == OutcomeEqual || outcome == OutcomeDifferent)
		}
		addProgress(len(current.records))
		return nil
	}})
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(states)) {
		isPossibleMatch := hasStoredKey
		if state := states[path]; isFile && state.Next != (Position{}) {
			isPossibleMatch = batchEnds[state.Next]
		}
		if isPossibleMatch {
			r.result.StatePaths, r.result.HasUnidentifiedState = append(r.result.StatePaths, path), true
		}
	}
	if r.result.HasUnidentifiedState {
		// The StartTime of another import would let rows count as expired.
		r.state = &importState{StartTime: time.Now()}
		r.state.discardPositions()
	}
	return nil
}

func (r *importRun) mayBeRestored() bool {
	if r.Incarnation == 0 {
		return false
	}
	isRestored, err := r.IsClusterRestored()
	return isRestored || err != nil
}
