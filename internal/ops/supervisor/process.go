package supervisor

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"syscall"
)

// ReadyPrefix starts the line that a supervisor prints once it is ready.
const ReadyPrefix = "ready"

// maxRetainedOutputSize bounds Process.GetOutput, in bytes.
const maxRetainedOutputSize = 256 << 10

// Process is a leasekv command that runs as a child of this process and never outlives it.
// It lets tests and demonstrations run a supervisor in the same way as a user does.
type Process struct {
	command *exec.Cmd
	ready   chan struct{}
	exited  chan struct{}
	exitErr error

	outputLock sync.Mutex
	output     []byte
}

// StartCommand starts command, whose Stdout and Stderr must not be set.
func StartCommand(command *exec.Cmd) (*Process, error) {
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	command.Stderr = command.Stdout
	if err := startProcess(command); err != nil {
		return nil, err
	}
	process := &Process{command: command, ready: make(chan struct{}), exited: make(chan struct{})}
	go func() {
		process.readOutput(output)
		process.exitErr = command.Wait()
		close(process.exited)
	}()
	return process, nil
}

func (p *Process) readOutput(output io.Reader) {
	markReady := sync.OnceFunc(func() { close(p.ready) })
	for reader := bufio.NewReader(output); ; {
		line, err := reader.ReadSlice('\n')
		p.outputLock.Lock()
		p.output = append(p.output, line...)
		p.output = p.output[max(0, len(p.output)-maxRetainedOutputSize):]
		p.outputLock.Unlock()
		if bytes.HasPrefix(line, []byte(ReadyPrefix)) {
			markReady()
		}
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return
		}
	}
}

// GetProcessID returns the ID of the process.
func (p *Process) GetProcessID() int { return p.command.Process.Pid }

// GetOutput returns the end of the standard output and standard error so far.
func (p *Process) GetOutput() string {
	p.outputLock.Lock()
	defer p.outputLock.Unlock()
	return string(p.output)
}

// WaitUntilReady waits for the line that starts with ReadyPrefix. An error includes the output.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	var cause string
	select {
	case <-p.ready:
		return nil
	case <-p.exited:
		cause = p.command.ProcessState.String()
	case <-ctx.Done():
		cause = context.Cause(ctx).Error()
	}
	return fmt.Errorf("not ready (%s): %s", cause, strings.TrimSpace(p.GetOutput()))
}

// Stop sends SIGTERM and waits for the exit. It returns nil if the exit status is 0.
func (p *Process) Stop() error {
	stopProcess(p.command.Process, 2*shutdownTimeout)
	<-p.exited
	return p.exitErr
}

// Kill sends SIGKILL and waits for the exit. The kernel then kills a supervisor's nodes.
func (p *Process) Kill() {
	_ = p.command.Process.Signal(syscall.SIGKILL) // It fails only if the process has exited.
	<-p.exited
}

// WaitForExit returns nil if the process exits with status 0 before ctx is done.
func (p *Process) WaitForExit(ctx context.Context) error {
	select {
	case <-p.exited:
		return p.exitErr
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
