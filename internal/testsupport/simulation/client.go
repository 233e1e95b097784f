package simulation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
)

// tagKey is the metadata key of history.Value.Tag.
const tagKey = "tag"

func (s *simulation) runClient(ctx context.Context) {
	for core.Sleep(ctx, choose(0, rand.N(4*s.thinkTime))) {
		if drawBool(s.batchRate) {
			s.runBatch()
			continue
		}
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

func (s *simulation) putFile(path core.Path) error {
	w := s.newPut(path)
	content, fingerprint := w.content, core.Fingerprint(sha256.Sum256(w.content))
	return s.runWrite(w, func(ctx context.Context, n *node.Node) error {
		size := choose(int64(len(content)), core.UnknownSize)
		put := volume.PutRequest{Target: w.target, Body: bytes.NewReader(content), Size: size}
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
	w := s.newDelete(path)
	return s.runWrite(w, func(ctx context.Context, n *node.Node) error {
		return n.Volume.Delete(ctx, w.toDeleteRequest())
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

func (s *simulation) copyFile(path core.Path) error {
	return choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		request, finish := s.beginCopy(path)
		_, err := n.Volume.Copy(ctx, request.Source, request.ChooseTarget)
		finish(err)
		return err
	})
}

// beginCopy records one write for each version of the source that the node tries to link.
func (s *simulation) beginCopy(path core.Path) (_ volume.CopyRequest, finishCopy func(error)) {
	finish := func(history.Outcome, history.Value) {}
	chooseTarget := func(source core.File) (volume.Target, error) {
		finish(history.Refused, history.Value{})
		request, target := s.drawWrite(history.Put, path, source.Fingerprint)
		finish = s.recorder.BeginOperation(request)
		return target, nil
	}
	return volume.CopyRequest{Source: choose(s.paths...), ChooseTarget: chooseTarget}, func(err error) {
		if errors.Is(err, core.ErrCorrupt) {
			s.reportLoss("a copy found its source lost: %v", err)
		}
		if errors.Is(err, core.ErrNotFound) {
			finish(history.Refused, history.Value{}) // The source is absent.
		} else {
			finish(classifyError(err), history.Value{})
		}
	}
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
	return s.linkContent(path, source)
}

func (s *simulation) linkContent(path core.Path, source core.File) error {
	w := s.newWrite(history.Put, path, source.Fingerprint)
	return s.runWrite(w, func(ctx context.Context, n *node.Node) error {
		link := volume.LinkRequest{Target: w.target, Fingerprint: source.Fingerprint, Size: source.Size}
		link.Claimant = choose("", string(path))
		_, err := n.Volume.Link(ctx, link)
		s.checkMiss(source, err)
		return err
	})
}

// checkMiss requires that a link has not missed the content of source while that stayed linked.
func (s *simulation) checkMiss(source core.File, linkErr error) {
	if !errors.Is(linkErr, core.ErrContentMissing) || errors.Is(linkErr, volume.ErrUnconfirmed) {
		return
	}
	s.startCheck(func(ctx context.Context, n *node.Node) error {
		if isStillLinked(ctx, n, source) {
			s.reportLoss("a link missed stored content: path %s: %v", source.Path, linkErr)
		}
		return nil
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
	s.checkBytes(file, offset, data, err)
	return file, err
}

// checkBytes requires that data is the rest of file from offset, or a part of that if the read has failed.
func (s *simulation) checkBytes(file core.File, offset int64, data []byte, readErr error) {
	content, isKnown := s.allContents[file.Fingerprint]
	isTruncated := readErr == nil && int(offset)+len(data) != len(content)
	if !isKnown || isTruncated || !bytes.HasPrefix(content[offset:], data) {
		s.reportViolation("a read returned wrong bytes: path %s, offset %d", file.Path, offset)
	}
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
