// Package registry stores the repositories of container images in an access.Volume. Package oci serves them by HTTP.
//
// All state is in hidden paths, so any node can serve any request. No repository name contains a
// colon, so none collides with the shared prefixes. Under rootPrefix:
//
//	NAME:blobs/DIGEST/lease             the blob, or a tombstone; expires
//	NAME:blobs/DIGEST/pin-GENERATION    the blob, owned by a manifest
//	NAME:manifests/DIGEST               the manifest; its metadata names the generation
//	NAME:parents/DIGEST/GENERATION      empty; an index lists the manifest DIGEST
//	NAME:referrers/SUBJECT/DIGEST/GENERATION
//	NAME:tags/TAG                       empty; its metadata names the digest
//	NAME:claims/CLIENT/FINGERPRINT      a claim that a HEAD took; expires
//	NAME:claims/tags/TAG                a push of an immutable tag in progress; expires
//	NAME:removed/DIGEST                 empty; retention has deleted a manifest that has referrer tags; expires
//	NAME:restores/ID                    a trashed manifest while its restore reads it; expires
//	NAME:upgraded                       empty; all indexes have their parent entries; expires
//	:aliases/DIGEST                     the fingerprint for a digest other than SHA-256; expires
//	:intents/ID                         the push of a new generation in progress
//	:intents/NAME:DIGEST/ID             a delete of a manifest, or a push of its tags or pins, in progress
//	:uploads/NAME:ID/                   an upload session, followed by its chunks; expires
//
// A generation is one attempt to store a manifest. It owns its pins, its parent entries and its
// referrer entry, and is live while the manifest's path names it. The volume has no multi-path
// transactions and a node may die or pause between any two writes, so these invariants come from
// ordering alone:
//
//  1. A generation becomes live only after all of its owned paths exist, and at most once.
//  2. Owned paths are removed only after their generation can no longer become live.
//  3. Every owned path either expires, or has a live generation or an intent that names it.
//  4. A tag or referrer entry is reported only while its manifest exists.
//  5. A manifest is not deleted while a live generation has a parent entry for it.
//  6. Retention never deletes a manifest that an acknowledged tag names.
//  7. A tag outlives its generation only while an intent names that generation, and no later one inherits it.
package registry
