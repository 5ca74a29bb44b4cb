package admission

import (
	"log/slog"
	"sync"
	"time"
)

const logInterval = 10 * time.Second

// RefusalLog logs at most one refusal in 10 s, because remote hosts control their rate. The zero
// value is ready and safe for concurrent use.
type RefusalLog struct {
	mutex        sync.Mutex
	lastTime     time.Time
	omittedCount int
}

// LogRefusal logs a warning, or counts it for the next one.
func (l *RefusalLog) LogRefusal(logger *slog.Logger, message string, attributes ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.lastTime) < logInterval {
		l.omittedCount++
		return
	}
	logger.Warn(message, append(attributes, "omitted_count", l.omittedCount)...)
	l.lastTime, l.omittedCount = time.Now(), 0
}
