package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// printProblemTable prints one row for each group, after an empty line, or nothing if there is no group.
func printProblemTable(output io.Writer, groups []health.Problems) error {
	if len(groups) == 0 {
		return nil
	}
	table := newTable(output, "\nAT FAULT\tPROBLEM\tCOUNT\tEXAMPLE")
	for _, group := range groups {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", cmp.Or(group[0].Machine, "-"), group[0].Kind.FormatWords(), len(group), group[0].Description)
	}
	return table.Flush()
}

func printHealthSummary(output io.Writer, status adminclient.ClusterStatus) error {
	err := printProblemTable(output, status.ListProblems().GroupByMachine())
	fmt.Fprintf(output, "\n%s\n", strings.Join(append(status.ComputeTolerance().Describe(), status.Group.Describe()...), "\n"))
	if len(status.ListHistories()) == 0 {
		return err
	}
	if status.Group == nil {
		fmt.Fprintf(output, "warning: %v\n", adminclient.ErrNoGroup)
	}
	if incarnation, originErr := status.FindOrigin(); incarnation == 0 && originErr == nil {
		fmt.Fprintln(output, "warning: release 0.1.0 has created the cluster without an incarnation: restore a backup into empty directories to give it one")
	}
	return err
}

// printRollbackWarnings lists each node, because each needs an action of its own.
func printRollbackWarnings(output io.Writer, status adminclient.ClusterStatus) (err error) {
	for _, problem := range status.ListProblems() {
		if err == nil && (problem.Kind == health.RecoveryIgnored || problem.Kind == health.WritesReplaced) {
			_, err = fmt.Fprintln(output, "warning:", problem.Description)
		}
	}
	return err
}

func printStatusJSON(output io.Writer, status adminclient.ClusterStatus) error {
	return printJSON(output, struct {
		adminclient.ClusterStatus
		DependentShards health.Tolerance `json:"dependent_shards"`
	}{status, status.ComputeTolerance()})
}

// printHotKeys prints the keys of the nodes that respond, even if others do not.
func printHotKeys(ctx context.Context, output io.Writer, client *adminclient.Client, isJSON bool) error {
	keys, err := client.ListHotKeys(ctx)
	if isJSON {
		return cmp.Or(printJSON(output, keys), err)
	}
	table := newTable(output, "SHARD\tREADS/S\tWRITES/S\tKEY")
	for _, key := range keys {
		fmt.Fprintf(table, "%d\t%.0f\t%.0f\t%s\n", key.Shard, key.ReadRate, key.WriteRate, key.FormatName())
	}
	return cmp.Or(table.Flush(), err)
}
