package main_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// installExecutable uses a child process, because a concurrent fork of this one could keep executable open for writing.
func installExecutable(t *testing.T, source, executable string) {
	t.Helper()
	require.NoError(t, exec.Command("install", source, executable).Run())
}

// startInstalledMachine starts a supervisor from a copy of the binary, which the test can replace.
func startInstalledMachine(t *testing.T, d *deployment) (machine *supervisor.Process, executable string) {
	t.Helper()
	executable = filepath.Join(d.directory, "leasekv")
	installExecutable(t, testcluster.GetBinary(t), executable)
	machine, err := supervisor.StartCommand(exec.Command(executable,
		"machine", "--config", d.clusterFile, "--name", "a", "--identity-dir", t.TempDir(), "--data-dir", filepath.Join(d.directory, "a")))
	require.NoError(t, err)
	t.Cleanup(func() { _ = machine.Stop() })
	require.NoError(t, machine.WaitUntilReady(testcluster.NewContext(t)))
	return machine, executable
}

func TestSIGUSR2DoesNotEndTheProgramThatAReloadExecutes(t *testing.T) {
	machine, executable := startInstalledMachine(t, newDeployment(t))
	script, marker := filepath.Join(t.TempDir(), "script"), filepath.Join(t.TempDir(), "marker")

	// Like a new release before the start of its Go runtime, the script has no handler. It also ends the gateway that it inherits.
	content := fmt.Sprintf("#!/bin/sh\nkill -USR2 $$\nkill -KILL $LEASEKV_INHERITED_CHILDREN\ntouch '%s'\n", marker)
	require.NoError(t, os.WriteFile(script, []byte(content), 0o600))
	installExecutable(t, script, executable)
	require.NoError(t, syscall.Kill(machine.GetProcessID(), syscall.SIGUSR2))
	require.NoError(t, machine.WaitForExit(testcluster.NewContext(t)))
	require.FileExists(t, marker)
}

func TestStopSignalEndsASupervisorWhoseReloadWaitsInExecve(t *testing.T) {
	// Children inherit an ignored SIGHUP or SIGINT, but not a handled one.
	_, stop := signal.NotifyContext(t.Context(), syscall.SIGHUP, syscall.SIGINT)
	defer stop()
	for _, stopSignal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP, syscall.SIGINT} {
		t.Run(stopSignal.String(), func(t *testing.T) {
			// A supervisor can replace its gateway as soon as the file is new, which would break the lease before execve does.
			d := newDeployment(t)
			content, err := os.ReadFile(d.clusterFile)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(d.clusterFile, bytes.ReplaceAll(content, []byte("\ngateway_port ="), []byte("\n# gateway_port =")), 0o600))
			machine, executable := startInstalledMachine(t, d)
			installExecutable(t, testcluster.GetBinary(t), executable)
			file, err := os.Open(executable)
			require.NoError(t, err)
			defer file.Close()
			// Like a slow disk, a write lease on the file delays execve. F_GETLEASE changes once execve waits.
			_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
			require.NoError(t, err)
			require.NoError(t, syscall.Kill(machine.GetProcessID(), syscall.SIGUSR2))
			ctx := testcluster.NewContext(t)
			for leaseType := unix.F_WRLCK; leaseType == unix.F_WRLCK; time.Sleep(time.Millisecond) {
				leaseType, err = unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
				require.NoError(t, errors.Join(err, ctx.Err()))
			}
			require.NoError(t, syscall.Kill(machine.GetProcessID(), stopSignal))
			require.ErrorContains(t, machine.WaitForExit(ctx), "signal: "+stopSignal.String())
		})
	}
}
