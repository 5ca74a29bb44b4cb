package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
)

var errSupervisorExited = errors.New("the supervisor exited")

// supervisor is one process of leasekv local or leasekv machine.
type supervisor struct {
	process *os.Process
	exited  chan struct{}
}

// startSupervisor returns once the process has printed its ready line.
func startSupervisor(ctx context.Context, binary, outputPath string, environment []string, arguments ...string) (*supervisor, error) {
	output, err := os.Create(outputPath)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := exec.Command(binary, append(arguments, "--enable-faults")...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	s := &supervisor{command.Process, make(chan struct{})}
	go func() {
		cancel(errors.Join(errSupervisorExited, command.Wait()))
		close(s.exited)
	}()
	err = waitUntil(ctx, "the ready line in "+outputPath, func() bool {
		text, _ := os.ReadFile(outputPath)
		return bytes.Contains(append([]byte("\n"), text...), []byte("\nready"))
	})
	if err != nil {
		s.stopProcess(syscall.SIGTERM)
		return nil, err
	}
	return s, nil
}

func (s *supervisor) stopProcess(signal syscall.Signal) {
	_ = s.process.Signal(signal) // It fails only if the process has exited.
	<-s.exited
}
