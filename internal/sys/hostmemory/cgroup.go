package hostmemory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// unlimitedSize is below the value by which cgroup v1 says that there is no limit, for any page size.
const unlimitedSize = 1 << 62

// cgroupVersion names the files of the memory controller in one version of cgroups.
type cgroupVersion struct {
	limitFiles []string
	usageFile  string
	// reclaimableKeys are the fields of memory.stat that the kernel frees before it kills a process.
	reclaimableKeys []string
}

var (
	cgroupV1 = &cgroupVersion{
		limitFiles: []string{"memory.limit_in_bytes"}, usageFile: "memory.usage_in_bytes",
		reclaimableKeys: []string{"total_inactive_file", "total_active_file"},
	}
	// Beyond memory.high the kernel throttles a process, which stops its reads as a kill would.
	cgroupV2 = &cgroupVersion{
		limitFiles: []string{"memory.max", "memory.high"}, usageFile: "memory.current",
		reclaimableKeys: []string{"inactive_file", "active_file", "slab_reclaimable"},
	}
)

type cgroup struct {
	*cgroupVersion
	directory string
}

// mountPathDecoder reverses the escapes of the kernel in mountinfo, which procfs keeps.
var mountPathDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// findCgroups returns the cgroup at path and its ancestors, as far as they are mounted.
func findCgroups(rootDirectory string, mounts []*procfs.MountInfo, version *cgroupVersion, path string) (cgroups []cgroup) {
	for _, mount := range mounts {
		relativePath, err := filepath.Rel(mountPathDecoder.Replace(mount.Root), path)
		if getMountVersion(mount) != version || err != nil || !filepath.IsLocal(relativePath) {
			continue
		}
		for ; ; relativePath = filepath.Dir(relativePath) {
			cgroups = append(cgroups, cgroup{version, filepath.Join(rootDirectory, mountPathDecoder.Replace(mount.MountPoint), relativePath)})
			if relativePath == "." {
				return cgroups
			}
		}
	}
	return nil
}

// findCgroupPath prefers version 1, because version 2 lacks the memory controller while version 1 has it.
func findCgroupPath(process procfs.Proc) (version *cgroupVersion, path string, err error) {
	memberships, err := process.Cgroups()
	for _, membership := range memberships {
		if slices.Contains(membership.Controllers, "memory") {
			return cgroupV1, membership.Path, nil
		}
		if membership.HierarchyID == 0 {
			version, path = cgroupV2, membership.Path
		}
	}
	return version, path, err
}

// getMountVersion returns nil unless mount can hold the memory controller.
func getMountVersion(mount *procfs.MountInfo) *cgroupVersion {
	if _, hasMemory := mount.SuperOptions["memory"]; mount.FSType == "cgroup" && hasMemory {
		return cgroupV1
	}
	if mount.FSType == "cgroup2" {
		return cgroupV2
	}
	return nil
}

func (c cgroup) readLimit() (limit Limit, isLimited bool, err error) {
	limit = Limit{Name: c.directory, TotalSize: unlimitedSize}
	for _, name := range c.limitFiles {
		// The root cgroup, and one without the memory controller, lack the file.
		if size, err := c.readSize(name); err == nil {
			limit.TotalSize = min(limit.TotalSize, size)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return Limit{}, false, err
		}
	}
	if limit.TotalSize == unlimitedSize {
		return Limit{}, false, nil
	}
	usedSize, usageErr := c.readSize(c.usageFile)
	reclaimableSize, err := c.readReclaimableSize()
	if err = errors.Join(usageErr, err); err != nil {
		return Limit{}, false, err
	}
	limit.AvailableSize = min(max(limit.TotalSize-usedSize+reclaimableSize, 0), limit.TotalSize)
	return limit, true, nil
}

func (c cgroup) readSize(name string) (int64, error) {
	path := filepath.Join(c.directory, name)
	data, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return parseSize(path, string(data))
}

func (c cgroup) readReclaimableSize() (totalSize int64, err error) {
	path := filepath.Join(c.directory, "memory.stat")
	data, err := os.ReadFile(path)
	for line := range strings.Lines(string(data)) {
		if key, text, _ := strings.Cut(line, " "); slices.Contains(c.reclaimableKeys, key) {
			size, err := parseSize(path, text)
			if err != nil {
				return 0, err
			}
			totalSize += size
		}
	}
	return totalSize, err
}

func parseSize(path, text string) (int64, error) {
	if text = strings.TrimSpace(text); text == "max" {
		return unlimitedSize, nil
	}
	size, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s holds %q, expected a number of bytes", path, text)
	}
	return int64(min(size, unlimitedSize)), nil
}
