package adminserver

import (
	"errors"
	"fmt"
	"net"
	"time"
)

// AdvertiseProcess listens at an abstract address, so that adminclient.FindSocketOwner finds this process.
func AdvertiseProcess(address string) (net.Listener, error) {
	const acceptRetryDelay = 100 * time.Millisecond
	listener, err := net.Listen("unix", address)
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
