package upload

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// sessionQueueLength is the number of blocks by which a host may lag behind the hash.
const sessionQueueLength = 6

var (
	errSessionClosed  = fmt.Errorf("%w: upload session was closed", core.ErrUnavailable)
	errSessionStalled = fmt.Errorf("%w: upload session made no progress", core.ErrUnavailable)
)

// session holds one unsealed large blob on a node, and executes commands on it in order. The first
// error ends the session, which removes the unsealed bytes.
type session struct {
	node     core.NodeID
	hostName string // confirmed by node
	ctx      context.Context
	cancel   context.CancelCauseFunc
	queue    chan operation
	// lastAppend is the result of the last block queued, or nil. Only the Upload uses it.
	lastAppend chan core.Epoch
}

type operation struct {
	command uploadCommand
	block   *buffer.Buffer  // for commandAppend
	result  chan core.Epoch // nil, or has a capacity of one
	// compressed, if set, is closed once block may be read.
	compressed <-chan struct{}
	// releaseMemory, if set, ends the reservation of a block from a peer.
	releaseMemory func()
}

// executor runs an operation on a local or remote blob.Writer.
type executor func(op *operation, reportProgress func() error) (core.Epoch, error)

// openSessions returns sessions on at least requiredCount nodes, and if possible on desiredCount.
func (u *Uploader) openSessions(
	ctx context.Context, requiredCount, desiredCount int, expectedSize int64, selectNode hedge.Selector,
) ([]*session, error) {
	ctx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	sessions, err := hedge.Operation[*session]{
		RequiredCount: requiredCount,
		DesiredCount:  desiredCount,
		HedgesExtra:   true,
		Delay:         hedge.MaxDelay,
		SelectNode:    selectNode,
		Attempt: func(ctx context.Context, node core.NodeID) (*session, error) {
			return u.openSession(ctx, node, expectedSize)
		},
		Discard: (*session).close,
	}.RunAttempts(ctx, u.Peers)
	if err != nil {
		closeSessions(sessions)
		return nil, err
	}
	return sessions, nil
}

// openSession returns once node has accepted the upload. The session outlives ctx.
func (u *Uploader) openSession(ctx context.Context, node core.NodeID, expectedSize int64) (*session, error) {
	return u.startSession(ctx, node, uploadRequest{ExpectedSize: expectedSize})
}

// startSession is openSession for a request that describes the blob.
func (u *Uploader) startSession(ctx context.Context, node core.NodeID, request uploadRequest) (*session, error) {
	if !u.Group.Enter() {
		return nil, core.ErrStopped
	}
	hostName := u.Placer.GetRegisteredHost(node)
	opened := &session{node: node, hostName: hostName, queue: make(chan operation, sessionQueueLength)}
	opened.ctx, opened.cancel = context.WithCancelCause(u.Group.Context())
	run := u.runRemoteSession
	if node == u.Self {
		run = u.receiver.runLocalSession
	}
	request.ExpectedHost = hostName
	request.BlockSize = u.Store.BlockSize()
	request.Account = u.Self.String() + "/" + admission.GetAccountName(ctx)
	u.Peers.AddLoad(node, 1)
	go func() {
		defer u.Group.Leave()
		defer u.Peers.AddLoad(node, -1)
		opened.cancel(run(opened, &request))
	}()
	_, err := opened.callCommand(ctx, uploadCommand{Kind: commandPing})
	return opened, err
}

// hasAppended reports whether the last block that was queued has been sent or written.
func (s *session) hasAppended() bool { return s.lastAppend == nil || len(s.lastAppend) > 0 }

func (s *session) close() { s.cancel(errSessionClosed) }

func closeSessions(sessions []*session) {
	for _, session := range sessions {
		session.close()
	}
}

// getError returns the classified reason for which the session has ended.
func (s *session) getError() error { return blobrpc.ClassifyWriteError(context.Cause(s.ctx)) }

// callCommand waits for the result of command. If ctx ends first, it closes the session.
func (s *session) callCommand(ctx context.Context, command uploadCommand) (core.Epoch, error) {
	return s.callOperation(ctx, operation{command: command})
}

func (s *session) callOperation(ctx context.Context, op operation) (core.Epoch, error) {
	defer context.AfterFunc(ctx, s.close)()
	op.result = make(chan core.Epoch, 1)
	for queue := s.queue; ; queue = nil {
		select {
		case queue <- op:
		case epoch := <-op.result:
			return epoch, nil
		case <-s.ctx.Done():
			return 0, s.getError()
		}
	}
}

// sealBlob seals the session's bytes under a new blob ID.
func (s *session) sealBlob(ctx context.Context, fingerprint core.Fingerprint, size int64) (sealedBlob, error) {
	key := blob.Key{Fingerprint: fingerprint, ID: core.NewID[core.BlobID]()}
	epoch, err := s.callCommand(ctx, uploadCommand{Kind: commandSeal, Key: key, Size: size})
	location := core.Location{Node: s.node, Blob: key.ID}
	return sealedBlob{location: location, hostName: s.hostName, epoch: epoch, session: s}, err
}

// runOperations executes the queue, and pings the host so that it keeps a slow upload. It ends the
// session when an operation makes no progress for blobrpc.ProgressTimeout.
func (s *session) runOperations(execute executor) error {
	keepalive := time.NewTicker(blobrpc.KeepaliveInterval)
	defer keepalive.Stop()
	watchdog := time.AfterFunc(blobrpc.ProgressTimeout, func() { s.cancel(errSessionStalled) })
	defer watchdog.Stop()
	reportProgress := func() error {
		watchdog.Reset(blobrpc.ProgressTimeout)
		return nil
	}
	for {
		var op operation
		select {
		case <-s.ctx.Done():
			return nil
		case <-keepalive.C:
			op.command.Kind = commandPing
		case op = <-s.queue:
		}
		if op.compressed != nil {
			<-op.compressed
		}
		watchdog.Reset(blobrpc.ProgressTimeout)
		epoch, err := execute(&op, reportProgress)
		op.block.Release()
		if err != nil {
			return err
		}
		watchdog.Stop()
		if op.result != nil {
			op.result <- epoch
		}
	}
}

func (u *Uploader) runRemoteSession(remote *session, request *uploadRequest) error {
	stream, err := blobrpc.OpenStream(remote.ctx, u.Host, uploadMethod, remote.node, request)
	if err != nil {
		return err
	}
	return remote.runOperations(func(op *operation, reportProgress func() error) (core.Epoch, error) {
		response, err := forwardOperation(stream, op, reportProgress)
		return response.Epoch, cmp.Or(err, u.Placer.CheckBootID(remote.node, response.BootID))
	})
}

func forwardOperation(stream *rpc.Stream, op *operation, reportProgress func() error) (uploadResponse, error) {
	var response uploadResponse
	err := stream.SendMessage(&op.command)
	if err == nil && op.command.Kind == commandAppend {
		if err = stream.SendData(op.block.Data); err == nil {
			return response, nil
		}
	}
	if err != nil {
		// A host that refuses an upload sends its reason before it closes the stream.
		return uploadResponse{}, cmp.Or(stream.ReceiveMessage(&response), err)
	}
	for err == nil {
		if err = stream.ReceiveMessage(&response); err != nil || !response.IsPartial {
			break
		}
		err = reportProgress()
	}
	return response, err
}
