package detour

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// A Relay loads its targets again after maxTargetsAge, or for an unknown address after minTargetsAge.
const minTargetsAge, maxTargetsAge = time.Second, time.Minute

// Relay serves the tunnels of other gateways. It is safe for concurrent use.
type Relay struct {
	DialDirect respconn.DialFunc
	// LoadCluster gives the targets, which are the client ports of the nodes and the gateways. It may block.
	LoadCluster func() (*topology.Cluster, error)
	// MaxTunnelCount bounds the tunnels, and separately the connections that carry them.
	MaxTunnelCount int64

	sessionCount, tunnelCount atomic.Int64
	mutex                     sync.Mutex // guards the following fields
	targets                   map[string]bool
	loadTime                  time.Time
}

// CountTunnels includes those that are being opened.
func (r *Relay) CountTunnels() int { return int(r.tunnelCount.Load()) }

// ServeSession sends earlierReplies and the reply to CLIENT TUNNEL on fd, and then serves its tunnels until ctx is done.
// It takes the ownership of fd.
func (r *Relay) ServeSession(ctx context.Context, fd int, earlierReplies []byte) {
	defer r.sessionCount.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := newFileConn(fd)
	context.AfterFunc(ctx, func() { client.Close() })
	// After a failed write, the client's stream has ended.
	if r.sessionCount.Add(1) > r.MaxTunnelCount {
		_, _ = client.Write(resp.AppendError(earlierReplies, fmt.Sprintf("ERR this gateway relays for its maximum of %d connections", r.MaxTunnelCount)))
		return
	}
	_, _ = client.Write(resp.AppendSimpleString(earlierReplies, "OK"))
	server := &http.Server{Handler: r, ReadHeaderTimeout: sessionTimeout, IdleTimeout: 2 * idleSessionTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	server.Protocols, server.HTTP2 = configureSessions()
	_ = server.Serve(&sessionListener{session: closingConn{client, cancel}, done: ctx.Done()}) // It always returns an error.
}

// closingConn reports its close.
type closingConn struct {
	net.Conn
	onClose func()
}

func (c closingConn) Close() error {
	defer c.onClose()
	return c.Conn.Close()
}

// sessionListener yields one connection, and fails once done is closed.
type sessionListener struct {
	session net.Conn
	done    <-chan struct{}
}

func (l *sessionListener) Accept() (session net.Conn, err error) {
	if session, l.session = l.session, nil; session != nil {
		return session, nil
	}
	<-l.done
	return nil, net.ErrClosed
}

func (*sessionListener) Close() error   { return nil }
func (*sessionListener) Addr() net.Addr { return &net.UnixAddr{} }

// ServeHTTP serves one tunnel.
func (r *Relay) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	defer r.tunnelCount.Add(-1)
	target, status := r.dialTarget(request, r.tunnelCount.Add(1))
	if writer.WriteHeader(status); target == nil {
		return
	}
	defer target.Close()
	go func() {
		defer target.Close()
		copyStream(target, request.Body)
	}()
	replies := flushingWriter{writer}
	if _, err := replies.Write(nil); err == nil {
		copyStream(replies, target)
	}
}

type flushingWriter struct{ http.ResponseWriter }

func (w flushingWriter) Write(data []byte) (int, error) {
	size, err := w.ResponseWriter.Write(data)
	return size, errors.Join(err, http.NewResponseController(w.ResponseWriter).Flush())
}

// dialTarget returns nil unless status is http.StatusOK.
func (r *Relay) dialTarget(request *http.Request, tunnelCount int64) (target net.Conn, status int) {
	if tunnelCount > r.MaxTunnelCount {
		return nil, http.StatusServiceUnavailable
	}
	if request.Method != http.MethodConnect || !r.isTarget(request.Host) {
		return nil, http.StatusForbidden
	}
	ctx, cancel := context.WithTimeout(request.Context(), dialTimeout)
	defer cancel()
	target, err := r.DialDirect(ctx, request.Host)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil, refusedStatus
	} else if err != nil {
		return nil, http.StatusGatewayTimeout
	}
	if socket, isTCP := target.(interface{ SetLinger(seconds int) error }); isTCP {
		_ = socket.SetLinger(0) // Otherwise the kernel would retransmit abandoned writes for minutes. It fails only after a close.
	}
	return target, http.StatusOK
}

// isTarget keeps the last targets while LoadCluster fails.
func (r *Relay) isTarget(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.targets[address] && time.Since(r.loadTime) < maxTargetsAge || time.Since(r.loadTime) < minTargetsAge {
		return r.targets[address]
	}
	if cluster, err := r.LoadCluster(); err == nil {
		r.targets, r.loadTime = map[string]bool{}, time.Now()
		for _, node := range cluster.Nodes {
			r.targets[node.GetClientAddress()] = true
			if gateway, found := cluster.FindGatewayAddress(node.Machine); found {
				r.targets[gateway] = true
			}
		}
	}
	return r.targets[address]
}
