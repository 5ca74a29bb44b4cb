// Package endpoint is the client endpoint of a machine (Run), and a node's side of it (Provider). The endpoint
// answers reads for all local leaders from their memory, so that a read wakes no node (journal/shared-memory-reads.md).
//
// A node connects to the endpoint's control socket. It receives a greeting with one socket for each event loop,
// and sends an attachment with its memory files. A second greeting accepts that. It then sends each new Status.
package endpoint

import (
	"encoding/json"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

const maxLoopCount = 8

// nodeHeader is at the start of the memory that holds the tables of a node.
type nodeHeader struct {
	owner shm.OwnerMark
	page  sharedread.Page
}

type feedbackArray [maxLoopCount]proxy.Feedback

const (
	nodeHeaderSize    = int(unsafe.Sizeof(nodeHeader{}))
	feedbackArraySize = int(unsafe.Sizeof(feedbackArray{}))
)

func viewMemory[Layout any](memory []byte) *Layout { return (*Layout)(unsafe.Pointer(&memory[0])) }

// describeFormat returns a value that both sides must share. The layouts in memory are those of one build, so
// a node that was restarted from a replaced program serves its clients directly until the endpoint restarts too.
// Different builds can have one version, but the inode of a running program is neither written nor reused.
func describeFormat() (string, error) {
	var program unix.Stat_t
	if err := unix.Stat("/proc/self/exe", &program); err != nil {
		return "", fmt.Errorf("stat /proc/self/exe: %w", err)
	}
	return fmt.Sprintf("%s, device %d, inode %d", adminapi.DescribeBuild(), program.Dev, program.Ino), nil
}

type greeting struct{ Format string }

type attachment struct {
	ID    raft.NodeID
	Shard int
	// RecordDirectory is the data directory of a node that records its lease reads, and otherwise empty.
	RecordDirectory string
	// HostTime shows that both processes have the same clocks, which a time namespace would break.
	HostTime clock.Reading
	Status   Status
}

// Status is what an endpoint must know of a node apart from its lease.
type Status struct {
	// HasJoined is false while the node is empty. The IDs are those of its raft.History.
	HasJoined            bool
	Origin, BackupSource raft.HistoryID
	// AreClientsCut is that of faultapi.Settings.
	AreClientsCut bool
	// RequiresClientLease is constant once HasJoined. The endpoint may have read another version of the cluster file.
	RequiresClientLease bool
}

func sendMessage(control shm.Conn, message any, descriptors ...int) error {
	data, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return control.Send(data, descriptors...)
}

// receiveMessage returns between minCount and maxCount descriptors, which the caller owns.
func receiveMessage(control shm.Conn, message any, minCount, maxCount int) ([]int, error) {
	data, descriptors, err := control.Receive()
	if err == nil {
		err = json.Unmarshal(data, message)
	}
	if err == nil && (len(descriptors) < minCount || len(descriptors) > maxCount) {
		err = fmt.Errorf("a message has %d descriptors, expected %d to %d", len(descriptors), minCount, maxCount)
	}
	if err != nil {
		closeDescriptors(descriptors)
		return nil, err
	}
	return descriptors, nil
}

func closeDescriptors(descriptors []int) {
	for _, descriptor := range descriptors {
		unix.Close(descriptor)
	}
}
