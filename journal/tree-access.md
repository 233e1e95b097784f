# Who may name a file in a tree

This is part of the [design of trees](tree-reclamation.md).

## Problem

A token without `link` must not gain a file by knowing its hash. A [proof of possession](proof-of-possession.md) of a node shows only that the client knows a list of hashes.
A job's token has no `link`, and still has to save an unchanged tree in 10 kB.

## Options

| Option | Verdict |
|---|---|
| Accept a proof of the node | Anyone who has seen a listing gets the files. |
| A proof for every file in each save | Up to 95 bytes for each file, and the bytes of all below 1 KiB. It remains the way to save without a base. |
| One secret digest for each subtree, over the proofs of its files | The server would have to store the proofs, or read the files. A digest that was once disclosed would open the whole subtree. |
| The client sends the chain of base nodes above each reused child | It works for any Merkle graph, but full paths make it unnecessary. |
| **The server finds each reused child in a base that the token may read** | Chosen. |

## Rules

A save may name one *base*: the path of a tree for which the token has `read`. That is checked at `OpenLease`, and the lease holds this version. A lease belongs to its token's ID and to the
target path, and each request checks the token again.

| Child | Without `link`, it is accepted if | With `link`, also if |
|---|---|---|
| A node | The lease has a hold on it, or `FindNode` finds the same summary at its level and first path in the base. | Its subtree entry has a list. |
| A file | The lease has a hold on it; its bytes or a valid proof come with the request; or `Lookup` finds it in the base, at the same path or at one that the client names. | Its entry exists. |
| The file of times | The same, or the base's root names it. | Its entry exists. |

A hold is written only for what these rules have accepted, or for a node whose children they all have. The base's nodes are read through the content cache, and only those that the save replaces are needed.

- The coordinator applies the first column before any lookup. An unproven child gets the same answer whether or not the cluster has it.
- It asks for a subtree entry only after all children are accepted, and the answer to the client does not depend on it. The client then knows no more than that its files are stored, which a proof reveals already.
- The size of a file comes from its bytes, its entry or the base, never from the node. The summary of a child comes from its decoded bytes or from the base.
- A read names the tree's path or a lease, and then a member's path or a node's level and path. No request takes a bare fingerprint.
- Only a tree's save or the copy of a tree makes a tree's link. A save by hash of a root's fingerprint makes a file with those bytes, which keeps and opens nothing else.
  Wherever two links are compared by fingerprint, as for immutability and identical overwrites, their kinds are compared too.
- A plain read of a tree's link is refused, in every API. The root's bytes would be a wrong answer, and an earlier `backup create` would silently store nothing else.

A build cache's blobs are ordinary entries, so they share content with trees and need nothing from this design.

## As built

`trees.Lease.Stage` applies the table, and `api/access` checks the grants and the proofs. A forbidden base is treated as an absent one. A node remembers the base of a reader's lease
for 10 s under the token's ID, so a closed lease can be read that much longer. The token itself is authenticated in each request.

In the simulation, guests without `link` know all nodes of a stored tree and have only some of its files. They offer those, proofs of the nodes, forged proofs and a forbidden base. A lease must not hold the root
unless its guest has or may read every file. Each of five mutations failed within five seeds: a proof of a node counts, an existing subtree is reused, a base is not checked, a proof is not
verified, and a lease has any owner. The two about proofs first survived 40 seeds, because most nodes and half of the files were below the 1 KiB that a proof needs.
