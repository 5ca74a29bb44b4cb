package admin

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/topology"
)

const (
	maxConnectionCount = 64
	maxHeaderSize      = 8 << 10
	readTimeout        = 5 * time.Second
	// backendTimeout exceeds the time of a sync on a busy disk.
	backendTimeout = 20 * time.Second
	// writeTimeout does not limit profiles: net/http/pprof adds their duration to it.
	writeTimeout = 30 * time.Second
)

// Options configures the admin server of one node.
type Options struct {
	ClusterID     string
	Node          topology.Node
	DataDirectory string
	EnableFaults  bool
	Backend       Backend
	// Members may be nil.
	Members MemberBackend
	Logger  *slog.Logger
}

// Server is a running admin server.
type Server struct {
	http            *http.Server
	processListener net.Listener
	connectionCount atomic.Int32
}

// StartServer binds the node's admin port and serves it on other goroutines until Close.
func StartServer(options Options) (*Server, error) {
	listener, err := net.Listen("tcp", options.Node.GetListenAddress(options.Node.AdminPort))
	if err != nil {
		return nil, fmt.Errorf("admin port: %w", err)
	}
	server := &Server{}
	if options.EnableFaults {
		if server.processListener, err = advertiseProcess(options.ClusterID, options.Node); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	server.http = &http.Server{
		Handler:        NewHandler(options),
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		MaxHeaderBytes: maxHeaderSize,
		ConnState:      server.limitConnections,
		ErrorLog:       slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := server.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("admin server stopped", "error", err)
		}
	}()
	return server, nil
}

func (s *Server) limitConnections(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if s.connectionCount.Add(1) > maxConnectionCount {
			connection.Close()
		}
	case http.StateClosed:
		s.connectionCount.Add(-1)
	}
}

// Close closes the listeners and every connection.
func (s *Server) Close() error {
	if s.processListener != nil {
		s.processListener.Close()
	}
	return s.http.Close()
}
