package main

import (
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Every debit subtracts 1 from an account that starts at initialBalance. A balance thus identifies
// a version of the account, and the replies alone give the order in which the debits took effect.
const (
	initialBalance   = 1_000_000_000
	accountsPerShard = 32
)

// instant is a reading of this process's monotonic clock, relative to processStart.
type instant = time.Duration

var processStart = time.Now()

func getInstant() instant { return time.Since(processStart) }

// span runs from before a request was first sent until after its reply was received.
type span struct{ start, end instant }

// observation is one balance in a reply. version is initialBalance minus that balance.
type observation struct{ account, version int32 }

// readBatch holds the answered reads of one pipeline. node is 0 if the client chose the node.
type readBatch struct {
	span
	node         nodeID
	path         path
	observations []observation
}

// leaderRead is an answered probe whose node then reported that it leads. Its span includes that report.
// Only such a read can have used a lease: a follower may answer while another node's lease stands.
type leaderRead struct {
	span
	node nodeID
}

// debit is one request ID and its reply. Its span includes all retries.
type debit struct {
	span
	observation
	requestNumber int64
}

// repetition is a further reply to the request ID of an answered debit.
type repetition struct {
	original debit
	version  int32
}

// receipt is a key that is written once, with a TTL.
type receipt struct {
	span
	key string
}

// exclusion is a period in which nodes cannot reach a majority of the voters.
type exclusion struct {
	span
	nodes []nodeID
	// leaseAllowance is the time after start for which an earlier lease may still stand.
	leaseAllowance time.Duration
	// promise is violated by a later answer.
	promise promise
}

// shardRecord is everything that the clients of one shard sent and received, and the shard's faults.
// A resize spreads its keys over other shards.
type shardRecord struct {
	mutex        sync.Mutex
	index        int
	keys         []string
	reads        []readBatch
	leaderReads  []leaderRead
	debits       []debit
	repetitions  []repetition
	receipts     []receipt
	expiredKeys  []string
	sequences    []*sequence
	ledger       *ledger
	counter      *counterRecord
	members      []memberStatus
	hasMovedKeys bool
	exclusions   []exclusion
	// outages are the periods without a connected majority, which P5 does not count.
	outages []span
	// longPromises are the periods in which a restarted node of the fast profile may wait for maxAdaptiveTimeout.
	longPromises []span
	// memoryShortages are the periods in which debits get OOM, and so do not show that a leader answers.
	memoryShortages []span
	// leaseReadTimes are the ends of the leaderReads whose node's counter lease_reads had risen since its previous probe.
	leaseReadTimes []instant
	// moveSpan is the period in which a new member can lead before it is probed.
	moveSpan span
	// finalRead follows the last debit; restoredRead is the state of the backup, with the backup's span.
	finalRead, restoredRead *readBatch
}

func (r *shardRecord) updateLocked(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
}

// writeFile saves the record as text, with times in nanoseconds.
func (r *shardRecord) writeFile(directory string) error {
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("record-%d.txt.gz", r.index)))
	if err != nil {
		return err
	}
	output, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	fmt.Fprintf(output, "keys %v\nexclusions %+v\noutages %+v\nfinal %+v\nrestored %+v\n", r.keys, r.exclusions, r.outages, r.finalRead, r.restoredRead)
	for _, d := range r.debits {
		fmt.Fprintf(output, "debit %d %d id=%d %v\n", d.start, d.end, d.requestNumber, d.observation)
	}
	for _, batch := range r.reads {
		fmt.Fprintf(output, "read %d %d node=%d %q %v\n", batch.start, batch.end, batch.node, batch.path, batch.observations)
	}
	for _, read := range r.leaderReads {
		fmt.Fprintf(output, "leader-read %d %d node=%d\n", read.start, read.end, read.node)
	}
	fmt.Fprintf(output, "move %d %d\n", r.moveSpan.start, r.moveSpan.end)
	for _, readTime := range r.leaseReadTimes {
		fmt.Fprintf(output, "lease-read %d\n", readTime)
	}
	return errors.Join(output.Close(), file.Close())
}
