package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// HoldNode prevents the restart of a node until ReleaseNode, or until the supervisor restarts.
// It fails unless the supervisor runs with faults enabled.
func (d Directory) HoldNode(id raft.NodeID) error { return d.holdChild(formatNodeName(id)) }

// ReleaseNode ends the effect of HoldNode, if any.
func (d Directory) ReleaseNode(id raft.NodeID) error {
	return os.RemoveAll(d.getHoldFile(formatNodeName(id)))
}

// IsHeld reports whether HoldNode is in effect.
func (d Directory) IsHeld(id raft.NodeID) bool { return d.isChildHeld(formatNodeName(id)) }

// HoldService is HoldNode for a service.
func (d Directory) HoldService(instance service.Instance) error {
	return d.holdChild(instance.String())
}

// ReleaseService ends the effect of HoldService, if any.
func (d Directory) ReleaseService(instance service.Instance) error {
	return os.RemoveAll(d.getHoldFile(instance.String()))
}

func (d Directory) getHoldFile(name string) string { return d.joinPath(holdDirectoryName, name) }

func (d Directory) holdChild(name string) error {
	err := os.WriteFile(d.getHoldFile(name), nil, fileMode)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not the --data-dir of a supervisor with --enable-faults", d)
	}
	return err
}

func (d Directory) isChildHeld(name string) bool {
	_, err := os.Lstat(d.getHoldFile(name))
	return err == nil
}
