package sharedlog

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

const (
	// Checkpoints are between one and two minCheckpointInterval apart, at random so that nodes differ.
	minCheckpointInterval = time.Second
	// A record is late after minRecordTimeout, or after ownWriteFactor times the last write to the own log. If
	// the disk itself is slow, a write of each node would only add to its queue. The minimum exceeds the period of a quota.
	minRecordTimeout = 150 * time.Millisecond
	ownWriteFactor   = 2
	maxRecordTimeout = 500 * time.Millisecond
)

// ClientOptions configure a Client. The functions run on the event loop.
type ClientOptions struct {
	Machine       service.Machine
	Node          raft.NodeID
	DataDirectory string
	Loop          *eventloop.Loop
	// Store must be loaded. Disk is its executor, whose injected faults also apply to the shared log.
	Store  *storage.Store
	Disk   *diskio.Executor
	Logger *slog.Logger

	ListMembers func() []raft.NodeID
	// GetOwnWriteDuration returns the duration of the last write to the own log.
	GetOwnWriteDuration func() time.Duration
	// OnSynced receives the duration of each record.
	OnSynced func(time.Duration)
}

// Client keeps a node attached to the shared log of its machine. Its methods run on the event loop.
type Client struct {
	options ClientOptions
	// mailbox is nil while no writer is connected.
	mailbox     *mailbox
	writerEvent shm.Event
	isSubmitted bool
	submitTime  time.Time

	recordTimer, checkpointTimer *eventloop.Timer
	stopConnecting               func()
}

// StartClient connects in the background, and again whenever the writer has ended.
func StartClient(options ClientOptions) *Client {
	c := &Client{options: options, checkpointTimer: options.Loop.NewTimer(options.Store.AdvanceCheckpoint)}
	c.recordTimer = options.Loop.NewTimer(c.abandonLateRecord)
	c.startConnecting()
	return c
}

// Close must be called after the loop has ended.
func (c *Client) Close() error {
	c.stopConnecting()
	return nil
}

// IsUsable implements storage.SharedLink. A fault of this node's disk must affect its writes and no others.
func (c *Client) IsUsable() bool {
	return c.options.Disk.GetFaults() == diskio.Faults{DropsUnsyncedWrites: c.mailbox.writerDropsWrites.Load()}
}

// SubmitRecord implements storage.SharedLink.
func (c *Client) SubmitRecord(record []byte) {
	c.mailbox.putRecord(record, c.writerEvent)
	c.isSubmitted, c.submitTime = true, time.Now()
	c.recordTimer.Reset(min(max(minRecordTimeout, ownWriteFactor*c.options.GetOwnWriteDuration()), maxRecordTimeout))
}

// PollCompletion completes the submitted record if it is durable. Call it in each iteration, before the replica runs.
func (c *Client) PollCompletion() {
	if c.isCompleted() {
		c.isSubmitted = false
		c.recordTimer.Stop()
		storeIfChanged(&c.mailbox.isNodeWaiting, false)
		c.options.OnSynced(time.Since(c.submitTime))
		c.options.Store.CompleteSharedRecord(c.mailbox.position)
	}
}

func (c *Client) isCompleted() bool {
	return c.isSubmitted && c.mailbox.completedCount.Load() == c.mailbox.submittedCount.Load()
}

// PrepareSleep returns the longest permitted sleep. Call it at the end of each iteration.
func (c *Client) PrepareSleep() time.Duration {
	if !c.checkpointTimer.IsScheduled() && c.options.Store.IsRelyingOnSharedLog() {
		c.checkpointTimer.Reset(minCheckpointInterval + rand.N(minCheckpointInterval))
	}
	if c.mailbox == nil {
		return eventloop.Forever
	}
	if dropsWrites := c.options.Disk.GetFaults().DropsUnsyncedWrites; dropsWrites != c.mailbox.nodeDropsWrites.Load() {
		c.mailbox.nodeDropsWrites.Store(dropsWrites)
		c.writerEvent.Signal()
	}
	if storeIfChanged(&c.mailbox.isNodeWaiting, c.isSubmitted); c.isCompleted() {
		return 0
	}
	return eventloop.Forever
}

func (c *Client) abandonLateRecord() {
	if !c.isCompleted() {
		c.options.Store.AbandonSharedRecord()
	}
}
