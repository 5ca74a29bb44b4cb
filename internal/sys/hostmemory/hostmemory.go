// Package hostmemory reads the limits at which the kernel would kill this process for lack of memory:
// that of the host, and those of the process's cgroup and its visible ancestors.
package hostmemory

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/prometheus/procfs"
)

// Limit is one bound on memory, which other processes may share. Sizes are in bytes.
type Limit struct {
	// Name is "host", or the directory of a cgroup.
	Name string
	// AvailableSize includes caches that the kernel can reclaim, and excludes swap.
	TotalSize, AvailableSize int64
}

// Reader reads the limits of this process.
type Reader struct {
	rootDirectory string
	// cgroups are those of cgroupPath. An operator can move a running process to another.
	cgroupPath string
	cgroups    []cgroup
}

// NewReader returns a Reader of the files below rootDirectory, which is "/" outside tests.
func NewReader(rootDirectory string) *Reader { return &Reader{rootDirectory: rootDirectory} }

// ReadLimits returns the limits that it could read, even with an error.
func (r *Reader) ReadLimits() (limits []Limit, err error) {
	procFS, err := procfs.NewFS(filepath.Join(r.rootDirectory, procfs.DefaultMountPoint))
	if err != nil {
		return nil, err
	}
	host, err := readHostLimit(procFS)
	if err == nil {
		limits = append(limits, host)
	}
	// A kernel without cgroups lacks the file that lists them.
	if updateErr := r.updateCgroups(procFS); updateErr != nil && !errors.Is(updateErr, fs.ErrNotExist) {
		err = errors.Join(err, fmt.Errorf("find the memory cgroup: %w", updateErr))
	}
	for _, group := range r.cgroups {
		limit, isLimited, groupErr := group.readLimit()
		if err = errors.Join(err, groupErr); isLimited {
			limits = append(limits, limit)
		}
	}
	return limits, err
}

func (r *Reader) updateCgroups(procFS procfs.FS) error {
	process, err := procFS.Self()
	if err != nil {
		return err
	}
	version, path, err := findCgroupPath(process)
	if version == nil || path == r.cgroupPath {
		return err
	}
	mounts, err := process.MountInfo()
	if err == nil {
		r.cgroupPath, r.cgroups = path, findCgroups(r.rootDirectory, mounts, version, path)
	}
	return err
}

func readHostLimit(procFS procfs.FS) (Limit, error) {
	info, err := procFS.Meminfo()
	if err != nil {
		return Limit{}, err
	}
	if info.MemTotalBytes == nil || info.MemAvailableBytes == nil {
		return Limit{}, errors.New("/proc/meminfo lacks MemTotal or MemAvailable")
	}
	return Limit{Name: "host", TotalSize: int64(*info.MemTotalBytes), AvailableSize: int64(*info.MemAvailableBytes)}, nil
}
