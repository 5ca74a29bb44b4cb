package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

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
