# Detecting a restored copy of a data directory

## Problem

An old copy is internally consistent, but its node has forgotten votes and entries. It must recover, whichever tool restored
it. The opposite error is as bad: if a power loss could look like a copy, it could stop every shard.

## What each stamp misses

| Stamp | Misses |
|---|---|
| Inode number | Any restore in place; also new files, when the file system reuses the freed number |
| Inode number and birth time | Any restore in place |
| Change time of a file that is never modified (`stamp`) | `rsync --inplace`, which skips unchanged files |
| Change time equals modification time, on each segment | Plain `cp` over the original, which sets both to the present |

We use the last three together. A segment cannot store its own change time, since each batch moves it, but a write always
sets both times alike, and restoring a modification time separates them. A rename also separates them, so a recycled segment
gets its header written and fully synced after the rename and before the manifest lists it.

One combination passes all three: `rsync --inplace` without `-t`. To narrow it, the manifest records its own inode and is
replaced at each start and each new segment, so that only a backup newer than both escapes. docs/internals/storage.md states this limit.

## Rejected, by reasoning

- **The wall-clock time in each batch, compared with the modification time.** It would close that gap. But a paused process, a
  clock step or a wholly lost final write would look like a copy.
- **A hole in each segment, which a copy would fill.** File systems may report holes as data, and `rsync --sparse` keeps them.
- **Device numbers.** They can change in a reboot.

## Attribute changes

`chmod -R` and `chown -R` move change times and nothing else, exactly as `cp -a` over the original does. At first we accepted
a recovery for them. Kubernetes does this at each mount, though, so a full restart kept every shard down.

Comparing modes and owners does not help: a `chmod` to the same mode moves the change time too, and a restore followed by a
`chmod` would pass. Instead a clean stop seals the directory. It writes a manifest, with a new inode, that names the last batch,
and the next start replaces that manifest before it writes any batch. A restored manifest then has the wrong inode stamp, and a
restored segment lacks the batch, so change times are not needed. This even detects `rsync --inplace` without `-t`.
After a crash there is no such manifest, and a change of attributes still causes a recovery.

## Checks

`TestRealCopyToolsAreDetected` runs 15 combinations of `cp`, `rsync` and `tar` on the real file system. For false alarms, we
stopped a writing process, copied the image of its mounted loop device, and mounted the copy as another device: 12 of 12
images on journalled ext4 and 12 of 12 on XFS started normally with every acknowledged entry. So did 59 restarts after
`SIGKILL`, half of them with delayed and torn writes injected.

The time in each batch was adopted later, with a record outside the volume: see bugs/rollback-without-holders.md.
