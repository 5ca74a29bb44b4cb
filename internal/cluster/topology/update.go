package topology

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// LayoutSet holds the changed layouts of one cluster. It is the body of a members file, and the
// form in which nodes report layouts.
type LayoutSet struct {
	FormatVersion int      `json:"format_version"`
	ClusterID     string   `json:"cluster_id"`
	Layouts       []Layout `json:"layouts"`
	// LayoutOrigin and Machines are set only in a members file. Machines preserves the order that
	// decides the monitor ports, including the machines that have no nodes left.
	Machines     []Machine      `json:"machines,omitempty"`
	LayoutOrigin raft.HistoryID `json:"layout_origin_id,omitzero"`
}

// NewLayoutSet returns a set of layouts of c.
func (c *Cluster) NewLayoutSet(layouts []Layout) LayoutSet {
	return LayoutSet{FormatVersion: formatVersion, ClusterID: c.ID, Layouts: layouts}
}

// MergeSet validates set and merges its layouts.
func (c *Cluster) MergeSet(set LayoutSet) (*Cluster, error) {
	if set.FormatVersion != formatVersion || set.ClusterID != c.ID {
		return nil, fmt.Errorf("format version %d and cluster ID %q differ from the expected %d and %q", set.FormatVersion, set.ClusterID, formatVersion, c.ID)
	}
	for _, layout := range set.Layouts {
		if err := c.CheckLayout(layout); err != nil {
			return nil, err
		}
	}
	return c.MergeLayoutsOfOrigin(set.LayoutOrigin, set.Layouts), nil
}

// MergeLayoutsOfOrigin is MergeLayouts, and sets the LayoutOrigin of a changed cluster that has none.
func (c *Cluster) MergeLayoutsOfOrigin(origin raft.HistoryID, layouts []Layout) *Cluster {
	merged := c.MergeLayouts(layouts...)
	if merged != c && merged.LayoutOrigin == 0 {
		merged.LayoutOrigin = origin
	}
	return merged
}

// ErrDamagedMembersFile reports a members file that cannot be decoded.
var ErrDamagedMembersFile = errors.New("the content is damaged")

// MergeMembersFile merges the layouts that SaveMembersFile wrote to path, if it exists.
func (c *Cluster) MergeMembersFile(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	var set LayoutSet
	if err == nil {
		if err = json.Unmarshal(data, &set); err != nil {
			err = fmt.Errorf("%w: %w", ErrDamagedMembersFile, err)
		}
	}
	if err == nil {
		c, err = c.appendMachines(set.Machines).MergeSet(set)
	}
	if err != nil {
		return nil, fmt.Errorf("members file %s: %w; if the cluster file is the right one, delete the members file, which the nodes will rebuild", path, err)
	}
	return c, nil
}

// appendMachines returns the cluster with those of machines that it lacks, or c itself if it lacks none.
func (c *Cluster) appendMachines(machines []Machine) *Cluster {
	names := c.GetMachineNames()
	machines = slices.DeleteFunc(slices.Clone(machines), func(machine Machine) bool { return slices.Contains(names, machine.Name) })
	if len(machines) == 0 {
		return c
	}
	extended := *c
	extended.Machines = slices.Concat(c.Machines, machines)
	return &extended
}

// SaveMembersFile replaces the file at path with the changed layouts.
func (c *Cluster) SaveMembersFile(path string) error {
	set := c.NewLayoutSet(c.ListChangedLayouts())
	set.LayoutOrigin, set.Machines = c.LayoutOrigin, c.Machines
	data, err := json.Marshal(set)
	if err != nil {
		return err
	}
	return replaceFile(path, data)
}

// UpdateClusterFile merges the layouts of c into the cluster file at path. It keeps the file's
// settings, and writes nothing if the file is current.
func (c *Cluster) UpdateClusterFile(path string) error {
	stored, err := LoadCluster(path)
	if err != nil {
		return err
	}
	merged, err := stored.MergeSet(c.NewLayoutSet(c.ListChangedLayouts()))
	if err != nil || merged == stored {
		return err
	}
	data := merged.Format()
	if _, err := ParseCluster(data); err != nil {
		return fmt.Errorf("the settings of %s do not permit the current members: %w", path, err)
	}
	return replaceFile(path, data)
}

// replaceFile keeps the mode of an existing file, and follows a symbolic link.
func replaceFile(path string, data []byte) error {
	mode := fs.FileMode(0o600)
	if info, err := os.Stat(path); err == nil {
		mode = info.Mode().Perm()
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	return vfs.ReplaceFile(path, data, mode)
}
