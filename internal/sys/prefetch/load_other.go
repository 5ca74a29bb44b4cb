//go:build !amd64

package prefetch

func loadLines(_, _ uintptr) {}
