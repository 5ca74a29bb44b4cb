package adminserver

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

// restartMarkLifetime keeps an abandoned restart from affecting a much later one.
const restartMarkLifetime = 24 * time.Hour

// addRestartMarkRoutes keeps the mark in memory, because it describes only this process.
func (h *handler) addRestartMarkRoutes() {
	var (
		mutex      sync.Mutex
		mark       adminapi.RestartMark
		expiryTime time.Time
	)
	h.routes.Handle("POST "+adminapi.RestartMarkPath, HandleCommand(func(_ context.Context, next adminapi.RestartMark) error {
		mutex.Lock()
		defer mutex.Unlock()
		mark, expiryTime = next, time.Now().Add(restartMarkLifetime)
		return nil
	}))
	h.routes.Handle("GET "+adminapi.RestartMarkPath, HandleQuery(func(context.Context) (adminapi.RestartMark, error) {
		isCurrent := h.AreFilesUnchanged != nil && h.AreFilesUnchanged()
		mutex.Lock()
		defer mutex.Unlock()
		if !isCurrent || time.Now().After(expiryTime) {
			return adminapi.RestartMark{}, nil
		}
		return mark, nil
	}))
}
