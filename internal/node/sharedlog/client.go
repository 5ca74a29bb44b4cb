package sharedlog

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/node/machinelink"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// Client is the storage.Service of a node. It belongs to the event loop.
type Client struct {
	// IsStopping and IsLagging keep the node on its own log.
	IsStopping, IsLagging bool
	// UsesOwnLog makes the client only release logs. Set it before StartClient.
	UsesOwnLog bool
	// IdentityFile is empty if the machine has none. Set it before StartClient.
	IdentityFile identityfile.Path
	// Reporter needs an acceptor of its own. Unlike the rest, it is safe on any goroutine.
	Reporter machinelink.Reporter

	loop          *eventloop.Loop
	store         *storage.Store
	dataDirectory string
	// logDirectory contains the logs.
	logDirectory string
	// lastUserJob, unless nil, is closed at the end of the last runUserJob.
	lastUserJob chan struct{}
	ownSignal   *os.File
	segment     *shm.Segment
	// alarm is that of the last service, or 0.
	alarm signal
	// attached is nil while no service has offered a log.
	attached      *attachment
	isMachineBusy atomic.Bool
	leaderCPUs    atomic.Pointer[unix.CPUSet]
}

type attachment struct {
	conn          *servicelink.Conn
	serviceSignal signal
	log           storage.SharedLogReference
	// relativeLog has the path from the data directory.
	relativeLog storage.SharedLogReference
	// isAddingUser is set first, and hasUser once the log is durably kept for the data directory.
	isAddingUser, hasUser, isReported bool
}

// StartClient follows storage.Open with c as the Service unless UsesOwnLog is set.
func (c *Client) StartClient(loop *eventloop.Loop, store *storage.Store, dataDirectory, logDirectory string) (err error) {
	c.loop, c.store, c.logDirectory = loop, store, logDirectory
	if c.dataDirectory, err = filepath.Abs(dataDirectory); err != nil {
		return err
	}
	c.ownSignal, err = watchSignal(loop, store.HandleServiceSignal)
	return err
}

// OfferGrant implements storage.Service.
func (c *Client) OfferGrant(terms grant.Terms) (memory []byte, err error) {
	c.closeSegment()
	if c.segment, err = shm.CreateSegment("leasekv-grant", grant.SegmentSize); err != nil {
		return nil, err
	}
	return c.segment.Data, c.attached.conn.SendMessage(servicelink.Message{Kind: kindGrant, Payload: grant.EncodeTerms(terms), Files: []*os.File{c.segment.File, c.ownSignal}})
}

func (c *Client) closeSegment() {
	if c.segment != nil {
		c.segment.Close()
	}
}

// WakeService implements storage.Service.
func (c *Client) WakeService() { c.attached.serviceSignal.raiseSignal() }

// AllowsGrants implements storage.Service.
func (c *Client) AllowsGrants() bool { return !c.IsStopping && !c.IsLagging }

// IsMachineBusy returns the argument of Replica.SetMachineBusy.
func (c *Client) IsMachineBusy() bool { return c.isMachineBusy.Load() }

// UpdateLogUsers keeps the offered log for the data directory, and lets earlier logs be deleted. It runs in each
// iteration once the replica has loaded, because the load can change the directory's ID.
func (c *Client) UpdateLogUsers() {
	switch a := c.attached; {
	case a == nil || a.isReported:
	case !c.UsesOwnLog && !a.isAddingUser:
		a.isAddingUser = true
		c.runUserJob(func(id storage.DirectoryID) error { return addUser(a.log.Path, FormatDirectoryUser(id)) }, func() {
			if a.hasUser = true; c.attached == a {
				c.store.AttachService(a.relativeLog)
			}
		})
	case (c.UsesOwnLog || a.hasUser) && !c.store.NamesDetachedLog():
		a.isReported = true
		c.runUserJob(func(id storage.DirectoryID) error {
			releaseDirectory(slices.DeleteFunc(listLogs(c.logDirectory), func(path string) bool { return filepath.Base(path) == filepath.Base(a.log.Path) }), id)
			// A failure ends the connection, and the next one repeats the report.
			return a.conn.SendMessage(servicelink.Message{Kind: kindOnlyLog, Payload: encodeReference(a.log)})
		}, func() {})
	}
}

// runUserJob runs work off the loop, after the previous job, so that no removal overtakes the addition to a later log.
// After a failed addition the node uses its own log.
func (c *Client) runUserJob(work func(id storage.DirectoryID) error, onSuccess func()) {
	id, previous, done := c.store.GetDirectoryID(), c.lastUserJob, make(chan struct{})
	c.lastUserJob = done
	go func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		if work(id) == nil {
			c.loop.Post(onSuccess)
		}
	}()
}

// ReleaseLogs follows the end of the loop, if the data directory names no log.
func (c *Client) ReleaseLogs() {
	if c.lastUserJob != nil {
		<-c.lastUserJob
	}
	releaseDirectory(listLogs(c.logDirectory), c.store.GetDirectoryID())
}

func (c *Client) replaceAttachment(next *attachment) {
	if c.attached != nil {
		c.attached.serviceSignal.closeSignal()
	}
	c.attached = next
	c.store.AttachService(storage.SharedLogReference{})
}

// Close follows the end of the loop.
func (c *Client) Close() error {
	if c.closeSegment(); c.alarm != 0 {
		c.alarm.closeSignal()
	}
	c.replaceAttachment(nil)
	return c.ownSignal.Close()
}

// AcceptService is a servicelink.Acceptor.
func (c *Client) AcceptService(conn *servicelink.Conn) servicelink.Handler {
	// A failure ends the connection.
	_ = conn.SendMessage(servicelink.Message{Kind: kindIdentityFile, Payload: []byte(c.IdentityFile)})
	return serviceHandler{c, conn}
}

type serviceHandler struct {
	client *Client
	conn   *servicelink.Conn
}

func (h serviceHandler) HandleMessage(message servicelink.Message) (err error) {
	if message.Kind == kindBusy || message.Kind == kindNotBusy {
		h.client.isMachineBusy.Store(message.Kind == kindBusy)
	}
	if message.Kind == kindLeaderCPUs {
		return h.client.receiveLeaderCPUs(message)
	}
	if message.Kind == kindAlarm && !h.client.UsesOwnLog {
		return h.receiveAlarm(message)
	}
	if message.Kind != kindLog {
		return nil
	}
	next := &attachment{conn: h.conn}
	if next.log, err = decodeReference(message.Payload); err != nil {
		return err
	}
	next.relativeLog = next.log
	if next.relativeLog.Path, err = filepath.Rel(h.client.dataDirectory, next.log.Path); err != nil {
		return err
	}
	if next.serviceSignal, err = receiveSignal(message, 1); err == nil {
		h.client.loop.Post(func() { h.client.replaceAttachment(next) })
	}
	return err
}

func (h serviceHandler) receiveAlarm(message servicelink.Message) error {
	alarm, err := receiveSignal(message, 1)
	if err == nil {
		h.client.loop.Post(func() {
			if h.client.replaceAlarm(alarm) != nil {
				h.conn.Close()
			}
		})
	}
	return err
}

func (h serviceHandler) HandleClose() {
	h.client.isMachineBusy.Store(false)
	h.client.leaderCPUs.Store(nil)
	h.client.loop.Post(func() { h.client.replaceAttachment(nil) })
}
