package session

import "time"

func (h *harness) IsWindowCovered(time.Duration) bool { return true }
