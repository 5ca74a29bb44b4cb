package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

const serviceVariable = "ISSUER_TEST_SERVICE"

// TestMain runs the service instead of the tests in a child process.
func TestMain(m *testing.M) {
	if os.Getenv(serviceVariable) != "" {
		main()
		return
	}
	m.Run()
}

// serviceProcess is the example as a child process, which starts again for the first message after its exit.
type serviceProcess struct {
	arguments []string
	command   *exec.Cmd
	input     io.Writer
	output    *bufio.Reader
}

func (p *serviceProcess) startProcess(ctx context.Context) error {
	command := exec.CommandContext(ctx, os.Args[0], p.arguments...)
	command.Env = append(os.Environ(), serviceVariable+"=1")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	err := errors.Join(inputErr, outputErr, command.Start())
	if err == nil {
		p.command, p.input, p.output = command, input, bufio.NewReader(output)
	}
	return err
}

func (p *serviceProcess) killProcess() {
	if p.command != nil {
		_, _ = p.command.Process.Kill(), p.command.Wait() // It may have exited already.
		p.command = nil
	}
}

// sendMessage kills the process unless it answers within timeout.
func (p *serviceProcess) sendMessage(ctx context.Context, m message, timeout time.Duration) (answer string, err error) {
	if p.command == nil {
		if err := p.startProcess(ctx); err != nil {
			return "", err
		}
	}
	process := p.command.Process
	timer := time.AfterFunc(timeout, func() { _ = process.Kill() })
	sendErr := json.NewEncoder(p.input).Encode(m)
	line, err := p.output.ReadString('\n')
	if err = errors.Join(sendErr, err); !timer.Stop() || err != nil {
		p.killProcess()
	}
	_, answer, _ = strings.Cut(strings.TrimSpace(line), ": ")
	return answer, err
}
