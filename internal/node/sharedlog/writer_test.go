package sharedlog

import (
	"context"
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

func startWriter(t *testing.T) service.Machine {
	machine := service.Machine{Name: "m1", Directory: t.TempDir(), RunID: rand.Text()}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- Run(ctx, service.Options{Cluster: &topology.Cluster{ID: "test"}, Machine: machine, Liveness: &service.Liveness{}, Logger: slog.New(slog.DiscardHandler)})
	}()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-result)
	})
	return machine
}

func waitUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	require.Eventually(t, isDone, time.Minute, time.Millisecond)
}

// connectNode returns the writer's refusal, if any.
func connectNode(t *testing.T, machine service.Machine, node raft.NodeID, members ...raft.NodeID) (conn shm.Conn, submit func([]byte) *mailbox, err error) {
	waitUntil(t, func() bool {
		conn, err = shm.Dial(machine.FormatSocket(service.Log))
		return err == nil
	})
	segment, err := shm.CreateSegment("test", mailboxSize)
	require.NoError(t, err)
	event, err := shm.NewEvent()
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = conn.Close(), segment.Close(), event.Close() })
	require.NoError(t, conn.Send(encodeHello(hello{node, members}), segment.Descriptor, int(event)))
	_, descriptors, err := receiveMessage(conn, 1)
	return conn, func(record []byte) *mailbox {
		m := getMailbox(segment)
		m.putRecord(record, shm.Event(descriptors[0]))
		return m
	}, err
}

func TestWriterRefusesASecondReplicaUntilTheFirstHasLeft(t *testing.T) {
	machine := startWriter(t)
	first, _, err := connectNode(t, machine, 1, 1, 2)
	require.NoError(t, err)
	_, _, err = connectNode(t, machine, 2, 1, 2)
	require.ErrorContains(t, err, storage.ErrSharedLogInUse.Error())
	require.NoError(t, first.Close())
	waitUntil(t, func() bool {
		_, _, err := connectNode(t, machine, 2, 1, 2)
		return err == nil
	})
}

func TestInvalidRecordDisconnectsOnlyItsNode(t *testing.T) {
	machine := startWriter(t)
	faulty, submitInvalid, err := connectNode(t, machine, 1)
	require.NoError(t, err)
	_, submitValid, err := connectNode(t, machine, 2)
	require.NoError(t, err)
	invalid := submitInvalid([]byte("no record"))
	waitForEnd(faulty)
	valid := submitValid(storage.AppendReleaseRecord(nil, 2, 1))
	waitUntil(t, func() bool { return valid.completedCount.Load() == 1 })
	require.Zero(t, invalid.completedCount.Load())
}
