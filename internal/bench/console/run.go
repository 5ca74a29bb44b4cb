package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/bellhaven-pay/leasekv/internal/bench"
)

// errInterrupted is the cause of a run that a signal abandoned.
var errInterrupted = errors.New("interrupted")

// Validate checks the flags, and derives the thread count from the CPU list unless it is given.
func (s *Settings) Validate() error {
	if s.CPUList != "" {
		cpus, err := ParseCPUList(s.CPUList)
		if err != nil {
			return err
		}
		if !s.flags.Changed("threads") {
			s.Options.ThreadCount = cpus.Count()
		}
	}
	return s.Options.Validate()
}

// RunLoad runs the load, shows its progress on messages, and writes the report to output.
// A SIGINT or SIGTERM during the load ends it early, and the checks complete. Any other abandons the run.
func (s *Settings) RunLoad(ctx context.Context, output, messages io.Writer) error {
	if err := s.Validate(); err != nil {
		return err
	}
	if cpus, err := ParseCPUList(s.CPUList); err == nil {
		if err := ConfineProcess(cpus); err != nil {
			return fmt.Errorf("cpus %s: %w", s.CPUList, err)
		}
	}
	display := NewProgressDisplay(messages)
	s.Options.OnProgress = display.ShowProgress
	// The caller's context may end on the first signal too.
	result, err := runInterruptibly(context.WithoutCancel(ctx), s.Options)
	display.ClearLine()
	if result == nil {
		return err
	}
	if s.IsJSON {
		err = errors.Join(err, json.NewEncoder(output).Encode(result))
	} else {
		WriteReport(output, result)
	}
	return errors.Join(err, result.Check(s.AllowsFailures))
}

func runInterruptibly(ctx context.Context, options bench.Options) (*bench.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	signals, loads := make(chan os.Signal, 2), make(chan *bench.Load, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	defer signal.Stop(signals)
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-signals:
				if len(loads) > 0 {
					(<-loads).Stop()
				} else {
					cancel(errInterrupted)
				}
			}
		}
	}()
	load, err := bench.Prepare(ctx, options)
	if err != nil {
		return nil, err
	}
	defer load.Close()
	loads <- load
	return load.Run(ctx)
}
