# The Debian package and Kubernetes

**Problem.** Ordinary packaging habits can stop this cluster. A node takes changed file attributes for a restored copy and
recovers (copy-detection.md), and configuration management upgrades many machines in the same minute.

| Habit | Why not | Instead |
|---|---|---|
| `chown -R` in `postinst` | Every node on every upgraded machine recovers; with a majority, the shard stops | Only the directory itself, if it is new or root's |
| `StateDirectory=` | systemd changes owners recursively when the directory's owner differs | `ReadWritePaths=` |
| Restart after an upgrade | Can take down a majority at once | The operator restarts one machine at a time |
| Default `KillMode=control-group` | Nodes would get SIGTERM past their supervisor, which restarts nodes that exit | `mixed` |
| Default `OOMPolicy=stop` | One node out of memory would stop all 64 | `continue` |
| Delete data on purge | Irreversible | Kept |

`dpkg-deb` and a shell script build the package. debhelper generates the restart by default, and a release tool would be
a large dependency for four files.

**Checked.** Version 0.1.0 was installed, ran the unit's command as the user `leasekv`, and took a write. After an upgrade to
0.1.1, every inode number and change time in the data directory was the same, and the nodes served the key without
recovery. `leasekv demo` passed from the package on 4 CPUs, from `go install` of the module's git URL (redirected to a local
clone) on 3, and from a clone on 2. lintian 2.116 reports no error or warning, with one override for static linking.

**Not checked.** The test machine does not boot with systemd, so the unit has passed `systemd-analyze verify` but has never
been started by it. The arm64 files were built and not run.

## Kubernetes

| Habit | Why not | Instead |
|---|---|---|
| The default `fsGroupChangePolicy` | Emulated: after all pods were killed, the cluster did not become ready within the 3 minutes allowed | `OnRootMismatch` |
| DNS records for ready pods only, and an ordered start | No pod is ready before a majority runs | `publishNotReadyAddresses` and `Parallel` |
| An `emptyDir` for `/dev/shm` | `fsGroup` can make it group-writable, and the lock tokens are then ignored | The pod's own |
| A Job for `init` | Run again on lost volumes, it would serve an empty cluster | A command in an admin pod |
| An image `FROM scratch` | `kubectl cp` of a file to import needs tar | Debian's slim image |
| One claim for each pod | A restored snapshot would bring its identity file along | A second claim |
| The admin's Secret as its security directory | `leasekv user add` writes a secret there | A copy in the pod |

Only the first row was tried; the others are reasoned. No container engine was available, so `tools/kubernetes` runs the manifests' commands in namespaces.
Its first version skipped every existing volume under `OnRootMismatch`. It now compares the group and mode of the root, as the kubelet's source does, so it would notice if leasekv changed them.
It also found that `init` takes the users from the operator's file, so the admin's Secret needs `users.toml`.
kube-apiserver and kube-controller-manager 1.34.3 ran once without a kubelet, and created five pods and ten claims without a warning.
