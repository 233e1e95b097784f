package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// TreeSource is a tree to save. localtree.Scan makes one of a directory.
type TreeSource struct {
	// Entries is in the order of fs.WalkDir, and begins with the root directory.
	Entries []TreeEntry
	// Times is nil, or has the modification time of each entry.
	Times []time.Time
	// Open reads a file that the base lacks. Calls are concurrent, and may be repeated. Other bytes than those of the entry
	// fail the save with ErrHashMismatch. A reader of over 1 MiB is spooled as by Put, unless it has random access.
	Open func(ctx context.Context, entry *TreeEntry) (io.ReadCloser, error)
	// Proofs may have unmasked proofs of possession, each of which spares a pass over a large file.
	Proofs map[Fingerprint][]byte
}

// TreeSaveOptions holds the optional parameters of SaveTree. A nil pointer means the zero value.
type TreeSaveOptions struct {
	// WriteOptions has the attributes and conditions of the path. Its SHA256 and OnProgress are not used.
	WriteOptions
	TreeOptions
	// Base is the path of a similar tree, and by default the path that is saved. What they share is neither read nor sent.
	// A base that is absent or forbidden is ignored.
	Base string
}

// TreeSaveResult describes a tree whose files are all durable on two hosts.
type TreeSaveResult struct {
	SaveResult
	// SentFileCount and SentBytes measure the files whose bytes were sent, before compression.
	SentFileCount int64 `json:"sent_file_count"`
	SentBytes     int64 `json:"sent_bytes"`
}

// SaveTree makes path name the tree source, atomically and in place of its previous version.
func (c *Client) SaveTree(
	ctx context.Context, path string, source *TreeSource, options *TreeSaveOptions,
) (result TreeSaveResult, _ error) {
	s := &treeSave{client: c, path: path, source: source, options: *cmp.Or(options, &TreeSaveOptions{})}
	s.options.TreeOptions, s.options.Base = s.options.applyDefaults(), cmp.Or(s.options.Base, path)
	if err := s.buildNodes(); err != nil {
		return result, wrapError("put", path, err)
	}
	err := s.run(ctx, &result.SaveResult)
	result.SentFileCount, result.SentBytes = s.sentFileCount.Load(), s.sentBytes.Load()
	return result, wrapError("put", path, err)
}

// treeSave is the state of one call of SaveTree.
type treeSave struct {
	client  *Client
	path    string
	source  *TreeSource
	options TreeSaveOptions
	root    *tree.Node
	nodes   tree.NodeSet
	// timesData is the file of times, or nil.
	timesData []byte

	sentFileCount, sentBytes atomic.Int64
}

func (s *treeSave) buildNodes() (err error) {
	var times *Fingerprint
	if s.source.Times != nil {
		if len(s.source.Times) != len(s.source.Entries) {
			return fmt.Errorf("the source has %d times for %d entries", len(s.source.Times), len(s.source.Entries))
		}
		s.timesData = tree.EncodeTimes(s.source.Times)
		times = new(Fingerprint(sha256.Sum256(s.timesData)))
	}
	s.nodes = tree.NodeSet{}
	builder := tree.NewBuilder(s.nodes.Add)
	for _, entry := range s.source.Entries {
		if err := builder.Add(entry); err != nil {
			return err
		}
	}
	s.root, err = builder.Finish(times)
	return err
}

// run first tries whether the base has the same root. It starts again if its lease ends.
func (s *treeSave) run(ctx context.Context, result *SaveResult) error {
	link := &treeLink{save: s, result: result}
	err := link.send(ctx)
	// A token that cannot read the base may still save.
	if !errors.Is(err, ErrContentMissing) && !errors.Is(err, ErrForbidden) {
		return link.qualifyError(err)
	}
	for range maxTreeAttempts {
		if err = s.saveWithLease(ctx, link); !errors.Is(err, errLeaseEnded) {
			break
		}
	}
	return link.qualifyError(err)
}

func (s *treeSave) saveWithLease(ctx context.Context, link *treeLink) (err error) {
	held, err := s.client.openLease(ctx, wire.LeaseRequest{Base: s.options.Base, Target: s.path, TotalSize: s.root.TotalSize})
	if err != nil {
		return err
	}
	defer func() {
		if held.stopRenewal(); err != nil { // The link closes the lease.
			held.close()
		}
	}()
	return held.use(ctx, func(ctx context.Context) error {
		stager, err := s.newStager(ctx, held)
		if err == nil {
			err = stager.stageChanges(ctx)
		}
		for attemptCount := 1; err == nil; attemptCount++ {
			if err = link.send(ctx); !errors.Is(err, ErrContentMissing) || attemptCount == maxTreeAttempts+s.root.Level {
				return err
			}
			err = stager.stageLost(ctx, link.lost)
		}
		return err
	})
}

// openFile reads the file of an entry, or that of the times.
func (s *treeSave) openFile(ctx context.Context, entry *TreeEntry) (io.ReadCloser, error) {
	if s.root.HasTimes && entry.Fingerprint == s.root.Times {
		return io.NopCloser(bytes.NewReader(s.timesData)), nil
	}
	if node := s.nodes[entry.Fingerprint]; node != nil {
		return io.NopCloser(bytes.NewReader(node.Data)), nil
	}
	return s.source.Open(ctx, entry)
}

// treeLink is the last step of a save. All its requests that may have applied share one idempotency key.
type treeLink struct {
	save   *treeSave
	result *SaveResult
	// unresolved is nil unless an earlier request may have applied.
	unresolved *writeState
	// lost is what the last request has reported as missing.
	lost wire.MissingContent
}

// send takes a new key if it can, because the uploads since the previous request may have outlasted the old one.
func (l *treeLink) send(ctx context.Context) (err error) {
	if l.unresolved != nil {
		return l.sendWithKey(ctx, l.unresolved)
	}
	_ = l.save.client.runWrite(wire.Link, l.save.root.TotalSize, func(write *writeState) error {
		if err = l.sendWithKey(ctx, write); write.mayHaveApplied {
			l.unresolved = write
		}
		return err
	})
	return err
}

func (l *treeLink) sendWithKey(ctx context.Context, write *writeState) error {
	s := l.save
	call := write.newRequest(http.MethodPut, formatTreeRoute(s.path), &s.options.WriteOptions)
	call.declareLink(s.root.Fingerprint.String(), s.root.NodeSize)
	if ctx.Value(leaseKey{}) == nil {
		call.header.Set(wire.BaseHeader, url.PathEscape(s.options.Base))
	}
	call.isLong, call.mayWait, call.checkReply = true, true, checkJSON
	reply, err := s.client.sendRequest(ctx, call)
	switch l.lost = (wire.MissingContent{}); {
	case err == nil:
		if err = json.Unmarshal(reply.data, l.result); err != nil {
			return markOutcomeUnknown(err)
		}
	case errors.Is(err, ErrContentMissing) && reply != nil:
		_ = json.Unmarshal(reply.data, &l.lost) // Without a list, the next request fails in the same way.
	case errors.Is(err, ErrNotFound) && reply != nil:
		return fmt.Errorf("%s lacks the route %s; upgrade the cluster", reply.endpoint.url, wire.TreesRoute)
	}
	return err
}

func (l *treeLink) qualifyError(err error) error {
	if l.unresolved == nil {
		return err
	}
	return l.unresolved.qualifyError(wire.Link, err)
}
