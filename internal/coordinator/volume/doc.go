// Package volume coordinates saves, reads, copies and deletes over the namespace, the index and
// the blob stores. It keeps no durable state: a coordinator may die at any step, and whatever it
// leaves pending is confirmed or removed under safety rule 2 (docs/architecture.md).
package volume
