# The format of a tree's nodes

## Problem

A tree is a Merkle graph whose nodes are ordinary content. Each node costs about as much as a small file, and each of its children one ref.
Real directories fit neither: a `node_modules` has thousands with a few entries, and one with 21,231. The format must bound the depth
and the size of a node, keep the nodes of unchanged parts, and let a server verify one node without reading the tree.

`internal/core/tree` implements it, and `encoding.go` there has the grammar.

## Options

| Option | Verdict |
|---|---|
| One manifest | One changed file sends about 3.8 MB again, and acquires every ref again. |
| One node for each directory, as in Git | Counted below. A node has no size limit, and the depth is that of the directories. |
| The same, with small directories inlined and large ones divided | Rejected by reasoning. The depth still follows the nesting. A directory can occur many times, so a few nodes can expand without limit. |
| One sorted list with paths relative to the previous entry | Rejected by reasoning. A moved directory would keep its nodes, but each summary would need the first name at every level that it leaves, to show that no name repeats. |
| **One sorted list of full paths, divided at boundaries that the paths determine** | Chosen. |

The list is in depth-first order, so small directories share a leaf and a large one spans several, by one rule. Full paths have three more effects:

- All rules are about neighbors. A path is greater than its predecessor, and its parent is that predecessor, which must be a directory, or
  one of the predecessor's ancestors. That excludes duplicates, and a file below a symbolic link. A parent states the first and last path of
  each child, so it checks the same between its children.
- No node can occur twice, so a tree expands to no more entries than its nodes hold.
- A level and a path address a node. A client can ask for it through the tree's path, and a server can find it in a previous version,
  so no request needs a bare hash.

The cost is that a moved directory, or the same one under another name, shares its files but not its nodes. A part of a tree is not a tree.

## Boundaries

A node takes `min` items, and then ends after one in `interval`, by the SHA-256 of the last path. It ends at 128 items in any case. A hash of the
whole entry would let an edited file move a boundary. With paths alone, an edit replaces exactly one node on each level.

`BenchmarkChunking` counts these, as the mean of five seeds. 3% of the files change in each of three ways: *clustered* edits take whole
random directories of up to 1% of the tree, as an update of packages does; *scattered* edits take random files; and *renames* move random files within
their directory. A cell has the new nodes, and then the children that they name, with one more for each node's own bytes.

`node_modules` of react-scripts 5, @mui/material 5, @mui/icons-material 5 and typescript: 74,549 files in 5,631 directories.

| `min`, `interval` | Levels | All nodes | kB | Clustered | kB | Scattered | kB | Renames |
|---|---|---|---|---|---|---|---|---|
| 4, 5 | 6 | 11,504; 89,169 | 4,882 | 597; 5,464 | 315 | 3,078; 28,999 | 1,670 | 3,934; 35,256 |
| 8, 9 | 5 | 5,411; 75,485 | 4,246 | 347; 5,756 | 334 | 2,061; 33,945 | 1,948 | 2,478; 39,405 |
| 8, 25 | 4 | 2,641; 68,988 | 3,948 | 223; 7,369 | 417 | 1,400; 46,109 | 2,655 | 1,555; 49,193 |
| **16, 17** | 4 | 2,565; 68,833 | 3,942 | 213; 6,820 | 388 | 1,467; 44,559 | 2,557 | 1,635; 48,334 |
| 16, 57 | 3 | 1,281; 65,739 | 3,801 | 142; 9,434 | 522 | 952; 55,306 | 3,196 | 1,029; 57,661 |
| A node for each directory | 9 | 5,631 | | | | 1,275; 59,266 | | |

The `src` directory of Go 1.26.8: 11,478 files in 1,324 directories.

| `min`, `interval` | Levels | All nodes | kB | Clustered | kB | Scattered | kB | Renames |
|---|---|---|---|---|---|---|---|---|
| 4, 5 | 5 | 1,862; 15,094 | 767 | 129; 1,161 | 66 | 485; 4,837 | 265 | 678; 6,384 |
| 8, 9 | 4 | 843; 13,041 | 664 | 80; 1,349 | 76 | 323; 6,023 | 316 | 418; 7,412 |
| 8, 25 | 3 | 427; 12,196 | 620 | 56; 1,904 | 104 | 229; 8,200 | 421 | 264; 9,058 |
| **16, 17** | 3 | 410; 12,170 | 619 | 53; 1,697 | 93 | 237; 7,974 | 409 | 284; 9,216 |
| 16, 57 | 3 | 200; 11,740 | 597 | 35; 2,362 | 125 | 149; 9,936 | 506 | 166; 10,552 |
| A node for each directory | 13 | 1,324 | | | | 288; 8,563 | | |

The last rows come from a script that counts the entries of the changed directories, duplicates included.

We had expected small nodes to make a save proportional to its change. None do: scattered edits of 3% touch a third of the children even at
a mean fanout of 8, and that has more new nodes than changed files. The protocol therefore lets a new node [borrow the refs](tree-reclamation.md#borrowed-refs)
of the one that it replaces. What remains is the cost of each new node, which favors large ones, against the bytes that a client sends, which favor small
ones. 16 and 17 halve the nodes of a first save against 8 and 9, for 16 to 31% more bytes in a change. They give at most 6 levels. Building the
larger tree from its entries took 0.12 s on a busy machine.

A server does not check the boundaries, so they can change without a new format. It requires only a mean fanout of 4, which keeps a
client from making several nodes for each file.

## Modification times

A checkout gives every file a new time, so times in the leaves would replace all nodes. They are in one ordinary file instead, with 8 bytes for each entry, and only the root
names it. Summaries count their entries, so a lookup knows the offset of its time. A save with new times costs that file and the root.

## Limits

| | Limit | Reason |
|---|---|---|
| Name; path; link target | 255; 1,024; 4,095 bytes of UTF-8 without NUL | Those of Linux, and of the volume's paths |
| File; all files and link targets | 1 TiB; 1 PiB | No sum overflows. |
| Entries | 16,777,216 | |
| Levels; items of a node; bytes of a node | 8; 128; 1 MiB | `Decode` checks them before it allocates. |
| Mode | The nine permission bits | `get -r` restores no others. |

A node is canonical because `Decode` encodes it again and compares. Owners, hard links and extended attributes are not stored.

## What an extraction must still do

The format cannot know the target's file system. `A` and `a` are one name on some, a backslash separates names on Windows, and the target directory may
already have symbolic links. An extraction therefore opens everything through `os.Root`, passes each path through `filepath.Localize`, creates the symbolic links
last, and sets the modes of directories after their contents.
