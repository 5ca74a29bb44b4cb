// Package adminserver serves the admin port of a node.
package adminserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	maxConnectionCount = 64
	maxHeaderSize      = 8 << 10
	// backendTimeout exceeds the time of a sync on a busy disk.
	backendTimeout = 20 * time.Second
)

// Options configures the admin server of one node.
type Options struct {
	ClusterID     string
	Node          topology.Node
	DataDirectory string
	EnableFaults  bool
	Backend       Backend
	// Security is nil unless the cluster is secured.
	Security *security.Store
	// Members, Configuration and Slots may be nil.
	Members       MemberBackend
	Configuration ConfigurationBackend
	Slots         SlotBackend
	// CheckIncarnation, unless nil, returns an error if a command of that incarnation must not change the node.
	CheckIncarnation func(raft.HistoryID) error
	// AreFilesUnchanged, unless nil, reports whether a new process would read the same binary and cluster file.
	AreFilesUnchanged func() bool
	// NewMetricsHandler may be nil.
	NewMetricsHandler MetricsHandlerFactory
	Logger            *slog.Logger
}

// MetricsHandlerFactory returns the handler of a node's /metrics.
type MetricsHandlerFactory func(node topology.Node, getStatus func(context.Context) (adminapi.NodeStatus, error)) http.Handler

// Server is a running admin server.
type Server struct {
	http            *http.Server
	processListener net.Listener
}

// StartServer binds the node's admin port and serves it on other goroutines until Close.
func StartServer(options Options) (*Server, error) {
	server := &Server{}
	var err error
	if options.EnableFaults {
		if server.processListener, err = advertiseProcess(options.ClusterID, options.Node); err != nil {
			return nil, err
		}
	}
	handler := newHandler(options)
	if server.http, err = StartHTTPServer(options.Node.GetListenAddress(options.Node.AdminPort), handler, handler.guard, options.Logger); err != nil {
		if server.processListener != nil {
			server.processListener.Close()
		}
		return nil, fmt.Errorf("admin port: %w", err)
	}
	return server, nil
}

// Close closes the listeners and every connection.
func (s *Server) Close() error {
	if s.processListener != nil {
		s.processListener.Close()
	}
	return s.http.Close()
}
