package core

//msgp:vartuple ListRequest Listing

// MaxListLimit is the default and the largest number of items in a Listing.
const MaxListLimit = 1000

// ListRequest selects one page of paths, in byte order. Hidden paths appear only under a hidden Prefix.
type ListRequest struct {
	Prefix Path
	// Delimiter, if not empty, groups the paths that contain it after Prefix into Listing.Prefixes.
	Delimiter string
	// After excludes the files and grouped prefixes that sort at or before it.
	After Path
	// Limit bounds files plus prefixes. Zero means MaxListLimit.
	Limit int
}

// Listing is one page of paths.
type Listing struct {
	Files    []File
	Prefixes []Path
	// Next is the ListRequest.After of the following page, or empty on the last page.
	Next Path
}
