package main

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"
)

// This file runs a cluster as docs/operations.md does, with a supervisor, a cluster file and a data directory for each machine.

const loopbackHost = "127.0.0.1"

// createMachines writes the cluster file and the certificates, starts five machines and initializes them, all with binary.
func (c *cluster) createMachines(ctx context.Context, binary string, flags []string) error {
	c.locationFlags = []string{"--config", c.configPath}
	config, err := exec.CommandContext(ctx, binary, slices.Concat([]string{"config"}, flags, slices.Repeat([]string{loopbackHost}, replicaCount))...).Output()
	if err != nil {
		return fmt.Errorf("%s config %v: %w", binary, flags, err)
	}
	if err := os.Mkdir(c.directory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(c.configPath, config, 0o600); err != nil {
		return err
	}
	creator := *c
	creator.binary, creator.environment = binary, nil
	_, err = creator.runCommand(ctx, "certs")
	for i := 1; i <= replicaCount && err == nil; i++ {
		if err = c.copyConfig(fmt.Sprint("m", i)); err == nil {
			err = creator.startMachine(ctx, fmt.Sprint("m", i))
		}
	}
	if err == nil {
		_, err = creator.runCommand(ctx, "init", "--timeout", settleTimeout.String())
	}
	for _, machine := range slices.Sorted(maps.Keys(c.supervisors)) {
		if err == nil && c.environment != nil {
			c.stopSupervisor(machine, syscall.SIGTERM)
			err = c.startMachine(ctx, machine)
		}
	}
	return err
}

func (c *cluster) getMachineDirectory(machine string) string {
	return filepath.Join(c.directory, machine)
}

func (c *cluster) getSharedLogDirectory(machine string) string {
	return filepath.Join(c.getMachineDirectory(machine), "service-log-"+machine)
}

// copyConfig gives a machine the operator's cluster file. Later changes of the members do not update the copy.
func (c *cluster) copyConfig(machine string) error {
	return exec.Command("cp", c.configPath, c.getMachineDirectory(machine)+".toml").Run()
}

// startMachine runs leasekv machine. flags override the machine's own.
func (c *cluster) startMachine(ctx context.Context, machine string, flags ...string) error {
	directory := c.getMachineDirectory(machine)
	return c.startSupervisor(ctx, machine, append([]string{"machine", "--config", directory + ".toml", "--name", machine, "--data-dir", directory}, flags...)...)
}

// readEndpoints returns the address of the endpoint of each machine that has one.
func (c *cluster) readEndpoints() (map[string]string, error) {
	var config struct {
		Machine []struct {
			Name, Host   string
			EndpointPort int `toml:"endpoint_port"`
		}
	}
	text, err := os.ReadFile(c.configPath)
	if err == nil {
		err = toml.Unmarshal(text, &config)
	}
	addresses := map[string]string{}
	for _, machine := range config.Machine {
		if machine.EndpointPort != 0 {
			addresses[machine.Name] = net.JoinHostPort(machine.Host, strconv.Itoa(machine.EndpointPort))
		}
	}
	return addresses, err
}

func (g *group) startMachines(machines []string, flags ...string) {
	for _, machine := range machines {
		g.runAction(func() error { return g.cluster.startMachine(g.ctx, machine, flags...) })
	}
}

// killMachines returns once all processes of the machines have exited. Their supervisors are stopped first, and restart nothing.
func (g *group) killMachines(machines []string) {
	for _, machine := range machines {
		g.runAction(func() error { return g.cluster.supervisors[machine].process.Signal(syscall.SIGSTOP) })
	}
	g.injectMachineFault(machines, "kill")
	for _, machine := range machines {
		g.cluster.stopSupervisor(machine, syscall.SIGKILL)
	}
}

func (g *group) injectMachineFault(machines []string, arguments ...string) {
	g.runStep(slices.Concat([]string{"fault"}, arguments, []string{"--machine", strings.Join(machines, ",")})...)
}
