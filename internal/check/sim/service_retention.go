package sim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	pathSharedLogDeleted        Path = "service/log-deleted"
	pathUnreleasedSharedLogKept Path = "service/unreleased-log-kept"
)

// retainedLog is a shared log that has not been deleted. sharedlog.CheckLogUse decides about it.
type retainedLog struct {
	volume *vfs.Memory
	path   string
	// markers are the names of its empty files. They are outside volume, whose faults aim at records.
	markers []string
}

func (l *retainedLog) addMarker(name string) {
	if !slices.Contains(l.markers, name) {
		l.markers = append(l.markers, name)
	}
}

func (l *retainedLog) removeMarker(name string) {
	l.markers = slices.DeleteFunc(l.markers, func(marker string) bool { return marker == name })
}

// listRetainedLogs returns the logs on the present disk of n, oldest first.
func (n *node) listRetainedLogs() []*retainedLog {
	return slices.DeleteFunc(slices.Clone(n.retainedLogs), func(log *retainedLog) bool { return log.volume != n.disk.GetServiceVolume() })
}

// addNodeUser precedes the attachment of p to s.
func (p *process) addNodeUser(s *serviceProcess) {
	s.retained.addMarker(sharedlog.FormatNodeUser(p.node.id))
	p.hasReleasedLogs = false
}

// updateLogUsers does what sharedlog.Client.UpdateLogUsers and the service do after an iteration of the node.
// A node of the previous release leaves no markers for its directory.
func (p *process) updateLogUsers() {
	n, s := p.node, p.service
	if s == nil || p.hasReleasedLogs || !n.isLoaded() {
		return
	}
	id := p.store.GetDirectoryID()
	if !n.hasOlderBuild {
		s.retained.addMarker(sharedlog.FormatDirectoryUser(id))
	}
	if p.store.NamesDetachedLog() {
		return
	}
	p.hasReleasedLogs = true
	for _, log := range n.listRetainedLogs() {
		if log == s.retained {
			continue
		}
		if !n.hasOlderBuild {
			log.removeMarker(sharedlog.FormatDirectoryUser(id))
			log.addMarker(sharedlog.FormatReleaseMarker(id))
		}
		if s == n.getService() {
			log.removeMarker(sharedlog.FormatNodeUser(n.id))
		}
	}
	n.removeUnusedLogs()
}

// removeUnusedLogs skips the logs that a running service has locked.
func (n *node) removeUnusedLogs() {
	c := n.cluster
	for _, log := range n.listRetainedLogs() {
		if slices.ContainsFunc(n.services, func(s *serviceProcess) bool { return s.retained == log }) {
			continue
		}
		switch hasUser, hasUnreleasedRecords := sharedlog.CheckLogUse(log.volume, log.path, log.markers); {
		case hasUser:
		case hasUnreleasedRecords:
			c.countPath(pathUnreleasedSharedLogKept)
		default:
			c.writeTrace("%v deletes %s", n, log.path)
			c.countPath(pathSharedLogDeleted)
			n.retainedLogs = slices.DeleteFunc(n.retainedLogs, func(other *retainedLog) bool { return other == log })
			log.volume.Wipe(log.path)
		}
	}
}
