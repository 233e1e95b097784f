# Listing the classes of an index shard

## Problem

After each change of an index shard, three tasks of its leader list its classes: one for its health and two for conversions. A listing opened a Pebble iterator for each class, and sought past the rows of the node's other
shards. That was 8 to 11% of the nodes' CPU after [saves of trees](tree-measurements.md), which change most shards and hardly any class.

## Options

| Option | Verdict |
|---|---|
| A stored count for each class | Not built. It changes the format, costs every replica a write, and must be divided in a split. |
| One iterator for all classes, or one listing for the three tasks | Not built. The cost would still follow the number of classes. |
| The leader caches the list, and notes the classes that commands write | Chosen: `fsm.Reader.ListPartitions`. |

A class whose last write was an insertion exists. Only one whose last write was a deletion needs a seek. A new descriptor or a read error discards the cache, and so does the clearing of an idle shard's caches.
A replica that has never listed its classes notes nothing.

## Results

Twelve nodes with about 50 index shards got 4,355 files. A profile of 15 s began 20 s later, with a save of a tree of 1,209 files. Old and new alternated, on a shared machine.

| CPU of all nodes, s | Before | After |
|---|---|---|
| `index.ListClasses` | 0.19; 0.31; 0.34 | 0.01; 0.01; 0.03 |
| All | 3.84; 3.71; 3.93 | 3.39; 3.44; 3.47 |

Under the steady `fleet` load at 60 saves a second, the listing was only 0.6% of the CPU, and is now 0.1%, in one profile each.

## A near miss

The write-back table also receives the state of a shard that a split creates. The second byte of that key is a part of the shard's ID, and can equal the class table's number. The first version would
have parsed it as a row and panicked. A test now covers that key.
