// Package httpguard adds TLS, authentication and connection limits to an HTTP server of a secured cluster.
package httpguard

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The two limits are separate, so that unauthenticated connections cannot exclude the others.
const (
	MaxPendingCount       = 128
	MaxAuthenticatedCount = 64
)

// MaxKeptCount is the number of admitted connections above which a response closes its connection. Otherwise
// idle ones, such as those of many gateways, would exclude all other clients.
const MaxKeptCount = MaxAuthenticatedCount * 3 / 4

// MaxMachineCount further connections of machines stay open under Guard.KeepsMachines.
const MaxMachineCount = 1024

// handshakeInterval separates the starts of two handshakes, so that they cannot take a node's processors from its reads.
const handshakeInterval = 2 * time.Millisecond

var errNotAuthenticated = errors.New("the user or the secret is missing or wrong")

// ErrUnconfirmedUsers is the refusal of every secret by a process whose users are unconfirmed. Its response has UnconfirmedHeader.
var ErrUnconfirmedUsers = errors.New("this machine admits no user until the majority of a shard confirms its configuration document: " +
	"for init, adopt, restore or recover, use a host that has authority.pem, a machine-NAME.pem, or operator.pem from leasekv certs operator")

// UnconfirmedHeader distinguishes ErrUnconfirmedUsers from the other responses with status 503.
const UnconfirmedHeader = "Leasekv-Users-Unconfirmed"

// Guard protects one server. It is safe for concurrent use.
type Guard struct {
	// KeepsMachines is for a server that every machine polls, which would otherwise need a handshake for each request
	// (journal/shard-count.md). Set it before SecureServer.
	KeepsMachines bool

	store     *security.Store
	logger    *slog.Logger
	auditLog  *auditlog.Log
	serverLog admission.RefusalLog
	// handshakeSlot is a semaphore of capacity 1.
	handshakeSlot chan struct{}

	mutex   sync.Mutex // guards the fields below
	pending *admission.PendingSet[net.Conn]
	// machines holds those of KeepsMachines, and authenticated the others.
	authenticated, machines map[net.Conn]bool
	// cancelFunctions end the waits of each connection.
	cancelFunctions map[net.Conn]context.CancelFunc
	throttle        admission.Throttle
}

type connectionKey struct{}

// New returns a Guard that uses the current state of store for each handshake and request.
func New(store *security.Store, logger *slog.Logger) *Guard {
	return &Guard{
		store: store, logger: logger, auditLog: auditlog.NewLog(logger), handshakeSlot: make(chan struct{}, 1),
		pending: admission.NewPendingSet[net.Conn](MaxPendingCount), authenticated: map[net.Conn]bool{}, machines: map[net.Conn]bool{},
		cancelFunctions: map[net.Conn]context.CancelFunc{},
	}
}

// SecureServer replaces ConnState, ConnContext and ErrorLog of server, and returns the TLS listener that it
// must serve. The server's ReadTimeout is the deadline of the handshake and of the first request.
func (g *Guard) SecureServer(server *http.Server, listener net.Listener) net.Listener {
	server.ConnState = g.trackConnection
	server.ConnContext = g.newConnectionContext
	server.ErrorLog = log.New(serverLogWriter{g}, "", 0)
	return tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: g.beginHandshake})
}

func (g *Guard) newConnectionContext(ctx context.Context, connection net.Conn) context.Context {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	ctx, g.cancelFunctions[connection] = context.WithCancel(ctx)
	return context.WithValue(ctx, connectionKey{}, connection)
}

func (g *Guard) beginHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	select {
	case g.handshakeSlot <- struct{}{}:
		time.AfterFunc(handshakeInterval, func() { <-g.handshakeSlot })
		return g.store.GetState().Certificates.AdminPort, nil
	case <-hello.Context().Done():
		return nil, hello.Context().Err()
	}
}

// AuthorizeRequest returns the status code and the cause of a refusal, unless the sender has the required
// role. With security.RoleNone it accepts every request. It sets response headers and writes the audit log, but no body.
func (g *Guard) AuthorizeRequest(header http.Header, request *http.Request, required security.Role) (statusCode int, err error) {
	defer func() { g.recordRequest(request, required, err) }()
	header.Set("Connection", "close") // Otherwise further requests would extend the deadline.
	if required == security.RoleNone {
		return http.StatusOK, nil
	}
	if _, _, hasSecret := request.BasicAuth(); hasSecret && g.store.GetState().Status.AreUsersUnconfirmed && !g.isFromOperator(request) {
		header.Set(UnconfirmedHeader, "true")
		return http.StatusServiceUnavailable, ErrUnconfirmedUsers
	}
	switch actual := g.authenticateRequest(request); {
	case actual == security.RoleNone:
		header.Set("WWW-Authenticate", `Basic realm="leasekv"`)
		return http.StatusUnauthorized, errNotAuthenticated
	case actual < required:
		return http.StatusForbidden, fmt.Errorf("this request needs the role %s, but the credentials have the role %s", required, actual)
	case g.KeepsMachines && g.IsFromMachine(request) && g.admitMachine(request.Context()):
		header.Del("Connection")
		return http.StatusOK, nil
	case !g.admitConnection(request.Context()):
		return http.StatusServiceUnavailable, fmt.Errorf("this port has reached its limit of %d connections", MaxAuthenticatedCount)
	}
	if g.mayKeepConnection() {
		header.Del("Connection")
	}
	return http.StatusOK, nil
}

// HasRole reports whether the sender of request has the required role, even if the users are unconfirmed. It does not replace AuthorizeRequest.
func (g *Guard) HasRole(request *http.Request, required security.Role) bool {
	return g.authenticateRequest(request) >= required
}

// IsFromMachine reports whether request has a machine's certificate as its only credentials.
func (g *Guard) IsFromMachine(request *http.Request) bool { return g.IsFromNamedMachine(request, "") }

// IsFromNamedMachine is IsFromMachine for one machine, unless name is empty.
func (g *Guard) IsFromNamedMachine(request *http.Request, name string) bool {
	_, _, hasSecret := request.BasicAuth()
	return !hasSecret && g.hasCertificate(request, name) && !g.hasCertificate(request, security.OperatorName)
}

func (g *Guard) hasCertificate(request *http.Request, name string) bool {
	return request.TLS != nil && g.store.GetState().Certificates.CheckPeer(request.TLS.VerifiedChains, name) == nil
}

// isFromOperator reports whether a certificate gives request the role admin. A secret that can be checked takes precedence.
// A machine's certificate stands in for one that cannot, because its holder can replace the users anyway.
func (g *Guard) isFromOperator(request *http.Request) bool {
	if _, _, hasSecret := request.BasicAuth(); hasSecret {
		return g.store.GetState().Status.AreUsersUnconfirmed && g.hasCertificate(request, "")
	}
	return g.hasCertificate(request, security.OperatorName)
}

// authenticateRequest accepts the operator's certificate, a user's secret, or a machine's certificate, which may only read.
func (g *Guard) authenticateRequest(request *http.Request) security.Role {
	if g.isFromOperator(request) {
		return security.RoleAdmin
	}
	user, secret, hasSecret := request.BasicAuth()
	if !hasSecret {
		if g.IsFromMachine(request) {
			return security.RoleReadOnly
		}
		return security.RoleNone
	}
	address := parseRemoteAddress(request.RemoteAddr)
	if g.isThrottled(address) && !clock.SleepUntilDone(request.Context(), admission.ThrottleDelay) {
		return security.RoleNone
	}
	role := g.store.GetState().Users.FindRole(user, security.HashSecret([]byte(secret)))
	if role == security.RoleNone {
		g.recordFailure(address)
	}
	return role
}

func parseRemoteAddress(text string) netip.Addr {
	address, _ := netip.ParseAddrPort(text) // It is valid for every TCP connection.
	return address.Addr()
}

func (g *Guard) trackConnection(connection net.Conn, state http.ConnState) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch state {
	case http.StateNew:
		if evicted, hasEvicted := g.pending.AddConnection(connection, parseRemoteAddress(connection.RemoteAddr().String())); hasEvicted {
			g.cancelFunctions[evicted]()
			evicted.(*tls.Conn).NetConn().Close() // Closing the TLS layer could block on a write.
		}
	case http.StateClosed:
		g.pending.RemoveConnection(connection)
		delete(g.authenticated, connection)
		delete(g.machines, connection)
		g.cancelFunctions[connection]()
		delete(g.cancelFunctions, connection)
	}
}

// admitMachine reports whether the connection of a request counts against MaxMachineCount.
func (g *Guard) admitMachine(ctx context.Context) bool {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.machines) < MaxMachineCount && g.pending.RemoveConnection(connection) {
		g.machines[connection] = true
	}
	return g.machines[connection]
}

// admitConnection reports whether there is space for the connection of a request that has authenticated.
func (g *Guard) admitConnection(ctx context.Context) bool {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.authenticated) < MaxAuthenticatedCount && g.pending.RemoveConnection(connection) {
		g.authenticated[connection] = true
	}
	return g.authenticated[connection] || g.machines[connection]
}

func (g *Guard) mayKeepConnection() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.authenticated) <= MaxKeptCount
}

func (g *Guard) isThrottled(address netip.Addr) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.throttle.IsThrottled(address, time.Now())
}

func (g *Guard) recordFailure(address netip.Addr) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.throttle.RecordFailure(address, time.Now())
}

// serverLogWriter bounds the log rate of net/http, which reports each failed handshake.
type serverLogWriter struct{ guard *Guard }

func (w serverLogWriter) Write(line []byte) (int, error) {
	// A client that ends its own attempt, such as a port probe, is not an error.
	if text := strings.TrimSpace(string(line)); !strings.HasSuffix(text, "EOF") {
		w.guard.serverLog.LogRefusal(w.guard.logger, "HTTP server error", "error", text)
	}
	return len(line), nil
}
