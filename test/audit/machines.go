package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// This file runs a cluster as docs/operations.md describes it for separate machines, but on one host.
const (
	machineCount, zoneCount = 6, 3
	// maxMachineCount bounds the indexes from which clients choose a gateway.
	maxMachineCount = 60
	// feedSizeMiB is set explicitly, because the default would shrink with the memory limit.
	feedSizeMiB = 32
)

// The commands that a supervisor's children run.
const nodeCommand, gatewayCommand, groupNodeCommand = "node", "gateway", "configuration-node"

type machine struct {
	name, zone, binary, directory string
	environment                   []string
	supervisor                    *supervisor
}

func (m *machine) startMachine(ctx context.Context) (err error) {
	dataDirectory := filepath.Join(m.directory, m.name)
	s, err := startSupervisor(ctx, dataDirectory+".log", append(m.environment, "LEASEKV_IDENTITY_DIR="+dataDirectory+"-identity"), m.binary,
		"machine", "--enable-faults", "--config", filepath.Join(m.directory, "machine.toml"), "--name", m.name, "--data-dir", dataDirectory)
	if s != nil {
		m.supervisor = s
	}
	return err
}

// killMachine relies on the kernel to kill the supervisor's children.
func (m *machine) killMachine() { m.supervisor.stopProcess(syscall.SIGKILL) }

func (m *machine) listProcesses() []*os.Process {
	s := m.supervisor
	return slices.Concat([]*os.Process{s.process}, s.listChildren(gatewayCommand), s.listChildren(nodeCommand), s.listChildren(groupNodeCommand))
}

func visitMachines(machines []*machine, visit func(*machine) error) error {
	var visitors errgroup.Group
	for _, m := range machines {
		visitors.Go(func() error { return visit(m) })
	}
	return visitors.Wait()
}

func (a *audit) stopMachines() {
	_ = visitMachines(a.machines, func(m *machine) error {
		if m.supervisor != nil {
			m.supervisor.stopProcess(syscall.SIGTERM)
		}
		return nil
	})
}

// startMachines creates the cluster with the released binary if there is one, and then without zones and gateways.
func (a *audit) startMachines(ctx context.Context) (err error) {
	directory, binary, profile := filepath.Join(a.directory, "cluster"), a.binary, a.profile
	if a.firstPort, err = a.selectBasePort(2 * a.shardCount); err != nil {
		return err
	}
	arguments := []string{"config", "--tls", "--shards", strconv.Itoa(a.shardCount), "--base-port", strconv.Itoa(a.firstPort)}
	if profile != "fast" {
		arguments = append(arguments, "--read-mode", a.readMode)
	}
	if a.releasedBinary == "" {
		arguments = append(arguments, "--zones", strconv.Itoa(zoneCount), "--feed-size-mib", strconv.Itoa(feedSizeMiB))
	} else if binary = a.releasedBinary; profile == "fixed-1s" {
		profile = "fast" // its name in 0.3.0
	}
	for i := range machineCount {
		m := &machine{name: fmt.Sprint("m", i+1), zone: fmt.Sprint("z", i%zoneCount+1), binary: binary, directory: directory}
		a.machines, arguments = append(a.machines, m), append(arguments, m.name+"=127.0.0.1")
	}
	clusterFile, err := exec.CommandContext(ctx, binary, append(arguments, "--profile", profile)...).Output()
	if err != nil {
		return fmt.Errorf("%s config: %w", binary, err)
	}
	configPath := filepath.Join(directory, "cluster.toml")
	a.cluster = &cluster{binary: binary, directory: directory, user: adminUser, locationFlags: []string{"--config", configPath}}
	// The machines keep the first version of the file, which commands rewrite.
	err = errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(configPath, clusterFile, 0o600), os.WriteFile(filepath.Join(directory, "machine.toml"), clusterFile, 0o600))
	if err == nil {
		err = a.runCommand(ctx, "certs")
	}
	if err == nil {
		err = errors.Join(a.cluster.loadCredentials(), visitMachines(a.machines, func(m *machine) error { return m.startMachine(ctx) }))
	}
	if err == nil {
		err = a.runCommand(ctx, "init")
	}
	if a.cluster.binary = a.binary; err != nil || a.defect == "" {
		return err
	}
	if _, err := a.cluster.waitUntilHealthy(ctx); err != nil {
		return err
	}
	a.stopMachines()
	return visitMachines(a.machines, func(m *machine) error {
		m.environment = []string{"LEASEKV_DEFECT=" + a.defect}
		return m.startMachine(ctx)
	})
}

// upgradeMachines follows docs/maintenance.md. After each machine, another one crashes and restarts.
func upgradeMachines(g *group) {
	zoneArguments := []string{"member", "zone"}
	for i, m := range g.machines {
		if g.runStep("drain", m.name); g.err != nil {
			return
		}
		m.supervisor.stopProcess(syscall.SIGTERM)
		m.binary, zoneArguments = g.binary, append(zoneArguments, m.name+"@"+m.zone)
		g.startMachines(m)
		if g.runStep("drain", m.name, "--undo"); i%3 == 1 {
			g.restartMachines(0, g.machines[(i+2)%machineCount])
			g.waitUntilSettled()
		}
	}
	g.runStep("adopt")
	g.runStep(zoneArguments...)
	g.runStep("setting", "set", fmt.Sprint("gateway_port=", g.firstPort+getPortCount(2*g.shardCount)-machineCount), fmt.Sprint("feed_size_mib=", feedSizeMiB))
	g.runStep("member", "spread")
}
