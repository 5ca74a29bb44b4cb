package gateway

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
)

// checkParent returns an error unless the other end of c is a child of this gateway's supervisor, whose process ID
// outlasts a reload. Any other gateway on the address may have the clients of another cluster.
func (c handoverChannel) checkParent() error {
	peer, err := servicelink.GetPeerCredentials(c.UnixConn)
	if err != nil {
		return err
	}
	var status procfs.ProcStat
	process, err := procfs.NewProc(int(peer.Pid))
	if err == nil {
		status, err = process.Stat()
	}
	if err != nil {
		return fmt.Errorf("the supervisor of process %d is unknown: %w", peer.Pid, err)
	}
	if status.PPID != os.Getppid() {
		return fmt.Errorf("process %d belongs to another supervisor or to none: stop it, or choose another gateway_port", peer.Pid)
	}
	return nil
}
