package schema

import (
	"cmp"
	"slices"
	"time"
)

// Image describes a manifest or an index.
type Image struct {
	Repository string `json:"repository"`
	Digest     string `json:"digest"`
	MediaType  string `json:"media_type"`
	// Size counts the manifest, its config and its layers, but not the children of an index.
	Size int64 `json:"size"`
	// ManifestSHA256 and ManifestSize describe the manifest's own bytes, even if they are lost.
	ManifestSHA256 string `json:"manifest_sha256"`
	ManifestSize   int64  `json:"manifest_size"`
	// Modified is when the manifest was last pushed, listed by a new index, tagged or untagged by a client.
	Modified time.Time `json:"modified"`
	Tags     []Tag     `json:"tags"`
	// Parents holds the digests of the indexes that list the manifest.
	Parents []string `json:"parents,omitempty"`
	// Subject is the digest of the stored manifest to which this one refers.
	Subject string `json:"subject,omitempty"`
	// ReferrerMark is "true" if the manifest's last tag attached it to another, "false" after any other tag, and
	// "untagged" if it has had none. It is empty if an earlier release stored the manifest.
	ReferrerMark string `json:"referrer_mark,omitempty"`
}

// Tag is a tag of an Image.
type Tag struct {
	Name     string    `json:"name"`
	Modified time.Time `json:"modified"`
}

// ImageList is the response to GET /v1/images. Next is the parameter after of the next page, if there is one.
type ImageList struct {
	Images []Image `json:"images"`
	Next   string  `json:"next"`
}

// The values of Match.Kind.
const (
	FileMatch  = "file"
	ImageMatch = "image"
	// BlobMatch is a blob of a repository in which no manifest references it.
	BlobMatch = "blob"
	// TrashMatch is a file or an image in the trash.
	TrashMatch = "trash"
	// TreeMatch is a directory tree.
	TreeMatch = "tree"
)

// Match is a path, an image or a repository that holds a content.
type Match struct {
	Kind       string    `json:"kind"`
	Path       string    `json:"path,omitempty"`
	Repository string    `json:"repository,omitempty"`
	Digest     string    `json:"digest,omitempty"`
	Tags       []string  `json:"tags,omitempty"`
	Modified   time.Time `json:"modified"`
	// Member is the path of the file within a tree. It is empty if the content is a node of the tree.
	Member string `json:"member,omitempty"`
}

// SortMatches orders files by path, and then images by repository and digest. It removes duplicates.
func SortMatches(matches []Match) []Match {
	slices.SortFunc(matches, compareMatches)
	return slices.CompactFunc(matches, func(a, b Match) bool { return compareMatches(a, b) == 0 })
}

func compareMatches(a, b Match) int {
	return cmp.Or(
		cmp.Compare(a.Repository, b.Repository), cmp.Compare(a.Path, b.Path),
		cmp.Compare(a.Digest, b.Digest), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Member, b.Member),
	)
}

// MatchList is the response to GET /v1/find. Next is the parameter after of the next page, if there is one.
// A match can appear in several pages.
type MatchList struct {
	Matches []Match `json:"matches"`
	Next    string  `json:"next"`
}

// ListTagNames returns the names of the image's tags.
func (i *Image) ListTagNames() (names []string) {
	for _, tag := range i.Tags {
		names = append(names, tag.Name)
	}
	return names
}
