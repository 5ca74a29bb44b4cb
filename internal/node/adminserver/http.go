package adminserver

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// StartHTTPServer serves handler at address, within the admin port's limits, until Close.
// A guard that is not nil adds TLS, and handler must then call its AuthorizeRequest.
func StartHTTPServer(address string, handler http.Handler, guard *httpguard.Guard, logger *slog.Logger) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler:        handler,
		ReadTimeout:    adminapi.ReadTimeout,
		WriteTimeout:   adminapi.WriteTimeout,
		IdleTimeout:    adminapi.IdleTimeout,
		MaxHeaderBytes: maxHeaderSize,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		// Otherwise net/http answers OPTIONS * without the handler, and so without its checks.
		DisableGeneralOptionsHandler: true,
	}
	if guard != nil {
		listener = guard.SecureServer(server, listener)
	} else {
		limitConnections(server)
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("HTTP server stopped", "address", address, "error", err)
		}
	}()
	return server, nil
}

// CheckHost prevents DNS rebinding, with which a browser would regard the request of a foreign page
// as same-origin. ownHost is the machine's host in the cluster file.
func CheckHost(request *http.Request, ownHost string) error {
	host := (&url.URL{Host: request.Host}).Hostname()
	if _, err := netip.ParseAddr(host); err != nil && !topology.IsLoopback(host) && !strings.EqualFold(host, ownHost) {
		return fmt.Errorf("header Host %q must be an IP address, localhost or %q", request.Host, ownHost)
	}
	return nil
}
