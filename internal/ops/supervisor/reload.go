package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

// ErrReload, as the cause that ends the context of RunMachine, leaves the gateway running for ExecuteSupervisor.
var ErrReload = errors.New("the supervisor is reloading")

// childrenVariable lists the processes that a supervisor has inherited from the one that executed it.
const childrenVariable = "LEASEKV_INHERITED_CHILDREN"

// ExecuteSupervisor replaces this program by executable, with the same arguments, and returns only if that fails.
// The gateway of the new program then takes over from the present one.
func ExecuteSupervisor(executable string) error {
	result := make(chan error)
	mainThreadQueue <- func() { result <- syscall.Exec(executable, os.Args, os.Environ()) }
	return fmt.Errorf("execute %s: %w", executable, <-result)
}

func passChild(processID int) {
	_ = os.Setenv(childrenVariable, fmt.Sprint(os.Getenv(childrenVariable), " ", processID)) // The name is valid.
}

// adoptInheritedGateways adds the processes of passChild to those that stopGateways passes on or stops.
func (g *gatewaySet) adoptInheritedGateways() {
	for field := range strings.FieldsSeq(os.Getenv(childrenVariable)) {
		// A child may have been reaped before execve, and another process may have its ID.
		processID, err := strconv.Atoi(field)
		if err != nil || unix.Waitid(unix.P_PID, processID, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) != nil {
			continue
		}
		process := &gatewayProcess{isInherited: true, hasExited: make(chan struct{})}
		process.Process, _ = os.FindProcess(processID) // It always succeeds on Unix.
		g.processes.Store(process, true)
		go func() {
			_, _ = process.Wait()
			g.processes.Delete(process)
			close(process.hasExited)
		}()
	}
	_ = os.Unsetenv(childrenVariable)
}

// stopInheritedGateways ends those that a gateway on listenAddress, which may be empty, would not replace.
// One that has been replaced already only relays TLS connections, and exits after the last.
func (g *gatewaySet) stopInheritedGateways(listenAddress string) error {
	for key := range g.processes.Range {
		process := key.(*gatewayProcess)
		if !process.isInherited {
			continue
		}
		name, err := findHandoverName(process.Pid)
		if err != nil {
			return fmt.Errorf("inherited gateway %d: %w", process.Pid, err)
		}
		address, err := net.ResolveTCPAddr("tcp", listenAddress)
		if err != nil {
			return err
		}
		if name != "" && name != adminapi.FormatHandoverName(address.String()) {
			stopProcess(process.Process, shutdownTimeout)
			<-process.hasExited
		}
	}
	return nil
}

// findHandoverName returns the name on which a gateway listens for its successor, or "" if it has exited or has been replaced.
func findHandoverName(processID int) (string, error) {
	const listenFlag = 1 << 16 // __SO_ACCEPTCON
	var targets []string
	process, err := procfs.NewProc(processID)
	if err == nil {
		targets, err = process.FileDescriptorTargets()
	}
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	var sockets *procfs.NetUNIX
	files, filesErr := procfs.NewDefaultFS()
	if err = cmp.Or(err, filesErr); err == nil {
		sockets, err = files.NetUNIX()
	}
	if err != nil {
		return "", err
	}
	for _, row := range sockets.Rows {
		if row.Flags == listenFlag && strings.HasPrefix(row.Path, adminapi.FormatHandoverName("")) && slices.Contains(targets, fmt.Sprintf("socket:[%d]", row.Inode)) {
			return row.Path, nil
		}
	}
	return "", nil
}
