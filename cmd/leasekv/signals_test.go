package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestRepeatedStopSignalsEndInACleanStop(t *testing.T) {
	// Children inherit an ignored SIGHUP, as under nohup, but not a handled one.
	_, stop := signal.NotifyContext(t.Context(), syscall.SIGHUP)
	defer stop()
	for _, stopSignal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP} {
		t.Run(stopSignal.String(), func(t *testing.T) {
			d := newDeployment(t)
			leader := testcluster.StartCommand(t, "node", "--config", d.clusterFile, "--id", "1", "--data-dir", t.TempDir())
			for _, id := range []string{"2", "3", "4", "5", "6"} {
				testcluster.StartCommand(t, "node", "--config", d.clusterFile, "--id", id, "--data-dir", t.TempDir())
			}
			d.runCommand("init")
			waitUntilHealthy(t, d.client)
			process, err := os.FindProcess(leader.GetProcessID())
			require.NoError(t, err)
			ctx := testcluster.NewContext(t)
			for ctx.Err() == nil && process.Signal(stopSignal) == nil {
				time.Sleep(100 * time.Microsecond)
			}
			require.NoError(t, leader.WaitForExit(ctx))
		})
	}
}

func TestMachineUnderNohupIgnoresSIGHUP(t *testing.T) {
	d := newDeployment(t)
	machine, err := supervisor.StartCommand(exec.Command("nohup", testcluster.GetBinary(t),
		"machine", "--config", d.clusterFile, "--name", "a", "--identity-dir", t.TempDir(), "--data-dir", filepath.Join(d.directory, "a")))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Stop()) })
	require.NoError(t, machine.WaitUntilReady(testcluster.NewContext(t)))
	require.NoError(t, syscall.Kill(machine.GetProcessID(), syscall.SIGHUP))
	d.startMachine("b")
	d.startMachine("c")
	d.runCommand("init")
	waitUntilHealthy(t, d.client)
}

func TestSIGUSR2DoesNotEndTheProgramThatAReloadExecutes(t *testing.T) {
	d := newDeployment(t)
	executable, script, marker := filepath.Join(d.directory, "leasekv"), filepath.Join(d.directory, "script"), filepath.Join(d.directory, "marker")
	// A child process writes the executable, because a concurrent fork of this one could keep it open for writing.
	installExecutable := func(source string) { require.NoError(t, exec.Command("install", source, executable).Run()) }
	installExecutable(testcluster.GetBinary(t))
	machine, err := supervisor.StartCommand(exec.Command(executable,
		"machine", "--config", d.clusterFile, "--name", "a", "--identity-dir", t.TempDir(), "--data-dir", filepath.Join(d.directory, "a")))
	require.NoError(t, err)
	t.Cleanup(func() { _ = machine.Stop() })
	require.NoError(t, machine.WaitUntilReady(testcluster.NewContext(t)))

	// Like a new release before the start of its Go runtime, the script has no handler. It also ends the gateway that it inherits.
	content := fmt.Sprintf("#!/bin/sh\nkill -USR2 $$\nkill -KILL $LEASEKV_INHERITED_CHILDREN\ntouch '%s'\n", marker)
	require.NoError(t, os.WriteFile(script, []byte(content), 0o600))
	installExecutable(script)
	require.NoError(t, syscall.Kill(machine.GetProcessID(), syscall.SIGUSR2))
	require.NoError(t, machine.WaitForExit(testcluster.NewContext(t)))
	require.FileExists(t, marker)
}
