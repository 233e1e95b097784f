# One node for several disks

A host had to run one node for each disk, and each needed an SSD for its log: 3.6 PB of flash for the user's
content. Now one node has an SSD and any number of hard disks (a9255c6).

## Who knows the disk of a blob

| Option | Result |
|---|---|
| The index | A move would be a Raft command and a new blob ID, and a failed disk a scan of every shard. Not built. |
| The node's catalog | A move is a local copy and one row. Chosen. |

A crash during a move leaves two files. The scan that already adopts files without a row now also finds a file whose
row names another disk, so moves need no journal of their own.

## What a failed disk does to its rows

Marking each row as corrupt would reuse the repair path unchanged. It was rejected because it cannot be undone: one
start without the `--disk` flags would condemn every blob. The rows stay as they are, and a blob is missing while its
disk is offline. A returning disk is treated like a start: files without a row are adopted, fenced and deleted.

The first version listed those blobs as corrupt, and so requested their repair in every epoch. A review pointed out
that this is a million log entries every 10 s for a 20 TB disk. They are now reported every 10 minutes.

## Hung disks

A system call cannot be canceled, so each request runs on a goroutine that its caller may abandon. Three things followed:

- An abandoned read could later overwrite a pooled buffer that by then holds verified content. Requests use a buffer of
  their own, at the cost of one copy.
- Adoption called `stat` under the catalog lock, which every small save takes. It now excludes other changes by key.
- Probes were batched by host, so a small duplicate could wait 30 s behind a large one. The same review found that.
  Large content is now probed by itself.

## Unmounted directories

| Rule for an empty directory | Result |
|---|---|
| It must be a mount point | Refuses subdirectories of a mount and every local cluster. |
| It must not share a file system with `/` or `--data` | Refuses a host whose root file system is on a hard disk. |
| A command initializes it | Safe, but 4,800 commands for the user's disks, and a `--disk` that does nothing by itself. |
| Refuse it on evidence: a missing disk was there, it once had its own file system, or `/etc/fstab` lists it | Chosen. Misses only a mount that nothing records. |

## Mistakes

- The headroom of the data directory was a share of the file system's total size. A test VM reported 252 GB in total
  and 44 GB usable, so every upload went straight to a disk: a 32 MiB save took 290 to 370 ms instead of about 100.
- A directory was created only in the first attempt after a start. In simulation seed 149 that attempt hung, and the
  directory stayed unused.
- Fragments of files under 1 MiB went to the hard disks, where a duplicate's probe could wait for a seek. They now stay
  in the data directory.

## Real file systems

Three nodes, of which one had an XFS and an ext4 loop device, and a 300 MiB data directory. One run:

| Fault | Observed |
|---|---|
| A chunked upload of 270 MiB | Completed on a disk, and read back intact |
| `xfs_io -x -c shutdown` | `failed`, and repaired. After a new mount, its 10 stale blobs were gone in 19 s, with epochs of 1 s. |
| `fsfreeze` | `hung` within 45 s, and online again after the thaw |
| No free block, then swapped mount points and a restart | Both online with their blobs; `disk_full` for one |
| `disk remove`, `umount` and a restart | The mount point stayed empty, and the status named it. |

## Unmounted directories, again

The evidence from `/etc/fstab` was wrong twice: a line of three fields was skipped, and so was a path through a symbolic
link. Mount units were never read. Each miss put a disk's blobs on the root file system.

| Rule | Result |
|---|---|
| Parse `fstab` better | Still misses mount units and anything mounted by a script. Rejected. |
| One switch that allows all directories | A host that needs it for one directory loses the check for the others. Rejected. |
| A new disk needs a file system other than that of `/` and `--data`, or `--shared-disk DIR` | Chosen. A mounted disk still needs no command. |

## A move onto the same disk

A drain checked the role of its source, and then chose among the active disks. `disk drain --cancel` between the two made
the source its own target, and the last step of the move unlinked the only file. The choice now excludes the source by
its ID, and the last step removes nothing from the disk that the row names.
