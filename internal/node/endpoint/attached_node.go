package endpoint

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// attachedNode is a node process as one worker sees it. Each worker has its own mappings, so that it can
// move them without a lock. It implements proxy.Link.
type attachedNode struct {
	attachment
	reader   *sharedread.Reader
	feedback *shm.Segment
	link     *eventloop.Multiplexer
	// inUse is nil unless the worker's proxy.Machine has the node.
	inUse *proxy.Node
	closeStack
}

// countNodeDescriptors counts the control socket of a node, and its two memory files and one link in each worker.
func countNodeDescriptors(loopCount int) int { return 1 + 3*loopCount }

// openNode leaves the descriptors to the caller.
func openNode(received attachment, tablesDescriptor, feedbackDescriptor int) (*attachedNode, error) {
	n := &attachedNode{attachment: received}
	if err := errors.Join(n.openReader(tablesDescriptor), n.mapFeedback(feedbackDescriptor)); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *attachedNode) openReader(descriptor int) (err error) {
	tables := shm.SparseFile{Access: shm.ReadOnly}
	if tables.Descriptor, err = duplicateDescriptor(descriptor); err != nil {
		return err
	}
	n.deferClose(tables.Close)
	memory, err := tables.MapRange(0, nodeHeaderSize, nil)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	n.deferClose(func() error { return tables.UnmapRange(memory) })
	header := viewMemory[nodeHeader](memory)
	options := sharedread.Options{Page: &header.page, Memory: tables, IsNodeAlive: header.owner.IsHeld}
	if n.RecordDirectory != "" {
		record, err := fault.OpenServingRecord(n.RecordDirectory)
		if err != nil {
			return err
		}
		n.deferClose(record.Close)
		options.OnLeaseRead = func(term raft.Term, hostTime clock.Reading) { record.AddCheck(term, hostTime.Raw) }
	}
	n.reader = sharedread.NewReader(options)
	n.deferClose(func() error {
		n.reader.Close()
		return nil
	})
	return nil
}

func (n *attachedNode) mapFeedback(descriptor int) (err error) {
	if descriptor, err = duplicateDescriptor(descriptor); err != nil {
		return err
	}
	if n.feedback, err = shm.MapSegment(descriptor, shm.ReadWrite); err == nil {
		n.deferClose(n.feedback.Close)
	}
	return err
}

func duplicateDescriptor(descriptor int) (int, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	return duplicate, os.NewSyscallError("fcntl", err)
}

// OpenStream implements proxy.Link.
func (n *attachedNode) OpenStream(handler proxy.StreamHandler) proxy.Stream {
	return n.link.OpenStream(handler)
}

// SendPing implements proxy.Link.
func (n *attachedNode) SendPing() { n.link.SendPing() }

func (n *attachedNode) handleInput() {
	if n.inUse != nil {
		n.inUse.HandleActivity()
	}
}

// closeStack releases resources in the reverse order of their acquisition.
type closeStack []func() error

func (s *closeStack) deferClose(closeFunction func() error) {
	*s = append(closeStack{closeFunction}, *s...)
}

// Close runs the functions of deferClose.
func (s *closeStack) Close() (err error) {
	for _, closeFunction := range *s {
		err = errors.Join(err, closeFunction())
	}
	return err
}
