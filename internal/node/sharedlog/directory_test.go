package sharedlog

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

func TestWriterStopsInsteadOfAdmittingNodeToChangedDirectory(t *testing.T) {
	for name, changeDirectory := range map[string]func(path string) error{
		"chmod":  func(path string) error { return os.Chmod(filepath.Join(path, "stamp"), 0o640) },
		"rename": func(path string) error { return os.Rename(path, path+"-old") },
	} {
		t.Run(name, func(t *testing.T) {
			machine := startWriter(t)
			_, _, err := connectNode(t, machine, 1)
			require.NoError(t, err)
			// File times advance once per kernel tick.
			time.Sleep(20 * time.Millisecond)
			require.NoError(t, changeDirectory(machine.GetDirectory(service.Log)))
			_, _, err = connectNode(t, machine, 2)
			require.Error(t, err)
			waitUntil(t, func() bool {
				conn, err := shm.Dial(machine.FormatSocket(service.Log))
				if err == nil {
					conn.Close()
				}
				return err != nil
			})
		})
	}
}
