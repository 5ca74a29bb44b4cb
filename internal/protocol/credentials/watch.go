package credentials

import (
	"bytes"
	"context"
	"time"
)

const pollInterval = time.Second

// WatchSource calls onChange whenever source, which may be nil, returns another user, secret or certificate. A node closes the
// connections of the earlier ones at the last step of a rotation. It returns when ctx is done, or at a result without IsPolled.
func WatchSource(ctx context.Context, source Source, onChange func()) {
	if source == nil {
		return
	}
	var previous Credentials
	for isFirst, ticks := true, time.Tick(pollInterval); ; isFirst = false {
		if current, err := source(); err == nil { // A dial reports the error.
			if !current.IsPolled {
				return
			}
			if !isFirst && !current.hasLoginOf(previous) {
				onChange()
			}
			previous = current
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (c Credentials) hasLoginOf(other Credentials) bool {
	return c.User == other.User && c.Secret == other.Secret && bytes.Equal(c.encodeChain(), other.encodeChain())
}

func (c Credentials) encodeChain() []byte {
	if c.TLS == nil || len(c.TLS.Certificates) == 0 {
		return nil
	}
	return bytes.Join(c.TLS.Certificates[0].Certificate, nil)
}
