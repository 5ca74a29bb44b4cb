# An escaped path in `mountinfo` hid a cgroup's memory limit

**Found by** a model tester, by reading the code. It was reproduced on a fixture of `/proc`.

**Cause.** The kernel writes a space, tab, newline or backslash as an octal escape there, but not in `/proc/self/cgroup`, and `procfs` decodes neither. systemd puts `\x2d` into the names of cgroups.

**Fix.** The root and the mount point are decoded.

**Test.** The case "escaped root and mount point" of `TestReadLimits`. A real node ran with the hierarchy mounted at a path with a space and a backslash, and simulated limit files. It refused a write at the limit, which a048044 accepted.

**Cost.** None.
