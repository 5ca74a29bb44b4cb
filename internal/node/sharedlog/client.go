package sharedlog

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/node/machinelink"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// Client is the storage.Service of a node. It belongs to the event loop.
type Client struct {
	// IsStopping keeps the node on its own log.
	IsStopping bool
	// Reporter needs an acceptor of its own. Unlike the rest, it is safe on any goroutine.
	Reporter machinelink.Reporter

	loop          *eventloop.Loop
	store         *storage.Store
	dataDirectory string
	ownSignal     *os.File
	segment       *shm.Segment
	// alarm is that of the last service, or 0.
	alarm signal
	// attached is nil while no service has offered a log.
	attached      *attachment
	isMachineBusy atomic.Bool
}

type attachment struct {
	conn          *servicelink.Conn
	serviceSignal signal
	log           storage.SharedLogReference
	isReported    bool
}

// StartClient follows storage.Open with c as the Service.
func (c *Client) StartClient(loop *eventloop.Loop, store *storage.Store, dataDirectory string) (err error) {
	c.loop, c.store = loop, store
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
func (c *Client) AllowsGrants() bool { return !c.IsStopping }

// IsMachineBusy returns the argument of Replica.SetMachineBusy.
func (c *Client) IsMachineBusy() bool { return c.isMachineBusy.Load() }

// ReportReleasedLogs lets the service delete earlier logs. It runs in each iteration once the replica has loaded.
func (c *Client) ReportReleasedLogs() {
	if a := c.attached; a != nil && !a.isReported && !c.store.NamesDetachedLog() {
		a.isReported = true
		// A failure ends the connection, and the next one repeats the report.
		_ = a.conn.SendMessage(servicelink.Message{Kind: kindOnlyLog, Payload: encodeReference(a.log)})
	}
}

func (c *Client) replaceAttachment(next *attachment, log storage.SharedLogReference) {
	if c.attached != nil {
		c.attached.serviceSignal.closeSignal()
	}
	c.attached = next
	c.store.AttachService(log)
}

// Close follows the end of the loop.
func (c *Client) Close() error {
	if c.closeSegment(); c.alarm != 0 {
		c.alarm.closeSignal()
	}
	c.replaceAttachment(nil, storage.SharedLogReference{})
	return c.ownSignal.Close()
}

// AcceptService is a servicelink.Acceptor.
func (c *Client) AcceptService(conn *servicelink.Conn) servicelink.Handler {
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
	if message.Kind == kindAlarm {
		return h.receiveAlarm(message)
	}
	if message.Kind != kindLog {
		return nil
	}
	next := &attachment{conn: h.conn}
	if next.log, err = decodeReference(message.Payload); err != nil {
		return err
	}
	relative := next.log
	if relative.Path, err = filepath.Rel(h.client.dataDirectory, next.log.Path); err != nil {
		return err
	}
	if next.serviceSignal, err = receiveSignal(message, 1); err == nil {
		h.client.loop.Post(func() { h.client.replaceAttachment(next, relative) })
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
	h.client.loop.Post(func() { h.client.replaceAttachment(nil, storage.SharedLogReference{}) })
}
