package prefetch

// loadLines requires a lineCount of at least 1.
func loadLines(address, lineCount uintptr)
