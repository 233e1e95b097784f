package volume

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
)

// The trials of journal/multipart-cost.md. They bound no memory, and need all requests of an upload on one node.

// HasTrial reports whether DEDUPVOL_TRIAL names trial: "etag", "memory" or "ahead".
func HasTrial(trial string) bool { return strings.Contains(os.Getenv("DEDUPVOL_TRIAL"), trial) }

// keptParts maps fingerprints to *keptPart, and assemblies the directories of parts to *assembly.
var keptParts, assemblies sync.Map

// keptPart is a copy of a part's bytes in the memory of the node that received it.
type keptPart struct {
	chunks []*buffer.Buffer
	offset int
}

func (p *keptPart) Write(data []byte) (int, error) {
	const chunkSize = 1 << 20
	for remaining := data; len(remaining) > 0; {
		if len(p.chunks) == 0 || len(p.chunks[len(p.chunks)-1].Data) == chunkSize {
			p.chunks = append(p.chunks, buffer.New(chunkSize))
			p.chunks[len(p.chunks)-1].Data = p.chunks[len(p.chunks)-1].Data[:0]
		}
		last := p.chunks[len(p.chunks)-1]
		count := min(len(remaining), chunkSize-len(last.Data))
		last.Data, remaining = append(last.Data, remaining[:count]...), remaining[count:]
	}
	return len(data), nil
}

func (p *keptPart) Read(destination []byte) (int, error) {
	if len(p.chunks) == 0 {
		return 0, io.EOF
	}
	count := copy(destination, p.chunks[0].Data[p.offset:])
	if p.offset += count; p.offset == len(p.chunks[0].Data) {
		p.chunks[0].Release()
		p.chunks, p.offset = p.chunks[1:], 0
	}
	return count, nil
}

func (*keptPart) Close() error { return nil }

// startTrials precedes the save of a part, and finish follows its success.
func (v *Volume) startTrials(request *PutRequest) (finish func(part core.File)) {
	kept := &keptPart{}
	if HasTrial("memory") {
		request.Body = io.TeeReader(request.Body, kept)
	}
	return func(part core.File) {
		if len(kept.chunks) > 0 {
			keptParts.Store(part.Fingerprint, kept)
		}
		if HasTrial("ahead") {
			found, exists := assemblies.LoadOrStore(path.Dir(string(part.Path)), newAssembly())
			number, _ := strconv.Atoi(path.Base(string(part.Path)))
			if found.(*assembly).getSlot(number) <- &part; !exists {
				go v.runAssembly(found.(*assembly))
			}
		}
	}
}

// assembly stages the whole of an upload while its parts arrive.
type assembly struct {
	// slots maps part numbers to channels. A nil part ends the body.
	slots    sync.Map
	consumed []core.File
	ended    chan struct{}
	staged   *upload.Upload
	hasher   *MD5Hasher
	err      error
}

func newAssembly() *assembly { return &assembly{ended: make(chan struct{})} }

func (a *assembly) getSlot(number int) chan *core.File {
	slot, _ := a.slots.LoadOrStore(number, make(chan *core.File, 1))
	return slot.(chan *core.File)
}

func (v *Volume) runAssembly(a *assembly) {
	defer close(a.ended)
	ctx := context.Background()
	opened := make(chan io.ReadCloser)
	go func() {
		defer close(opened)
		for part := <-a.getSlot(1); part != nil; part = <-a.getSlot(len(a.consumed) + 1) {
			body, err := v.openPart(ctx, *part, false)
			if err != nil {
				return
			}
			a.consumed = append(a.consumed, *part)
			opened <- body
		}
	}()
	a.hasher = NewMD5Hasher(ctx)
	body := upload.Body{Reader: &chainedReader{opened: opened}, Size: core.UnknownSize, IsNew: true}
	if !HasTrial("etag") {
		body.Tee = a.hasher
	}
	a.staged, a.err = v.config.Content.StageBody(ctx, body)
}

type chainedReader struct {
	opened  chan io.ReadCloser
	current io.ReadCloser
}

func (r *chainedReader) Read(destination []byte) (count int, err error) {
	if r.current == nil {
		if r.current = <-r.opened; r.current == nil {
			return 0, io.EOF
		}
	}
	if count, err = r.current.Read(destination); err == io.EOF {
		err, r.current = r.current.Close(), nil
	}
	return count, err
}

// saveAssembly returns false unless an assembly has staged exactly parts.
func (v *Volume) saveAssembly(ctx context.Context, target Target, parts []core.File) (_ SaveResult, isSaved bool) {
	found, exists := assemblies.LoadAndDelete(path.Dir(string(parts[0].Path)))
	if !exists {
		return SaveResult{}, false
	}
	a := found.(*assembly)
	a.getSlot(len(parts) + 1) <- nil
	if <-a.ended; a.err != nil {
		return SaveResult{}, false
	}
	defer a.staged.Close()
	for index, part := range parts {
		if index >= len(a.consumed) || a.consumed[index].Fingerprint != part.Fingerprint {
			return SaveResult{}, false
		}
	}
	request := PutRequest{Target: target}
	if !HasTrial("etag") {
		request.GetMD5 = a.hasher.GetMD5
	}
	result, err := v.saveUpload(ctx, &request, a.staged, true)
	return result, err == nil
}

// ApplyETagTrial gives target the ETag that Amazon S3 would, which needs no MD5 of the whole.
func ApplyETagTrial(target *Target, parts []core.File) {
	combined := md5.New()
	for _, part := range parts {
		combined.Write(part.MD5[:])
	}
	target.SkipsMD5 = true
	target.Attributes.Metadata[core.ETagKey] = fmt.Sprintf("%x-%d", combined.Sum(nil), len(parts))
}
