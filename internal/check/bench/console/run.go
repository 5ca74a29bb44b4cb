package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

// RunLoad runs the load, shows its progress on messages, and writes the report to output.
// If ctx ends during the load, the load ends early and its checks complete.
func (s *Settings) RunLoad(ctx context.Context, output, messages io.Writer) error {
	if err := s.applyCPUList(); err != nil {
		return fmt.Errorf("cpus: %w", err)
	}
	display := NewProgressDisplay(messages)
	s.Options.OnProgress = display.ShowProgress
	load, err := bench.PrepareLoad(ctx, s.Options)
	if err != nil {
		display.ClearLine()
		return err
	}
	defer load.Close()
	defer context.AfterFunc(ctx, load.Stop)()
	result, err := load.Run(context.WithoutCancel(ctx))
	display.ClearLine()
	if s.IsJSON {
		err = errors.Join(err, json.NewEncoder(output).Encode(result))
	} else {
		WriteReport(output, result)
	}
	return errors.Join(err, result.Check(s.AllowsFailures))
}

func (s *Settings) applyCPUList() error {
	if s.CPUList == "" {
		return nil
	}
	cpus, err := affinity.ParseList(s.CPUList)
	if err != nil {
		return err
	}
	if !s.flags.Changed("threads") {
		s.Options.ThreadCount = cpus.Count()
	}
	return affinity.ConfineProcess(cpus)
}
