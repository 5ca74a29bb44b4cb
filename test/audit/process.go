package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// supervisor is a process of leasekv local or leasekv machine.
type supervisor struct {
	process *os.Process
	exited  chan struct{}
}

// startSupervisor appends the output to logPath, and returns once that has a new ready line.
func startSupervisor(ctx context.Context, logPath string, environment []string, binary string, arguments ...string) (*supervisor, error) {
	output, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	countReadyLines := func() int {
		text, _ := os.ReadFile(logPath)
		return bytes.Count(append([]byte("\n"), text...), []byte("\nready"))
	}
	earlierCount := countReadyLines()
	command := exec.Command(binary, arguments...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	s := &supervisor{command.Process, make(chan struct{})}
	go func() {
		cancel(errors.Join(fmt.Errorf("leasekv %s exited", arguments[0]), command.Wait()))
		close(s.exited)
	}()
	if err = waitUntil(ctx, "the ready line in "+logPath, func() bool { return countReadyLines() > earlierCount }); err != nil {
		s.stopProcess(syscall.SIGTERM)
	}
	return s, err
}

// stopProcess waits for the exit. A signal fails only if the process has exited.
func (s *supervisor) stopProcess(signal syscall.Signal) {
	_ = s.process.Signal(syscall.SIGCONT)
	_ = s.process.Signal(signal)
	<-s.exited
}

// listChildren returns the children that run the given leasekv command.
func (s *supervisor) listChildren(command string) (children []*os.Process) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", s.process.Pid))
	for _, childrenPath := range paths {
		text, _ := os.ReadFile(childrenPath) // A thread can exit meanwhile.
		for field := range strings.FieldsSeq(string(text)) {
			processID, _ := strconv.Atoi(field)
			child, _ := os.FindProcess(processID) // It holds a pidfd, and does not fail on Linux.
			commandLine, _ := os.ReadFile("/proc/" + field + "/cmdline")
			if arguments := strings.Split(string(commandLine), "\x00"); len(arguments) > 1 && arguments[1] == command {
				children = append(children, child)
			}
		}
	}
	return children
}

// signalProcesses ignores processes that have exited.
func signalProcesses(processes []*os.Process, signal syscall.Signal) {
	for _, process := range processes {
		_ = process.Signal(signal)
	}
}
