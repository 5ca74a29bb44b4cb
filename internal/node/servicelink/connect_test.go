package servicelink

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// recordingHandler reports each message with the contents of its segment.
type recordingHandler struct {
	conn   *Conn
	events chan string
}

func (h recordingHandler) HandleMessage(message Message) error {
	segment, err := shm.MapSegment(message.Files[0], false)
	if err != nil {
		return err
	}
	defer segment.Close()
	h.events <- fmt.Sprintf("%d %s %s", message.Kind, message.Payload, segment.Data)
	return nil
}

func (h recordingHandler) HandleClose() { h.events <- "closed" }

func newRecordingOptions(directory string) (Options, chan recordingHandler) {
	handlers := make(chan recordingHandler, 4)
	return Options{Directory: directory, Logger: slog.Default(), Acceptors: []Acceptor{func(conn *Conn) Handler {
		handler := recordingHandler{conn, make(chan string, 4)}
		handlers <- handler
		return handler
	}}}, handlers
}

func TestNodePassesSegmentsToEachService(t *testing.T) {
	nodeOptions, nodeHandlers := newRecordingOptions(t.TempDir())
	serviceOptions, serviceHandlers := newRecordingOptions(nodeOptions.Directory)
	owner, err := shm.StartOwner()
	require.NoError(t, err)
	segment, err := shm.CreateSegment("test", 6)
	require.NoError(t, err)
	defer segment.Close()
	copy(segment.Data, "shared")
	var goroutines sync.WaitGroup
	nodeContext, stopNode := context.WithCancel(t.Context())
	goroutines.Go(func() { RunClient(nodeContext, nodeOptions, 7, owner) })

	var view *shm.OwnerView
	for range 2 {
		serviceContext, stopService := context.WithCancel(t.Context())
		goroutines.Go(func() { RunServer(serviceContext, serviceOptions) })
		node, service := <-nodeHandlers, <-serviceHandlers
		view = service.conn.Owner
		require.EqualValues(t, 7, service.conn.Node)
		require.NoError(t, node.conn.SendMessage(Message{Kind: 200, Payload: []byte("payload"), Files: []*os.File{segment.File}}))
		require.Equal(t, "200 payload shared", <-service.events)
		stopService()
		require.Equal(t, "closed", <-service.events)
		require.Equal(t, "closed", <-node.events)
	}
	stopNode()
	goroutines.Wait()
	require.True(t, view.IsAlive())
	owner.Close()
	require.False(t, view.IsAlive())
}

// Containers on one network can mount different volumes at one path.
func TestNodeConnectsOnlyToTheServiceOfItsVolume(t *testing.T) {
	dataDirectory := filepath.Join(t.TempDir(), "data")
	serviceDirectory := filepath.Join(dataDirectory, "service", "m1")
	owner, err := shm.StartOwner()
	require.NoError(t, err)
	t.Cleanup(owner.Close)
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	acceptedVolumes := make(chan int, 2)
	for volume := range 2 {
		require.NoError(t, os.Mkdir(dataDirectory, 0o700))
		nodeOptions, _ := newRecordingOptions(serviceDirectory)
		serviceOptions := nodeOptions
		serviceOptions.Acceptors = []Acceptor{func(conn *Conn) Handler {
			acceptedVolumes <- volume
			return recordingHandler{conn, make(chan string, 1)}
		}}
		goroutines.Go(func() { RunServer(t.Context(), serviceOptions) })
		goroutines.Go(func() { RunClient(t.Context(), nodeOptions, 1, owner) })
		require.Equal(t, volume, <-acceptedVolumes)
		require.NoError(t, os.Rename(dataDirectory, fmt.Sprint(dataDirectory, volume)))
	}
}
