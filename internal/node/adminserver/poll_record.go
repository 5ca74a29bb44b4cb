package adminserver

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

const (
	// usersRevisionRetention exceeds the longest interval between a gateway's polls of each machine.
	usersRevisionRetention = 30 * time.Second
	// These bound the memory of pollRecord.reports.
	maxReportCount, maxReportSize = 1024, 512
)

// pollRecord holds what the senders of configuration queries have stated about themselves. They have no port that a command could ask.
type pollRecord struct {
	mutex         sync.Mutex
	usersRevision uint64
	usersTime     time.Time
	reports       map[string]receivedReport
}

type receivedReport struct {
	adminapi.MachineReport
	time time.Time
}

func (r *pollRecord) recordUsersRevision(revision uint64, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if revision >= r.usersRevision || now.Sub(r.usersTime) > usersRevisionRetention {
		r.usersRevision, r.usersTime = revision, now
	}
}

func (r *pollRecord) recordMachineReport(report adminapi.MachineReport, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reports == nil || len(r.reports) > maxReportCount {
		r.reports = map[string]receivedReport{}
	}
	r.reports[report.Machine] = receivedReport{report, now}
}

func (r *pollRecord) fillDetails(details *adminapi.NodeDetails, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.usersTime) <= usersRevisionRetention {
		details.PolledUsersRevision = r.usersRevision
	}
	for _, name := range slices.Sorted(maps.Keys(r.reports)) {
		report := r.reports[name]
		if report.Age = now.Sub(report.time); report.Age <= adminapi.MaxMachineReportAge {
			details.MachineReports = append(details.MachineReports, report.MachineReport)
		}
	}
}
