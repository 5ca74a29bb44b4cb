package adminserver

import (
	"maps"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

const (
	// usersRevisionRetention exceeds the longest interval between a gateway's polls of each machine.
	usersRevisionRetention = 30 * time.Second
	// These bound the memory of pollRecord.counts.
	maxPollingMachineCount, maxMachineNameSize = 1024, 256
)

// pollRecord holds what the senders of configuration queries have stated about themselves. They have no port that a command could ask.
type pollRecord struct {
	mutex         sync.Mutex
	usersRevision uint64
	usersTime     time.Time
	counts        map[string]uint64
}

func (r *pollRecord) recordUsersRevision(revision uint64, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if revision >= r.usersRevision || now.Sub(r.usersTime) > usersRevisionRetention {
		r.usersRevision, r.usersTime = revision, now
	}
}

func (r *pollRecord) recordMachine(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts == nil || len(r.counts) > maxPollingMachineCount {
		r.counts = map[string]uint64{}
	}
	if len(name) <= maxMachineNameSize {
		r.counts[name]++
	}
}

func (r *pollRecord) fillDetails(details *adminapi.NodeDetails, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if details.PollCounts = maps.Clone(r.counts); now.Sub(r.usersTime) <= usersRevisionRetention {
		details.PolledUsersRevision = r.usersRevision
	}
}
