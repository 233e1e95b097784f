# Memory for buffered request bodies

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
