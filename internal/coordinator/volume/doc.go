// Package volume coordinates saves, reads, copies and deletes over the namespace, the index and
// the blob stores. It keeps no durable state: a coordinator may die at any step. The namespace
// completes a save that has its link, and whatever another leaves is reclaimed once the watermark
// has passed it (docs/internals/architecture.md).
package volume
