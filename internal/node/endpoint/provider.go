package endpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// The delay before a node connects again doubles between these bounds.
const (
	minAttachDelay = 5 * time.Millisecond
	maxAttachDelay = 500 * time.Millisecond
)

// ProviderOptions configures a Provider.
type ProviderOptions struct {
	Loop *eventloop.Loop
	// Socket is the address of the endpoint's control socket.
	Socket string
	ID     raft.NodeID
	Shard  int
	// RecordDirectory is the node's data directory with faults enabled, and otherwise empty.
	RecordDirectory string
	// Accept is the accept function for the streams of the endpoint.
	Accept func(*eventloop.Conn) eventloop.Handler
	Logger *slog.Logger
}

// Provider owns the shared memory of a node, and keeps the node attached to its machine's endpoint.
// Its methods run on the node's event loop, except Close. That voids the published lease, so it must precede
// the release of the lock on the data directory.
type Provider struct {
	options      ProviderOptions
	tables       shm.SparseFile
	headerMemory []byte
	feedback     *shm.Segment
	// links is indexed by the event loop of the endpoint.
	links [maxLoopCount]*eventloop.Multiplexer

	status        atomic.Pointer[Status]
	statusChanges chan struct{}
	closeStack
}

// NewProvider creates the shared memory.
func NewProvider(options ProviderOptions) (*Provider, error) {
	p := &Provider{options: options, statusChanges: make(chan struct{}, 1)}
	p.status.Store(&Status{})
	if err := p.createMemory(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { p.stayAttached(ctx) })
	p.deferClose(func() error {
		cancel()
		group.Wait()
		return nil
	})
	return p, nil
}

func (p *Provider) createMemory() (err error) {
	if p.tables, err = shm.CreateSparseFile("leasekv-keys", kv.SharedMemorySize); err != nil {
		return err
	}
	// The descriptor stays open until the process exits, because a load that is in progress still uses it.
	if p.headerMemory, err = p.tables.MapRange(0, nodeHeaderSize, nil); err != nil {
		return fmt.Errorf("map shared memory: %w", err)
	}
	p.deferClose(func() error { return p.tables.UnmapRange(p.headerMemory) })
	releaseMark, err := viewMemory[nodeHeader](p.headerMemory).owner.Hold()
	if err != nil {
		return err
	}
	p.deferClose(releaseMark)
	if p.feedback, err = shm.CreateSegment("leasekv-feedback", feedbackArraySize); err == nil {
		p.deferClose(p.feedback.Close)
	}
	return err
}

// NewSharing returns the replica.Options.Sharing of the node.
func (p *Provider) NewSharing() *replica.Sharing {
	return &replica.Sharing{Page: &viewMemory[nodeHeader](p.headerMemory).page, Arena: kv.NewArena(p.tables), OnProgress: p.wakeWaiters}
}

func (p *Provider) wakeWaiters() {
	for index, link := range p.links {
		if isWaiting := &p.getFeedback()[index].IsWaiting; link != nil && isWaiting.Load() {
			isWaiting.Store(false)
			link.SendEmptyFrame()
		}
	}
}

func (p *Provider) getFeedback() *feedbackArray { return viewMemory[feedbackArray](p.feedback.Bytes) }

// CountReads returns the number of reads that endpoints have answered for this process.
func (p *Provider) CountReads() (readCount uint64) {
	for index := range maxLoopCount {
		readCount += p.getFeedback()[index].ReadCount.Load()
	}
	return readCount
}

// ListRecorders returns the measurements of those reads. They are valid until Close, and may be changing.
func (p *Provider) ListRecorders() (recorders []*traffic.Recorder) {
	for index := range maxLoopCount {
		if feedback := &p.getFeedback()[index]; feedback.ReadCount.Load() > 0 {
			recorders = append(recorders, &feedback.Recorder)
		}
	}
	return recorders
}

// SetStatus is cheap unless status has changed.
func (p *Provider) SetStatus(status Status) {
	if status == *p.status.Load() {
		return
	}
	p.status.Store(new(status))
	p.applyClientCut()
	select {
	case p.statusChanges <- struct{}{}:
	default:
	}
}

func (p *Provider) applyClientCut() {
	for _, link := range p.links {
		if link != nil && p.status.Load().AreClientsCut {
			link.GetCarrier().PauseInput()
		} else if link != nil {
			link.GetCarrier().ResumeInput()
		}
	}
}

func (p *Provider) stayAttached(ctx context.Context) {
	var lastWarning string
	for delay := time.Duration(0); clock.SleepUntilDone(ctx, delay); delay = min(max(2*delay, minAttachDelay), maxAttachDelay) {
		switch err := p.runAttachment(ctx); {
		case err == nil:
			delay = 0
		case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, syscall.ECONNRESET), errors.Is(err, io.EOF), ctx.Err() != nil:
		case err.Error() != lastWarning:
			lastWarning = err.Error()
			p.options.Logger.Warn("cannot attach to the endpoint, so clients must connect to this node", "error", err)
		}
	}
}

// runAttachment returns nil once an attachment has ended. It sends no memory before the greeting, because
// a paused endpoint would keep that of every earlier process of this node allocated.
func (p *Provider) runAttachment(ctx context.Context) error {
	expected, err := describeFormat()
	if err != nil {
		return err
	}
	control, err := shm.Dial(p.options.Socket)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { control.Close() })
	var received greeting
	sockets, err := receiveMessage(control, &received, 1, maxLoopCount)
	if err == nil && received.Format != expected {
		closeDescriptors(sockets)
		return fmt.Errorf("the endpoint runs the program %q, expected %q", received.Format, expected)
	} else if err != nil {
		return err
	}
	p.options.Loop.Post(func() { p.adoptLinks(sockets, cancel) })
	err = sendMessage(control, attachment{
		ID: p.options.ID, Shard: p.options.Shard, RecordDirectory: p.options.RecordDirectory, HostTime: clock.System{}.Now(), Status: *p.status.Load(),
	}, p.tables.Descriptor, p.feedback.Descriptor)
	if err == nil {
		_, err = receiveMessage(control, &received, 0, 0)
	}
	if err != nil {
		return err
	}
	go func() {
		_, _ = receiveMessage(control, new(greeting), 0, 0) // It returns when either side closes.
		cancel()
	}()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.statusChanges:
			if err := sendMessage(control, p.status.Load()); err != nil {
				return err
			}
		}
	}
}

func (p *Provider) adoptLinks(sockets []int, endAttachment func()) {
	for _, previous := range p.links {
		if previous != nil {
			previous.GetCarrier().Close()
		}
	}
	clear(p.links[:])
	for index, socket := range sockets {
		link, err := p.options.Loop.NewMultiplexer(socket, eventloop.MultiplexerOptions{Accept: p.options.Accept, OnInput: func() {}, OnClose: endAttachment})
		if err != nil {
			endAttachment()
		} else {
			p.links[index] = link
		}
	}
	p.applyClientCut()
}
