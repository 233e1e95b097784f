# Memory for buffered request bodies

[Request admission](request-admission.md) has replaced this budget, and kept its growing buffer and its timeout.

## Problem

Batches, S3 XML documents and manifests are parsed whole, and each may have 4 MiB. Only batches had a
limit for the node, so 16,384 connections could make it buffer 64 GiB of the other two. The options
below were compared by reasoning, and their figures are calculated.

## Options

| Option | Result |
|---|---|
| A budget for each front end | Three copies of the logic, and three times the memory. |
| One budget with a queue | A manifest of 1 KiB waits behind batches of 4 MiB. |
| One budget that refuses | Four `put -r` commands can fill it, and then an image push fails. |
| **The same, with 32 of the 256 MiB kept for bodies of up to 64 KiB** | Chosen. |

A declared size is reserved before the first read. A body of unknown size reserves as its buffer
doubles: reserving the maximum would admit only three chunked manifests at a time.

Documents reserve 16 times their size, because `<a/>` in a part list decodes to a struct of 48 bytes.
That is an estimate of the live heap, and does not count the decoders' garbage. Responses are outside
the budget; write deadlines bound how long they are held.

## Slow clients

Reserving the declared size was a mistake. A manifest request that declared 4 MiB held 64 MiB for as
long as it sent a byte a minute. In `TestUnsentBodiesDoNotExhaustBudget`, requests that had sent one
byte each made all three front ends refuse other buffered bodies.

| Option | Result |
|---|---|
| A minimum rate for every body | Rejected. A slow, live upload of a file must succeed. |
| Reserve as bytes arrive, and for the decoded form only at the end | Kept. Alone, it lets a client send all but the last byte. |
| A timeout of 2 minutes for a buffered body | Kept. Alone, it lets a client repeat its requests. A body of 4 MiB now needs 35 kB/s. |
| A token may hold three times what it leaves free | Kept. Alone, it does nothing for agents that share a token. One token's large bodies now get 168 MiB, down from 224. |

A buffer grows eightfold from 8 KiB, so a batch of 1 MiB copies 584 KiB more than before, and 16,384
connections that send nothing hold 128 MiB. Saves of single files do not use the budget.
