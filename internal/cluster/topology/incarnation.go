package topology

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
)

// Every init of a cluster file reuses its node IDs and revisions, so layouts are comparable only within one incarnation.
// Any other layout is unconfirmed: its holder uses the addresses, but never passes it on (journal/incarnations.md).

const incarnationTemplate = `# Written by init and restore. Commands refuse the nodes of any other incarnation.
incarnation = "%v"

`

var incarnationPattern = regexp.MustCompile(`(?m)^([ \t]*["']?incarnation["']?[ \t]*=[ \t]*["']+)[0-9A-Fa-f]*`)

func (b *builder) addIncarnation(text string) {
	if text != "" && (b.cluster.Incarnation.UnmarshalText([]byte(text)) != nil || len(text) != len(b.cluster.Incarnation.String())) {
		b.rejectValue("incarnation", text, "must be the 16 hexadecimal digits that init or restore has written")
	}
}

// IsUnconfirmed reports whether the layout of shard may belong to another incarnation than c.Incarnation.
func (c *Cluster) IsUnconfirmed(shard int) bool {
	_, found := c.Unconfirmed[shard]
	return found
}

func (c *Cluster) markUnconfirmed(shard int, incarnation raft.HistoryID) {
	if c.Unconfirmed == nil {
		c.Unconfirmed = map[int]raft.HistoryID{}
	}
	c.Unconfirmed[shard] = incarnation
}

// getMinAcceptedRevision returns the lowest revision that replaces the layout of shard. One of an unknown
// incarnation may be the only record of a removal, so an earlier revision does not replace it.
func (c *Cluster) getMinAcceptedRevision(shard int) uint64 {
	switch incarnation, isUnconfirmed := c.Unconfirmed[shard]; {
	case !isUnconfirmed:
		return c.Revisions[shard].Number + 1
	case incarnation == 0:
		return c.Revisions[shard].Number
	}
	return 1
}

// AdoptIncarnation returns c if it has incarnation, and otherwise a copy with incarnation whose changed layouts are unconfirmed.
func (c *Cluster) AdoptIncarnation(incarnation raft.HistoryID) *Cluster {
	if incarnation == c.Incarnation {
		return c
	}
	adopted := c.WithIncarnation(incarnation)
	adopted.Unconfirmed = maps.Clone(c.Unconfirmed)
	for _, layout := range c.ListChangedLayouts() {
		adopted.markUnconfirmed(layout.Shard, c.Incarnation)
	}
	return adopted
}

// WithIncarnation returns a copy of c whose layouts belong to incarnation, as after an init or restore with c.
func (c *Cluster) WithIncarnation(incarnation raft.HistoryID) *Cluster {
	result := *c
	result.Incarnation = incarnation
	return &result
}

// mergeUnconfirmedLayouts returns the cluster with those of layouts that are newer than its own, as unconfirmed ones.
func (c *Cluster) mergeUnconfirmedLayouts(layouts []Layout) *Cluster {
	layouts = slices.DeleteFunc(slices.Clone(layouts), func(layout Layout) bool {
		return layout.Shard >= c.ShardCount || layout.Revision.Number <= c.Revisions[layout.Shard].Number
	})
	merged := c.MergeLayouts(layouts...)
	for _, layout := range layouts {
		merged.markUnconfirmed(layout.Shard, 0)
	}
	return merged
}

// SaveIncarnation sets the incarnation of the cluster file at path, and keeps the rest of its text.
func SaveIncarnation(path string, incarnation raft.HistoryID) error {
	data, err := textfile.ReadFile(path, MaxFileSize)
	if err != nil {
		return err
	}
	if data = textfile.TrimByteOrderMark(data); incarnationPattern.Match(data) {
		data = incarnationPattern.ReplaceAll(data, []byte("${1}"+incarnation.String()))
	} else {
		setting := fmt.Appendf(nil, incarnationTemplate, incarnation)
		if bytes.Contains(data, []byte("\r\n")) {
			setting = bytes.ReplaceAll(setting, []byte("\n"), []byte("\r\n"))
		}
		data = append(setting, data...)
	}
	if _, err := ParseCluster(data); err != nil {
		return err
	}
	return replaceFile(path, data)
}
