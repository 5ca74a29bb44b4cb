package console

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
)

// lineInterval is the time between progress lines if the output is no terminal.
const lineInterval = 5 * time.Second

// ProgressDisplay shows a bar on a terminal, and otherwise an occasional line.
type ProgressDisplay struct {
	output       io.Writer
	isTerminal   bool
	phase        bench.Phase
	bar          *progressbar.ProgressBar
	nextLineTime time.Time
}

// NewProgressDisplay returns a display that writes to output.
func NewProgressDisplay(output io.Writer) *ProgressDisplay {
	file, isFile := output.(*os.File)
	return &ProgressDisplay{output: output, isTerminal: isFile && term.IsTerminal(int(file.Fd())), nextLineTime: time.Now().Add(lineInterval)}
}

// ShowProgress is a bench.Options.OnProgress.
func (d *ProgressDisplay) ShowProgress(progress bench.Progress) {
	text := describeProgress(progress)
	if !d.isTerminal {
		if time.Now().After(d.nextLineTime) {
			d.nextLineTime = time.Now().Add(lineInterval)
			fmt.Fprintln(d.output, text)
		}
		return
	}
	if progress.Phase != d.phase {
		d.ClearLine()
		d.phase = progress.Phase
		d.bar = progressbar.NewOptions64(progress.Total, progressbar.OptionSetWriter(d.output), progressbar.OptionSetWidth(10),
			progressbar.OptionSetPredictTime(false), progressbar.OptionSetElapsedTime(false), progressbar.OptionClearOnFinish(),
			progressbar.OptionShowDescriptionAtLineEnd(), progressbar.OptionSetSpinnerChangeInterval(0))
	}
	d.bar.Describe(text)
	_ = d.bar.Set64(progress.Done) // a broken terminal must not end the load
}

// ClearLine removes the bar. It must not run concurrently with ShowProgress.
func (d *ProgressDisplay) ClearLine() {
	if d.bar != nil {
		_ = d.bar.Clear()
	}
}

func describeProgress(p bench.Progress) string {
	if p.Phase != bench.PhaseLoad {
		return fmt.Sprintf("%s: %s of %s keys", p.Phase, FormatCount(p.Done), FormatCount(p.Total))
	}
	text := fmt.Sprintf("%d s: %s reads/s, p99 %s; %s writes/s",
		p.Done/1000, FormatCount(int64(p.Reads.Rate)), FormatLatency(p.Reads.P99), FormatCount(int64(p.Writes.Rate)))
	if failedCount := p.Reads.FailedCount + p.Writes.FailedCount; failedCount > 0 {
		text += fmt.Sprintf("; %s failed", FormatCount(failedCount))
	}
	if p.ViolationCount > 0 {
		text += fmt.Sprintf("; %s VIOLATIONS", FormatCount(p.ViolationCount))
	}
	return text
}
