package machinelink

import (
	"encoding/json"
	"os"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

const (
	// kindState passes a segment with the JSON of a nodeState, which can exceed servicelink.MaxPayloadSize.
	kindState servicelink.Kind = 8 + iota
	// kindStateApplied answers each kindState.
	kindStateApplied
)

const (
	// applyTimeout ends the wait for a paused service, which applies the faults when it resumes.
	applyTimeout      = 100 * time.Millisecond
	applyPollInterval = time.Millisecond
)

type nodeState struct {
	// Incarnation is nil while the node is empty.
	Incarnation *raft.HistoryID   `json:"incarnation"`
	Faults      faultapi.Settings `json:"faults"`
}

// Reporter keeps the Links of a node's machine informed of the node's state. It is safe for concurrent use, and
// implements servicelink.Handler for each connection in turn.
type Reporter struct {
	mutex          sync.Mutex
	state          nodeState
	conn           *servicelink.Conn
	unappliedCount int
}

// AcceptService is a servicelink.Acceptor. The state precedes every grant on the connection.
func (r *Reporter) AcceptService(conn *servicelink.Conn) servicelink.Handler {
	r.reportChange(func() { r.conn = conn })
	return r
}

// SetIncarnation takes the origin of the node's data.
func (r *Reporter) SetIncarnation(incarnation raft.HistoryID) {
	r.reportChange(func() { r.state.Incarnation = &incarnation })
}

// SetFaults returns once the service has applied faults, or after applyTimeout.
func (r *Reporter) SetFaults(faults faultapi.Settings) {
	r.reportChange(func() { r.state.Faults = faults })
	for deadline := time.Now().Add(applyTimeout); !r.isApplied() && time.Now().Before(deadline); {
		time.Sleep(applyPollInterval)
	}
}

func (r *Reporter) isApplied() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.unappliedCount == 0
}

func (r *Reporter) reportChange(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if change(); r.conn != nil && r.sendState() != nil {
		// The next connection repeats the state.
		r.conn.Close()
	}
}

func (r *Reporter) sendState() error {
	data, err := json.Marshal(r.state)
	if err != nil {
		return err
	}
	segment, err := shm.CreateSegment("leasekv-state", len(data))
	if err != nil {
		return err
	}
	defer segment.Close()
	copy(segment.Data, data)
	r.unappliedCount++
	return r.conn.SendMessage(servicelink.Message{Kind: kindState, Files: []*os.File{segment.File}})
}

// HandleMessage implements servicelink.Handler.
func (r *Reporter) HandleMessage(message servicelink.Message) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if message.Kind == kindStateApplied {
		r.unappliedCount--
	}
	return nil
}

// HandleClose implements servicelink.Handler.
func (r *Reporter) HandleClose() { r.reportChange(func() { r.conn, r.unappliedCount = nil, 0 }) }
