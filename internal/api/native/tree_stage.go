package native

import (
	"crypto/sha256"
	"fmt"
	"net/http"

	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

const (
	// maxDecodedNodeBytes limits the nodes of one request in memory. A path shares its prefix with the previous one, so a
	// node can be 200 times as large as its encoding.
	maxDecodedNodeBytes = 96 << 20
	// nodeItemCost is the memory of an entry or a child while it is staged, apart from its paths.
	nodeItemCost = 512
)

var treeItemsLimit = api.BodyLimit{
	MaxSize: wire.MaxTreeBodyBytes, MemoryFactor: 1,
	ErrTooLarge: fmt.Errorf("%w: a request has at most %d items and %d bytes", core.ErrTooLarge, wire.MaxTreeItems, wire.MaxTreeBodyBytes),
}

// readTreeItems decodes a body that is a sequence of arrays, and may be compressed.
func readTreeItems[Item any, Pointer interface {
	*Item
	msgp.Unmarshaler
}](w http.ResponseWriter, r *http.Request, fieldCount uint32) (items []Item, _ error) {
	body, err := readBatchBody(w, r, treeItemsLimit)
	if err == nil {
		body, err = decodeContentEncoding(r, body)
	}
	if err != nil {
		return nil, err
	}
	for len(body) > 0 {
		if len(items) == wire.MaxTreeItems {
			return nil, treeItemsLimit.ErrTooLarge
		}
		items = append(items, *new(Item))
		if body, err = decodeItem(body, Pointer(&items[len(items)-1]), fieldCount); err != nil {
			return nil, fmt.Errorf("%w: item %d: %.300w", core.ErrInvalid, len(items), err)
		}
	}
	return items, nil
}

func parseContentEncoding(r *http.Request) (isCompressed bool, _ error) {
	encoding := r.Header.Get("Content-Encoding")
	if encoding != "" && encoding != wire.ZstdEncoding {
		return false, fmt.Errorf("%w: Content-Encoding %.40q is not %s", core.ErrInvalid, encoding, wire.ZstdEncoding)
	}
	return encoding != "", nil
}

func decodeContentEncoding(r *http.Request, body []byte) ([]byte, error) {
	if isCompressed, err := parseContentEncoding(r); !isCompressed {
		return body, err
	}
	size := compression.GetDeclaredSize(body, wire.MaxTreeBodyBytes)
	if size > wire.MaxTreeBodyBytes {
		return nil, treeItemsLimit.ErrTooLarge
	}
	memory := admission.NewReservation(r.Context())
	if err := memory.GrowDecoded(r.Context(), size, int64(len(body))); err != nil {
		return nil, err
	}
	decoded, err := compression.DecompressBlock(body, make([]byte, size))
	if err != nil {
		return nil, fmt.Errorf("%w: the body is not one zstd frame of at most %d bytes: %w", core.ErrInvalid, wire.MaxTreeBodyBytes, err)
	}
	return decoded, nil
}

func (h handler) serveStage(w http.ResponseWriter, r *http.Request) error {
	api.RecordOperation(w, "tree_stage")
	lease, err := h.resumeLease(r)
	if err != nil {
		return err
	}
	items, err := readTreeItems[wire.TreeItem](w, r, wire.TreeItemFieldCount)
	if err != nil {
		return err
	}
	stage := stageDecoder{memory: admission.NewReservation(r.Context())}
	stage.BasePaths = map[tree.Fingerprint]string{}
	for index := range items {
		if err := stage.addItem(&items[index]); err != nil {
			return fmt.Errorf("item %d: %w", index+1, err)
		}
		if stage.unreservedBytes > maxUnreservedBytes || index == len(items)-1 {
			if err := stage.memory.Grow(r.Context(), stage.unreservedBytes); err != nil {
				return err
			}
			stage.unreservedBytes = 0
		}
	}
	missing, err := lease.Stage(r.Context(), &stage.TreeStage)
	if err == nil {
		api.WriteJSON(w, http.StatusOK, describeMissing(missing))
	}
	return err
}

// stageDecoder validates the items of a request, and measures their memory.
type stageDecoder struct {
	access.TreeStage
	memory                     admission.Reservation
	nodeBytes, unreservedBytes int64
}

func (d *stageDecoder) addItem(item *wire.TreeItem) error {
	if len(item.Node) > 0 {
		return d.addNode(item)
	}
	if len(item.SHA256) != sha256.Size || item.Size < 0 {
		return fmt.Errorf("%w: a file needs a SHA-256 of %d bytes and a size, but has %d bytes and size %d",
			core.ErrInvalid, sha256.Size, len(item.SHA256), item.Size)
	}
	file := tree.Content{Fingerprint: tree.Fingerprint(item.SHA256), Size: item.Size}
	d.unreservedBytes += access.BatchItemCost + int64(len(item.Data))
	switch {
	case len(item.Data) > wire.MaxPackedFileSize:
		return fmt.Errorf("%w: file %s has over %d bytes; use %s", core.ErrTooLarge, file.Fingerprint, wire.MaxPackedFileSize, wire.UploadRoute)
	case len(item.Data) > 0 && int64(len(item.Data)) != file.Size:
		return fmt.Errorf("%w: file %s has size %d, but %d bytes of data", core.ErrSizeMismatch, file.Fingerprint, file.Size, len(item.Data))
	case len(item.Data) > 0 && sha256.Sum256(item.Data) != file.Fingerprint:
		return fmt.Errorf("%w: the data of file %s has another SHA-256", core.ErrHashMismatch, file.Fingerprint)
	case len(item.Data) > 0:
		d.Files = append(d.Files, item.Data)
	case len(item.Proof) > 0:
		d.Proofs = append(d.Proofs, access.FileProof{Content: file, Proof: item.Proof})
	}
	if item.BasePath != "" {
		d.BasePaths[file.Fingerprint] = item.BasePath
	}
	return nil
}

func (d *stageDecoder) addNode(item *wire.TreeItem) error {
	if len(item.SHA256)+len(item.Data)+len(item.Proof)+len(item.BasePath) > 0 {
		return fmt.Errorf("%w: a node has the fields of a file", core.ErrInvalid)
	}
	node, err := tree.Decode(item.Node)
	if err != nil {
		return trees.ClassifyFormatError(err)
	}
	byteCount := int64(access.BatchItemCost + 2*len(node.Data) + nodeItemCost*(len(node.Entries)+len(node.Children)))
	for index := range node.Entries {
		byteCount += int64(len(node.Entries[index].Path))
	}
	for index := range node.Children {
		byteCount += int64(len(node.Children[index].FirstPath) + len(node.Children[index].LastPath))
	}
	d.Nodes, d.nodeBytes, d.unreservedBytes = append(d.Nodes, node), d.nodeBytes+byteCount, d.unreservedBytes+byteCount
	if d.nodeBytes > maxDecodedNodeBytes {
		return fmt.Errorf("%w: the nodes need over %d MiB once decoded; send fewer in a request", core.ErrTooLarge, maxDecodedNodeBytes>>20)
	}
	return nil
}

func describeMissing(missing trees.Missing) wire.MissingContent {
	return wire.MissingContent{
		Files: batching.Map(missing.Files, func(file tree.Content) string { return file.Fingerprint.String() }),
		Nodes: batching.Map(missing.Nodes, func(node tree.Summary) string { return node.Fingerprint.String() }),
	}
}
