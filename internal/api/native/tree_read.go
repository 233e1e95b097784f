package native

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/treestream"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// listingBufferSize lets hundreds of lines share one write to the socket.
const listingBufferSize = 64 << 10

// serveTreeRead answers a GET or a HEAD under wire.TreesRoute.
func (h handler) serveTreeRead(w http.ResponseWriter, r *http.Request, path string) error {
	parameter, values, err := parseTreeQuery(r.URL.RawQuery, "tar", "select", "member", "times", "list", "children")
	if err != nil {
		return err
	}
	for index, value := range values {
		values[index] = normalizeMemberPath(value)
	}
	switch parameter {
	case "member", "times":
		api.RecordOperation(w, "tree_member")
	case "list", "children":
		api.RecordOperation(w, "tree_list")
	default:
		api.RecordOperation(w, "tree_get")
	}
	isArchive := parameter == "" || parameter == "tar" || parameter == "select"
	version, finish, err := h.openVersion(r, path, isArchive && r.Method == http.MethodGet)
	if err != nil {
		return err
	}
	defer finish()
	if parameter == "member" || parameter == "times" {
		return serveMember(w, r, version, parameter == "times", values[0])
	}
	describeTree(w.Header(), version.File)
	if isNotModified, err := api.AnswerReadConditions(w, r, &version.File); isNotModified || err != nil {
		return err
	}
	switch parameter {
	case "list", "children":
		return serveTreeListing(w, r, version, values[0], parameter == "children")
	case "select":
		return h.serveArchive(w, r, version, "", values)
	}
	return h.serveArchive(w, r, version, values[0], values)
}

// parseTreeQuery returns the one of names that the query has, if any, and at least one value. Only "select" may repeat.
func parseTreeQuery(rawQuery string, names ...string) (name string, values []string, _ error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return "", nil, fmt.Errorf("%w: query: %w", core.ErrInvalid, err)
	}
	values = []string{""}
	for name, values = range query {
		if !slices.Contains(names, name) || len(query) > 1 || len(values) > 1 && name != "select" {
			return "", nil, fmt.Errorf("%w: the query takes at most one of the parameters %q; encode \"?\" in a path as %%3F",
				core.ErrInvalid, names)
		}
	}
	if len(values) > wire.MaxTreeItems {
		return "", nil, fmt.Errorf("%w: the query selects over %d members", core.ErrTooLarge, wire.MaxTreeItems)
	}
	return name, values, nil
}

// normalizeMemberPath also accepts the names that a tar stream of the tree has, such as "./lib/".
func normalizeMemberPath(text string) string {
	if text = strings.TrimSuffix(strings.TrimPrefix(text, "./"), "/"); text == "." {
		return ""
	}
	return text
}

// openVersion returns the base of the request's lease, or else the tree at path. For a long read, it keeps that readable
// until finish is called.
func (h handler) openVersion(r *http.Request, path string, isLong bool) (_ *trees.Version, finish func(), _ error) {
	ctx := r.Context()
	switch {
	case r.Header[wire.LeaseHeader] != nil:
		version, err := h.resumeBase(r)
		if err == nil && version.File.Path != core.Path(path) {
			err = fmt.Errorf("%w: the base of the lease is %q, not %.200q", core.ErrInvalid, version.File.Path, path)
		}
		return version, func() {}, err
	case !isLong:
		version, err := h.session.ResolveTree(ctx, path)
		return version, func() {}, err
	}
	lease, err := h.session.OpenTree(ctx, path)
	if err != nil {
		return nil, nil, err
	}
	stopRenewals := lease.KeepAlive(ctx)
	return lease.GetBase(), func() {
		stopRenewals()
		closeLease(ctx, lease)
	}, nil
}

// describeTree sets the headers of a response that depends only on the version of a tree. The tag is weak, because the
// bytes are not those of the root node.
func describeTree(header http.Header, link core.File) {
	setDescription(header, link)
	header.Set("Etag", "W/"+api.FormatETag(link.Fingerprint))
	header.Set("Last-Modified", link.Modified.Time().Format(http.TimeFormat))
	header.Set("X-Content-Type-Options", "nosniff")
}

func serveMember(w http.ResponseWriter, r *http.Request, version *trees.Version, isTimes bool, path string) (err error) {
	var source treestream.MemberSource
	if isTimes {
		source, err = treestream.OpenTimes(r.Context(), version)
	} else {
		source, err = treestream.OpenMember(r.Context(), version, path)
	}
	if err != nil {
		return err
	}
	return api.ServeEncodedFile(w, r, source, version.File.Path, nil)
}

func serveTreeListing(w http.ResponseWriter, r *http.Request, version *trees.Version, path string, isShallow bool) error {
	if _, err := treestream.FindMember(r.Context(), version, path); err != nil {
		return err
	}
	reader, err := version.NewReader(r.Context())
	if err != nil {
		return err
	}
	members := reader.Walk(r.Context(), path)
	if isShallow {
		members = reader.ListDirectory(r.Context(), path)
	}
	return api.StreamResponse(w, r, http.Header{"Content-Type": {"application/jsonl"}}, func(response io.Writer) error {
		output := bufio.NewWriterSize(response, listingBufferSize)
		encoder := json.NewEncoder(output)
		for member, err := range members {
			if err != nil {
				return err
			}
			if err := encoder.Encode(describeMember(&member.Entry)); err != nil {
				return err
			}
		}
		return output.Flush()
	})
}

func describeMember(entry *tree.Entry) *wire.TreeMember {
	line := &wire.TreeMember{Path: entry.Path, Type: entry.Type.String(), Size: entry.Size, Target: entry.Target}
	if entry.Type != tree.Symlink {
		line.Mode = fmt.Sprintf("%04o", uint32(entry.Mode))
	}
	if entry.Type == tree.File {
		line.SHA256 = entry.Fingerprint.String()
	}
	return line
}

func (h handler) serveArchive(w http.ResponseWriter, r *http.Request, version *trees.Version, top string, parts []string) error {
	archive, err := h.blocks.OpenArchive(r.Context(), version, top, parts)
	if err != nil {
		return err
	}
	header := http.Header{"Content-Type": {wire.TarContentType}, "Vary": {"Accept-Encoding, " + wire.AcceptFramesHeader}}
	isZstd := api.AcceptsZstd(r.Header)
	if isZstd {
		header.Set("Content-Encoding", wire.ZstdEncoding)
	}
	ctx := routing.WithWindowWait(r.Context())
	return api.StreamResponse(w, r, header, func(response io.Writer) error { return archive.Send(ctx, response, isZstd) })
}

// serveBlock answers wire.TreeReadRoute.
func (h handler) serveBlock(w http.ResponseWriter, r *http.Request) error {
	api.RecordOperation(w, "tree_read")
	selections, err := readTreeItems[wire.TreeSelection](w, r, wire.TreeSelectionFieldCount)
	if err != nil {
		return err
	}
	version, err := h.resumeBase(r)
	if err != nil {
		return err
	}
	frames, err := h.blocks.ReadBlock(r.Context(), version, selections)
	if err != nil {
		return err
	}
	memory := admission.NewReservation(r.Context()) // The cache may evict the block while a slow client reads it.
	if err := memory.Grow(r.Context(), int64(len(frames))); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/zstd")
	w.Header().Set("Content-Length", strconv.Itoa(len(frames)))
	if _, err := w.Write(frames); err != nil {
		api.RecordError(w, err)
	}
	return nil
}
