package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

const maxListedKeyCount = 10

// importReport prints the progress and the result of an import.
type importReport struct {
	command                               *cobra.Command
	allowsDifferences, listsAll, isDryRun bool
	mismatchCounts                        [len(migrate.Result{}.Counts)]int64
}

func (r *importReport) beginPhase(name string, totalCount int64) func(int) {
	total, doneCount, printTime := "", 0, time.Now()
	if totalCount > 0 {
		total = fmt.Sprint(" of ", totalCount)
	}
	return func(recordCount int) {
		if doneCount += recordCount; time.Since(printTime) >= copyProgressInterval {
			printTime = time.Now()
			fmt.Fprintf(r.command.ErrOrStderr(), "%s %d%s keys\n", name, doneCount, total)
		}
	}
}

func (r *importReport) printMismatch(record migrate.Record, outcome migrate.Outcome) {
	if r.mismatchCounts[outcome]++; r.mismatchCounts[outcome] > maxListedKeyCount && !r.listsAll || r.isDryRun && outcome == migrate.OutcomeMissing {
		return
	}
	location, problem := fmt.Sprintf("key %.256q", migrate.MaskDigits(record.Key)), "is missing from the cluster"
	if record.Line > 0 {
		location = fmt.Sprintf("line %d: the key", record.Line)
	}
	switch outcome {
	case migrate.OutcomeDifferent:
		problem = "has another value in the cluster, which was kept"
	case migrate.OutcomeUncertain:
		problem = "is uncertain: an earlier run may have written it"
	case migrate.OutcomeUnsupported:
		problem = "was skipped: " + record.Unsupported
	}
	fmt.Fprintf(r.command.OutOrStdout(), "%s %s\n", location, problem)
}

func (r *importReport) printResult(result migrate.Result, elapsed time.Duration) (err error) {
	counts, totalCount := result.Counts, int64(0)
	for _, count := range counts {
		totalCount += count
	}
	if count := counts[migrate.OutcomeDifferent]; count > 0 && !r.allowsDifferences {
		err = fmt.Errorf("%d keys have other values or expiry times in the cluster than in the source, and were not overwritten; --allow-different accepts that", count)
	}
	if r.isDryRun {
		r.printDryRun(result, totalCount)
		return err
	}
	fmt.Fprintf(r.command.OutOrStdout(), "created %d keys, and compared %d in %v: %d equal, %d different, %d missing, %d expired, %d unsupported\nthe state file is %s\n",
		result.CreatedCount, totalCount, elapsed, counts[migrate.OutcomeEqual], counts[migrate.OutcomeDifferent], counts[migrate.OutcomeMissing],
		counts[migrate.OutcomeExpired], counts[migrate.OutcomeUnsupported], result.StatePaths[0])
	if result.UncertainCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d missing keys were either never written, or written by an earlier run and deleted since; that run was interrupted, or the source has restarted. "+
			"If none of them was deleted, repeat the command with --create-uncertain; --list-all lists them", result.UncertainCount))
		if result.HasUnidentifiedState {
			err = errors.Join(err, fmt.Errorf("that run may be one of release 0.4.0, whose state files do not name their source; if none is of this import, delete %s instead", result.FormatStatePaths()))
		}
	}
	if count := counts[migrate.OutcomeMissing] - result.UncertainCount; count > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys were deleted from the cluster, dropped by a restore or added to the source since the import began; to create them, delete %s and repeat the command", count, result.FormatStatePaths()))
	}
	return err
}

func (r *importReport) printDryRun(result migrate.Result, totalCount int64) {
	counts, output := result.Counts, r.command.OutOrStdout()
	fmt.Fprintf(output, "dry run: nothing was changed; of %d keys, %d are new, %d equal, %d different, %d expired, %d unsupported\n", totalCount,
		counts[migrate.OutcomeMissing], counts[migrate.OutcomeEqual], counts[migrate.OutcomeDifferent], counts[migrate.OutcomeExpired], counts[migrate.OutcomeUnsupported])
	if result.IsResumed {
		fmt.Fprintf(output, "an import would skip the keys that an earlier run has written, unless you delete %s\n", result.FormatStatePaths())
	}
}
