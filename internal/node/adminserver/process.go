package adminserver

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func advertiseProcess(clusterID string, node topology.Node) (net.Listener, error) {
	const acceptRetryDelay = 100 * time.Millisecond
	listener, err := net.Listen("unix", adminapi.FormatProcessSocket(clusterID, node))
	if err != nil {
		return nil, fmt.Errorf("process socket: %w", err)
	}
	go func() {
		for {
			switch connection, err := listener.Accept(); {
			case err == nil:
				connection.Close()
			case errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(acceptRetryDelay)
			}
		}
	}()
	return listener, nil
}
