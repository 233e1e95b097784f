// Package backup copies the files, images and policies of a running cluster to a Store, and back.
//
// A Store holds two kinds of objects, which never change:
//
//	content/XX/SHA256  the bytes of a file, a blob, a manifest, a node of a tree or a segment
//	backups/ID.json    a Summary, which names the segments of one backup
//
// A segment is a sequence of records, as JSON lines compressed with gzip. The summary is written last,
// once all that it names is durable, so an interrupted run leaves only content for the next one to
// reuse. The ID ends with a hash of the summary, so every byte of a backup can be verified.
package backup

import (
	"encoding/json"
	"time"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	formatVersion = 1
	// treeFormatVersion is that of a backup with a tree, so that the programs that would omit it refuse the backup.
	treeFormatVersion = 2
)

// Summary describes one backup.
type Summary struct {
	// ID is not stored.
	ID       string    `json:"id,omitempty"`
	Version  int       `json:"version"`
	Prefix   string    `json:"prefix"`
	Started  time.Time `json:"started"`
	Finished time.Time `json:"finished"`
	// Cluster is the source. The backups of the releases before disk format 4 lack it.
	Cluster schema.ClusterIdentity `json:"cluster,omitzero"`
	Counts
	// CopiedCount and CopiedBytes measure the distinct files and blobs that the store lacked.
	CopiedCount int64 `json:"copied_count"`
	CopiedBytes int64 `json:"copied_bytes"`
	// LostCount is the number of files and images that were left out because the cluster has lost their bytes.
	LostCount int64 `json:"lost_count"`
	// Policies is keyed by policyKind.name.
	Policies map[string][]policy `json:"policies,omitempty"`
	Segments []content           `json:"segments,omitempty"`

	// damagedEarlier holds, by ID, the errors of the earlier summaries that SelectBackup could not compare with this.
	damagedEarlier map[string]error
}

// Counts measures records.
type Counts struct {
	FileCount int64 `json:"file_count"`
	// LogicalBytes counts each file, and each manifest with its blobs.
	LogicalBytes int64 `json:"logical_bytes"`
	ImageCount   int64 `json:"image_count"`
	TagCount     int64 `json:"tag_count"`
	// TreeCount counts the directory trees. FileCount and LogicalBytes include their files.
	TreeCount int64 `json:"tree_count,omitempty"`
}

// policy holds the fields that the administration API returns, and accepts as parameters.
type policy map[string]json.RawMessage

type content struct {
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
}

// record has one field set. An image follows its children, and a tag its image.
type record struct {
	File  *client.File `json:"file,omitempty"`
	Image *imageRecord `json:"image,omitempty"`
	Tag   *tagRecord   `json:"tag,omitempty"`
	Tree  *treeRecord  `json:"tree,omitempty"`
}

type imageRecord struct {
	Repository string `json:"repository"`
	Digest     string `json:"digest"`
	MediaType  string `json:"media_type"`
	content
	Blobs []blobRecord `json:"blobs,omitempty"`
	// Height is zero for a manifest without children, and otherwise above that of each child.
	Height int `json:"height,omitempty"`
	// Modified is zero in the backups of the releases before disk format 4, here and in tagRecord.
	Modified time.Time `json:"modified,omitzero"`
	// AbsentChildren are the listed manifests that a client has deleted under disk format 1.
	AbsentChildren []string `json:"absent_children,omitempty"`
	// ReferrerMark is that of schema.Image.
	ReferrerMark string `json:"referrer_mark,omitempty"`

	// lacksForeignLayer is used only while a backup is created.
	lacksForeignLayer bool
}

type blobRecord struct {
	Digest string `json:"digest"`
	content
}

type tagRecord struct {
	Repository string `json:"repository"`
	Name       string `json:"name"`
	// Digest, MediaType, content and AbsentChildren describe the manifest.
	Digest    string `json:"digest"`
	MediaType string `json:"media_type"`
	content
	AbsentChildren []string  `json:"absent_children,omitempty"`
	Modified       time.Time `json:"modified,omitzero"`
}

// getPath returns the path by which a prefix selects r.
func (r record) getPath() string {
	switch {
	case r.Image != nil:
		return r.Image.Repository + "/"
	case r.Tag != nil:
		return r.Tag.Repository + "/"
	case r.Tree != nil:
		return r.Tree.Path
	}
	return r.File.Path
}

func (r record) getName() string {
	switch {
	case r.Image != nil:
		return r.Image.Repository + "@" + r.Image.Digest
	case r.Tag != nil:
		return r.Tag.Repository + ":" + r.Tag.Name
	}
	return r.getPath()
}

// listContents returns the bytes that r owns. Those of a tag belong to its image, and those of a tree need readTree.
func (r record) listContents() (contents []content) {
	switch {
	case r.File != nil:
		contents = append(contents, getContent(r.File))
	case r.Image != nil:
		contents = append(contents, r.Image.content)
		for _, blob := range r.Image.Blobs {
			contents = append(contents, blob.content)
		}
	}
	return contents
}

func getContent(file *client.File) content { return content{SHA256: file.SHA256, Size: file.Size} }

func (c *Counts) addRecord(r record) {
	switch {
	case r.File != nil && core.IsDirectoryMarker(core.Path(r.File.Path), r.File.Size):
	case r.File != nil:
		c.FileCount++
	case r.Image != nil:
		c.ImageCount++
	case r.Tree != nil:
		c.TreeCount, c.FileCount, c.LogicalBytes = c.TreeCount+1, c.FileCount+r.Tree.Tree.FileCount, c.LogicalBytes+r.Tree.Size
	default:
		c.TagCount++
	}
	for _, item := range r.listContents() {
		c.LogicalBytes += item.Size
	}
}
