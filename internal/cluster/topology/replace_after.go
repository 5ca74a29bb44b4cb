package topology

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// ReplaceAfterKey names the time for which a node may be unusable before the cluster replaces it.
	ReplaceAfterKey = "replace_after"
	// DefaultReplaceAfter exceeds a reboot.
	DefaultReplaceAfter = 5 * time.Minute
	// MinReplaceAfter exceeds the restart of a process and two elections.
	MinReplaceAfter = 30 * time.Second
	// ReplaceNever is the Cluster.ReplaceAfter of the value ReplaceNeverText.
	ReplaceNever     time.Duration = -1
	ReplaceNeverText               = "off"
)

const replaceAfterTemplate = `# How long a machine may be down, or its disk or memory unusable, before its nodes move to
# other machines. At least "%v", or "off".
%sreplace_after = %q

`

// GetReplaceAfter returns the value of replace_after, or ReplaceNever.
func (c *Cluster) GetReplaceAfter() time.Duration {
	return cmp.Or(c.ReplaceAfter, DefaultReplaceAfter)
}

// appendReplaceAfter writes the default as a comment, because release 0.5.0 refuses the key.
func (c *Cluster) appendReplaceAfter(data []byte) []byte {
	prefix, value := "", c.GetReplaceAfter().String()
	switch c.GetReplaceAfter() {
	case DefaultReplaceAfter:
		prefix = "# "
	case ReplaceNever:
		value = ReplaceNeverText
	}
	return fmt.Appendf(data, replaceAfterTemplate, MinReplaceAfter, prefix, value)
}

func (b *builder) addReplaceAfter(value string) {
	if value == ReplaceNeverText {
		b.cluster.ReplaceAfter = ReplaceNever
	} else if _, err := time.ParseDuration(value); err != nil {
		b.rejectValue(ReplaceAfterKey, value, `must be a duration with a unit, such as "5m", or %q`, ReplaceNeverText)
	} else if duration := b.parseDuration(ReplaceAfterKey, value, MinReplaceAfter); duration != DefaultReplaceAfter {
		b.cluster.ReplaceAfter = duration
	}
}
