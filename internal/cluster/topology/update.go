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
	// Incarnation is that of Layouts.
	Incarnation raft.HistoryID `json:"layout_origin_id,omitzero"`
	// UnconfirmedLayouts and Machines are set only in a members file. Machines preserves the order that
	// decides the monitor ports, including the machines that have no nodes left.
	Machines           []Machine `json:"machines,omitempty"`
	UnconfirmedLayouts []Layout  `json:"unconfirmed_layouts,omitempty"`
}

// NewLayoutSet returns a set of layouts of c.
func (c *Cluster) NewLayoutSet(layouts []Layout) LayoutSet {
	return LayoutSet{FormatVersion: formatVersion, ClusterID: c.ID, Layouts: layouts, Incarnation: c.Incarnation}
}

// MergeSet validates set and merges its layouts, unless c has another incarnation.
func (c *Cluster) MergeSet(set LayoutSet) (*Cluster, error) {
	if err := c.checkSet(set); err != nil {
		return nil, err
	}
	if !c.AcceptsIncarnation(set.Incarnation) {
		return c, nil
	}
	return c.MergeLayouts(set.Layouts...), nil
}

// AcceptsIncarnation reports whether c has incarnation or none.
func (c *Cluster) AcceptsIncarnation(incarnation raft.HistoryID) bool {
	return c.Incarnation == 0 || c.Incarnation == incarnation
}

func (c *Cluster) checkSet(set LayoutSet) error {
	if set.FormatVersion != formatVersion || set.ClusterID != c.ID {
		return fmt.Errorf("format version %d and cluster ID %q differ from the expected %d and %q", set.FormatVersion, set.ClusterID, formatVersion, c.ID)
	}
	for _, layout := range slices.Concat(set.Layouts, set.UnconfirmedLayouts) {
		if err := c.CheckLayout(layout); err != nil && layout.Shard < c.ShardCount { // MergeLayouts ignores the others.
			return err
		}
	}
	return nil
}

// MergeLayoutsOfIncarnation is MergeLayouts, unless c has another incarnation. A changed cluster takes incarnation.
func (c *Cluster) MergeLayoutsOfIncarnation(incarnation raft.HistoryID, layouts []Layout) *Cluster {
	if merged := c.MergeLayouts(layouts...); merged != c && c.AcceptsIncarnation(incarnation) {
		return merged.WithIncarnation(incarnation)
	}
	return c
}

// ErrDamagedMembersFile reports a members file that cannot be decoded.
var ErrDamagedMembersFile = errors.New("the content is damaged")

// MergeMembersFile merges the layouts that a release up to 0.5.0 wrote to path before its cluster was adopted, if it exists.
// Their incarnation takes precedence, because the machine's cluster file may be from before a restore.
func (c *Cluster) MergeMembersFile(path string) (*Cluster, error) {
	set, err := readMembersFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	if err == nil {
		err = c.checkSet(set)
	}
	if err != nil {
		return nil, fmt.Errorf("members file %s: %w; if the cluster file is the right one, delete the members file, which the nodes will rebuild", path, err)
	}
	c = c.AppendMachines(set.Machines)
	if set.Incarnation == 0 && c.Incarnation != 0 {
		return c.mergeUnconfirmedLayouts(slices.Concat(set.Layouts, set.UnconfirmedLayouts)), nil
	}
	return c.AdoptIncarnation(set.Incarnation).MergeLayouts(set.Layouts...).mergeUnconfirmedLayouts(set.UnconfirmedLayouts), nil
}

func readMembersFile(path string) (set LayoutSet, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return set, err
	}
	if err := json.Unmarshal(data, &set); err != nil {
		return LayoutSet{}, fmt.Errorf("%w: %w", ErrDamagedMembersFile, err)
	}
	return set, nil
}

// AppendMachines returns the cluster with those of machines that it lacks, or c itself if it lacks none.
func (c *Cluster) AppendMachines(machines []Machine) *Cluster {
	names := c.GetMachineNames()
	machines = slices.DeleteFunc(slices.Clone(machines), func(machine Machine) bool { return slices.Contains(names, machine.Name) })
	if len(machines) == 0 {
		return c
	}
	extended := *c
	extended.Machines = slices.Concat(c.Machines, machines)
	return &extended
}

// UpdateClusterFile merges the layouts of c, and the shard count of its document, into the cluster file at path. It keeps the file's
// settings, and writes nothing if the file is current.
func (c *Cluster) UpdateClusterFile(path string) error {
	stored, err := LoadCluster(path)
	if err != nil {
		return err
	}
	merged := stored
	if c.Slots != nil && stored.ID == c.ID && stored.AcceptsIncarnation(c.Incarnation) && stored.GetInitialShardCount() == c.GetInitialShardCount() {
		merged = stored.WithShardCount(c.ShardCount, c.GetLayout)
	}
	merged, err = merged.MergeSet(c.NewLayoutSet(c.ListChangedLayouts()))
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
