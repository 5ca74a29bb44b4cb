package adminserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
)

// maxPendingCount bounds the connections that have sent no request or wait for their refusal. A further one replaces an old one.
const maxPendingCount = httpguard.MaxPendingCount

var errConnectionLimit = fmt.Errorf("this port has reached its limit of %d connections", maxConnectionCount)

type connectionKey struct{}

// connectionLimiter limits the connections of a port without TLS. It admits or refuses a connection only at its first
// request, because HTTP clients discard an earlier response, and a silent connection must exclude nobody.
type connectionLimiter struct {
	mutex    sync.Mutex
	admitted map[net.Conn]bool
	pending  *admission.PendingSet[net.Conn]
}

func limitConnections(server *http.Server) {
	limiter := &connectionLimiter{admitted: map[net.Conn]bool{}, pending: admission.NewPendingSet[net.Conn](maxPendingCount)}
	handler := server.Handler
	server.ConnContext, server.ConnState = limiter.addConnection, limiter.removeClosedConnection
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isAdmitted, isKept := limiter.admitConnection(request.Context())
		if !isKept {
			writer.Header().Set("Connection", "close")
		}
		if path := request.URL.Path; isAdmitted || path == adminapi.LivenessPath || path == adminapi.ReadinessPath {
			handler.ServeHTTP(writer, request)
			return
		}
		writeError(writer, http.StatusServiceUnavailable, errConnectionLimit)
	})
}

func (l *connectionLimiter) addConnection(ctx context.Context, connection net.Conn) context.Context {
	address, _ := netip.ParseAddrPort(connection.RemoteAddr().String()) // It is valid for every TCP connection.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if evicted, hasEvicted := l.pending.AddConnection(connection, address.Addr()); hasEvicted {
		evicted.Close()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// admitConnection reports whether there is space for the connection of a request, and whether it may stay open after the response.
func (l *connectionLimiter) admitConnection(ctx context.Context) (isAdmitted, isKept bool) {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.admitted) < maxConnectionCount && l.pending.RemoveConnection(connection) {
		l.admitted[connection] = true
	}
	return l.admitted[connection], l.admitted[connection] && len(l.admitted) <= httpguard.MaxKeptCount
}

func (l *connectionLimiter) removeClosedConnection(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.admitted, connection)
		l.pending.RemoveConnection(connection)
	}
}
