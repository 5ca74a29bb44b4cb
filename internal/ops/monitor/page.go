package monitor

import (
	"context"
	"embed"
	"fmt"
	"html/template"
	"io"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// The page shows the load of the last maxLoadInterval at most. It starts with firstLoadInterval.
const maxLoadInterval, firstLoadInterval = 10 * time.Second, nodeTimeout

//go:embed page.html page.css page.js
var pageFiles embed.FS

// getTemplateOnce parses on first use, because nodes run the same binary and serve no page.
var getTemplateOnce = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page.html").Funcs(template.FuncMap{
		"formatRate":     formatQuantity[float64],
		"formatCount":    formatQuantity[int],
		"formatLag":      formatQuantity[uint64],
		"formatBytes":    formatBytes[int64],
		"formatSpace":    formatBytes[uint64],
		"formatSeconds":  func(duration time.Duration) string { return fmt.Sprintf("%.2f s", duration.Seconds()) },
		"formatQuantile": FormatQuantile,
		"selectStyle":    selectStyle,
	}).ParseFS(pageFiles, "page.html"))
})

func renderPage(output io.Writer, overview *Overview) error {
	return getTemplateOnce().Execute(output, overview)
}

// selectStyle returns the CSS class of a problem. kind may be empty.
func selectStyle(kind health.Kind) string {
	switch {
	case kind == "":
		return ""
	case kind.GetClass() == health.ClassFailed || kind.GetClass() == health.ClassUnsafe:
		return "failed"
	}
	return "degraded"
}

func formatBytes[Size int64 | uint64](size Size) string { return formatQuantity(size) + "B" }

// formatQuantity abbreviates value with an SI prefix, such as 12.3k.
func formatQuantity[Number int | int64 | uint64 | float64](value Number) string {
	const prefixes = "kMGTPE"
	scaled := float64(value)
	if scaled < 999.5 {
		return fmt.Sprintf("%.0f", scaled)
	}
	index := 0
	for scaled /= 1000; scaled >= 999.95 && index < len(prefixes)-1; scaled /= 1000 {
		index++
	}
	return fmt.Sprintf("%.1f%c", scaled, prefixes[index])
}

// Watcher produces consecutive overviews. It is not safe for concurrent use.
type Watcher struct{ previous Sample }

// QueryOverview queries every node. The load is that since the previous call.
func (w *Watcher) QueryOverview(ctx context.Context, client *adminclient.Client) *Overview {
	current := queryCluster(ctx, client)
	overview := NewOverview(w.previous, current)
	w.previous = current
	return overview
}

// refreshOldSample lets a page that has just been opened show the current load, and not none or the
// average since the previous visit.
func (w *Watcher) refreshOldSample(ctx context.Context, client *adminclient.Client) {
	if time.Since(w.previous.Time) <= maxLoadInterval {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, firstLoadInterval)
	defer cancel()
	w.QueryOverview(ctx, client)
	<-ctx.Done()
}
