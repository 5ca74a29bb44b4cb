package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file audits a running cluster whose faults are injected by someone else.

// openCluster connects to the cluster of configPath, with the security directory beside that file.
func openCluster(binary, configPath string) (*cluster, error) {
	c := &cluster{binary: binary, directory: filepath.Dir(configPath), user: adminUser, locationFlags: []string{"--config", configPath}}
	return c, c.loadCredentials()
}

// runExternalOperations spreads the operations over the duration.
func (a *audit) runExternalOperations(ctx context.Context) error {
	if err := a.refreshStatus(ctx); err != nil {
		return err
	}
	operations := []func(*group){checkAccess, takeBackup, replaceMachine, drainMachine, restartAll}
	for i, run := range operations {
		sleepFor(ctx, a.loadSpan.start+a.duration*time.Duration(i)/time.Duration(len(operations))-getInstant())
		if err := a.runOperation(ctx, run); err != nil {
			return err
		}
	}
	sleepFor(ctx, a.loadSpan.start+a.duration-getInstant())
	return a.refreshStatus(ctx)
}

// externalFault is one period of the fault log.
type externalFault struct {
	span
	kind     string
	machines []string
}

// parseFaultLog reads lines of a Unix time, an event and machine names. The event "end" closes the latest open period.
func parseFaultLog(text string) ([]externalFault, error) {
	var open, closed []externalFault
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			return nil, fmt.Errorf("line %q must have a Unix time and an event", line)
		}
		seconds, err := strconv.ParseFloat(fields[0], 64)
		if err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		now := time.UnixMicro(int64(seconds * 1e6)).Sub(processStart)
		switch event, machines := fields[1], fields[2:]; {
		case event == "outage", (event == "isolated" || event == "incomplete") && len(machines) > 0:
			open = append(open, externalFault{span{start: now}, event, machines})
		case event == "end" && len(open) > 0:
			open[len(open)-1].end = now
			closed, open = append(closed, open[len(open)-1]), open[:len(open)-1]
		default:
			return nil, fmt.Errorf("line %q: expected outage, isolated MACHINES, incomplete MACHINES, or the end of an open period", line)
		}
	}
	if len(open) > 0 {
		return nil, fmt.Errorf("the period %q has no end", open[0].kind)
	}
	return closed, nil
}

// applyFaultLog adds the outages and exclusions of the fault log to the records.
func (a *audit) applyFaultLog() error {
	text, err := os.ReadFile(a.faultLogPath)
	if err != nil {
		return err
	}
	faults, err := parseFaultLog(string(text))
	if err != nil {
		return fmt.Errorf("-fault-log %s: %w", a.faultLogPath, err)
	}
	for _, fault := range faults {
		var nodes []nodeID
		for node, machine := range a.nodeMachines {
			if slices.Contains(fault.machines, machine) {
				nodes = append(nodes, node)
			}
		}
		if len(nodes) == 0 && fault.kind != "outage" {
			return fmt.Errorf("-fault-log %s: the machines %v have no node", a.faultLogPath, fault.machines)
		}
		for _, record := range a.records {
			switch fault.kind {
			case "outage":
				record.outages = append(record.outages, fault.span)
			case "isolated":
				record.exclusions = append(record.exclusions, exclusion{fault.span, nodes, a.getDriftedLease(), promiseRefusal})
			case "incomplete":
				record.exclusions = append(record.exclusions, exclusion{fault.span, nodes, 0, promiseRecovery})
			}
		}
	}
	return nil
}
