package simulation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
)

const (
	// tagKey is the metadata key of history.Value.Tag.
	tagKey      = "tag"
	maxAttempts = 3
)

func (s *simulation) runClient(ctx context.Context) {
	for core.Sleep(ctx, choose(0, rand.N(4*s.thinkTime))) {
		operation := choose(
			s.putFile, s.putFile, s.putFile, s.putFile, s.copyFile, s.linkFile,
			s.deleteFile, s.deleteFile, s.getFile, s.getFile, s.listFile,
		)
		_ = operation(choose(s.paths...)) // The history holds the outcome.
	}
}

func drawClientTimeout() time.Duration { return drawDuration(200*time.Millisecond, 4*time.Second) }

// sendRequest runs request until it returns or the client gives up.
func (i *instance) sendRequest(request nodeFunction) error {
	return i.callNodeWithTimeout(context.Background(), drawClientTimeout(), request)
}

func toValue(file core.File) history.Value {
	return history.Value{Fingerprint: file.Fingerprint.String(), Tag: file.Attributes.Metadata[tagKey]}
}

// classifyError returns what the API promises a client that gets err.
func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Succeeded
	case errors.Is(err, core.ErrOutcomeUnknown), !core.IsClassified(err):
		return history.Unknown
	case errors.Is(err, core.ErrNotFound):
		return history.NotFound
	case errors.Is(err, core.ErrPrecondition):
		return history.PreconditionFailed
	}
	return history.Refused
}

// drawWrite returns the same write as the history and as the volume see it.
func (s *simulation) drawWrite(
	kind history.Kind, path core.Path, fingerprint core.Fingerprint,
) (history.Request, volume.Target) {
	s.writeCount++
	tag := strconv.Itoa(s.writeCount)
	value := history.Value{Fingerprint: fingerprint.String(), Tag: tag}
	request := history.Request{Kind: kind, Path: string(path), Value: value}
	target := volume.Target{Path: path, Attributes: core.Attributes{Metadata: map[string]string{tagKey: tag}}}
	if drawBool(0.15) {
		expected := core.Fingerprint(sha256.Sum256(choose(s.contents...)))
		request.IfMatch, target.Precondition.Match = expected.String(), []core.Fingerprint{expected}
	} else if kind == history.Put && drawBool(0.15) {
		request.IfAbsent, target.Precondition.MustNotExist = true, true
	}
	return request, target
}

type writeAttempt func(context.Context, *node.Node, volume.Idempotency) error

// runWrite makes one attempt, or several through any nodes under one idempotency key.
func (s *simulation) runWrite(request history.Request, attempt writeAttempt) (err error) {
	idempotency, attemptCount := volume.Idempotency{}, 1
	if drawBool(0.7) {
		expiry := time.Now().Add(choose(2*time.Second, time.Minute))
		idempotency = volume.Idempotency{Key: request.Value.Tag, Expires: core.NewTimestamp(expiry)}
		attemptCount = maxAttempts
	}
	finish, outcome := s.recorder.BeginOperation(request), history.Refused
	for ; attemptCount > 0 && (outcome == history.Refused || outcome == history.Unknown); attemptCount-- {
		// The request ends on the node before the client gives up, at that time, or long after.
		timeout, coordinator := drawClientTimeout(), choose(s.instances...)
		ctx, cancel := context.WithCancel(context.Background())
		time.AfterFunc(choose(drawDuration(time.Millisecond, timeout), timeout, time.Minute, time.Minute), cancel)
		err = coordinator.callNodeWithTimeout(ctx, timeout, func(ctx context.Context, n *node.Node) error {
			return attempt(ctx, n, idempotency)
		})
		s.logger.Info("write", "at", coordinator.name, "request", request, "key", idempotency.Key, "error", err)
		if latest := classifyError(err); latest != history.Refused {
			outcome = latest
		}
	}
	finish(outcome, history.Value{})
	recordMark("write " + string(outcome))
	return err
}

func (s *simulation) putFile(path core.Path) error {
	content := choose(s.contents...)
	fingerprint := core.Fingerprint(sha256.Sum256(content))
	request, target := s.drawWrite(history.Put, path, fingerprint)
	return s.runWrite(request, func(ctx context.Context, n *node.Node, idempotency volume.Idempotency) error {
		size := choose(int64(len(content)), core.UnknownSize)
		put := volume.PutRequest{Target: target, Body: bytes.NewReader(content), Size: size}
		put.Idempotency = idempotency
		if drawBool(0.6) {
			put.Fingerprint, put.MaySkipBody = fingerprint, drawBool(0.7)
		}
		if drawBool(0.05) {
			put.Fingerprint, put.Body = fingerprint, bytes.NewReader(bytes.Repeat([]byte("x"), len(content)))
		} else if drawBool(0.05) {
			put.Body = slowReader{put.Body}
		}
		start := time.Now()
		result, err := n.Volume.Put(ctx, put)
		if err == nil && drawBool(durabilityCheckRate) {
			s.checkDurability(result.File, start)
		}
		return err
	})
}

// slowReader is an agent that stalls, and sometimes dies.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(drawDuration(time.Millisecond, 3*time.Second))
	if drawBool(0.1) {
		return 0, io.ErrUnexpectedEOF
	}
	return r.Reader.Read(buffer)
}

func (s *simulation) deleteFile(path core.Path) error {
	request, target := s.drawWrite(history.Delete, path, core.Fingerprint{})
	return s.runWrite(request, func(ctx context.Context, n *node.Node, idempotency volume.Idempotency) error {
		deletion := volume.DeleteRequest{Path: path, Precondition: target.Precondition, Idempotency: idempotency}
		return n.Volume.Delete(ctx, deletion)
	})
}

// deleteFileOnce makes one attempt through the instance.
func (i *instance) deleteFileOnce(path core.Path) {
	finish := i.recorder.BeginOperation(history.Request{Kind: history.Delete, Path: string(path)})
	err := i.callNode(func(ctx context.Context, n *node.Node) error {
		return n.Volume.Delete(ctx, volume.DeleteRequest{Path: path})
	})
	i.logger.Info("delete", "at", i.name, "path", path, "error", err)
	finish(classifyError(err), history.Value{})
}

// copyFile records one write for each version of the source that the node tries to link.
func (s *simulation) copyFile(path core.Path) error {
	return choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		finish := func(history.Outcome, history.Value) {}
		_, err := n.Volume.Copy(ctx, choose(s.paths...), func(source core.File) (volume.Target, error) {
			finish(history.Refused, history.Value{})
			request, target := s.drawWrite(history.Put, path, source.Fingerprint)
			finish = s.recorder.BeginOperation(request)
			return target, nil
		})
		if errors.Is(err, core.ErrCorrupt) {
			s.reportLoss("a copy found its source lost: %v", err)
		}
		if errors.Is(err, core.ErrNotFound) {
			finish(history.Refused, history.Value{}) // The source is absent.
		} else {
			finish(classifyError(err), history.Value{})
		}
		return err
	})
}

// linkFile saves by hash the content that another node has just found at some path.
func (s *simulation) linkFile(path core.Path) error {
	var source core.File
	err := choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) (err error) {
		source, err = n.Volume.Stat(ctx, choose(s.paths...))
		return err
	})
	if err != nil {
		return err
	}
	request, target := s.drawWrite(history.Put, path, source.Fingerprint)
	return s.runWrite(request, func(ctx context.Context, n *node.Node, idempotency volume.Idempotency) error {
		link := volume.LinkRequest{Target: target, Fingerprint: source.Fingerprint, Size: source.Size}
		link.Idempotency, link.Claimant = idempotency, choose("", string(path))
		_, err := n.Volume.Link(ctx, link)
		if errors.Is(err, core.ErrContentMissing) && !errors.Is(err, volume.ErrUnconfirmed) {
			s.startCheck(func(ctx context.Context, n *node.Node) error {
				if isStillLinked(ctx, n, source) {
					s.reportLoss("a link missed stored content: path %s: %v", source.Path, err)
				}
				return nil
			})
		}
		return err
	})
}

type readFunction func(context.Context, *node.Node) (core.File, error)

// runRead returns nil if the read has found the file or its absence.
func (s *simulation) runRead(path core.Path, read readFunction) error {
	return s.runReadOn(choose(s.instances...), path, read)
}

func (s *simulation) runReadOn(coordinator *instance, path core.Path, read readFunction) error {
	finish := s.recorder.BeginOperation(history.Request{Kind: history.Get, Path: string(path)})
	var file core.File
	err := coordinator.sendRequest(func(ctx context.Context, n *node.Node) (err error) {
		file, err = read(ctx, n)
		return err
	})
	s.logger.Info("read", "at", coordinator.name, "path", path, "value", toValue(file), "error", err)
	if finish(classifyError(err), toValue(file)); errors.Is(err, core.ErrNotFound) {
		return nil
	}
	return err
}

func (s *simulation) getFile(path core.Path) error {
	return s.runRead(path, func(ctx context.Context, n *node.Node) (core.File, error) {
		return s.downloadFile(ctx, n, path)
	})
}

// downloadFile reads from a random offset, and checks the bytes.
func (s *simulation) downloadFile(ctx context.Context, n *node.Node, path core.Path) (core.File, error) {
	var offset int64
	file, reader, err := n.Volume.Get(ctx, path, func(file core.File) (volume.Range, error) {
		offset = choose(0, rand.Int64N(file.Size+1))
		return volume.Range{Offset: offset, Length: file.Size - offset}, nil
	})
	if errors.Is(err, core.ErrCorrupt) {
		s.reportLoss("a read found a file lost: %v", err)
	}
	if err != nil {
		return file, err
	}
	defer reader.Close()
	data, err := io.ReadAll(reader)
	content, isKnown := s.allContents[file.Fingerprint]
	isTruncated := err == nil && int(offset)+len(data) != len(content)
	if !isKnown || isTruncated || !bytes.HasPrefix(content[offset:], data) {
		s.reportViolation("a read returned wrong bytes: path %s, offset %d", path, offset)
	}
	return file, err
}

// listFile reads the state of path from a listing of all paths.
func (s *simulation) listFile(path core.Path) error {
	return s.runRead(path, func(ctx context.Context, n *node.Node) (core.File, error) {
		listing, err := n.Volume.List(ctx, core.ListRequest{})
		if err != nil {
			return core.File{}, err
		}
		index := slices.IndexFunc(listing.Files, func(file core.File) bool { return file.Path == path })
		if index >= 0 {
			return listing.Files[index], nil
		}
		return core.File{}, core.ErrNotFound
	})
}
