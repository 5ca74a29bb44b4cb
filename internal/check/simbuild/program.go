package simbuild

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
)

// seedTimeout is real time, and ends a run with a busy loop. A run takes about a second.
const seedTimeout = 5 * time.Minute

// Program runs each seed in a new process, with a low priority, so that it delays no test that depends on a clock.
type Program struct {
	// Path is the result of BuildProgram.
	Path string
	// Defect, unless empty, names one of plantedDefects, or a switch of package defect.
	Defect string
	// Focus names faults and commands to make frequent, in a small cluster.
	Focus []string
	// Trace, unless nil, gets the faults, the requests and the output of all processes.
	Trace io.Writer
}

// RunSeed reports a panic of any simulated process as a violation.
func (p Program) RunSeed(seed uint64) (result sim.Result) {
	ctx, cancel := context.WithTimeout(context.Background(), seedTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "nice", p.Path, "-seed", strconv.FormatUint(seed, 10), fmt.Sprint("-trace=", p.Trace != nil), "-focus", strings.Join(p.Focus, " "))
	var diagnostics bytes.Buffer
	command.Env, command.Stderr = []string{formatDefectVariable(p.Defect)}, &diagnostics
	// In its own process group, a run finishes after Ctrl-C. SIGQUIT makes it print the stack of a busy loop.
	command.SysProcAttr, command.Cancel = &syscall.SysProcAttr{Setpgid: true}, func() error { return command.Process.Signal(syscall.SIGQUIT) }
	if p.Trace != nil {
		command.Stderr = p.Trace
	}
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil {
		result.Violation = &sim.Violation{Seed: seed, Check: sim.CheckProcessFailure, Detail: strings.TrimSpace(fmt.Sprintf("%v: %.4000s", err, &diagnostics))}
	}
	return result
}
