package adminserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

// maxRefusedCount bounds the connections beyond maxConnectionCount that wait for their refusal. Further ones are closed at once.
const maxRefusedCount = 64

var errConnectionLimit = fmt.Errorf("this port has reached its limit of %d connections", maxConnectionCount)

type refusedKey struct{}

// connectionLimiter limits the connections of a port without TLS. It refuses a connection only after its first
// request, because HTTP clients discard an earlier response.
type connectionLimiter struct {
	mutex             sync.Mutex
	admitted, refused map[net.Conn]bool
}

func limitConnections(server *http.Server) {
	limiter := &connectionLimiter{admitted: map[net.Conn]bool{}, refused: map[net.Conn]bool{}}
	handler := server.Handler
	server.ConnContext, server.ConnState = limiter.addConnection, limiter.removeClosedConnection
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Context().Value(refusedKey{}) == nil {
			handler.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Connection", "close")
		if path := request.URL.Path; path == adminapi.LivenessPath || path == adminapi.ReadinessPath {
			handler.ServeHTTP(writer, request)
			return
		}
		writeError(writer, http.StatusServiceUnavailable, errConnectionLimit)
	})
}

func (l *connectionLimiter) addConnection(ctx context.Context, connection net.Conn) context.Context {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case len(l.admitted) < maxConnectionCount:
		l.admitted[connection] = true
		return ctx
	case len(l.refused) < maxRefusedCount:
		l.refused[connection] = true
	default:
		connection.Close()
	}
	return context.WithValue(ctx, refusedKey{}, true)
}

func (l *connectionLimiter) removeClosedConnection(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.admitted, connection)
		delete(l.refused, connection)
	}
}
