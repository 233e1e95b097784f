package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

var errSenderSuperseded = fmt.Errorf("%w: a later process of this node has started", ErrNotSent)

// Endpoint is one node's attachment to its peers. It implements Handler.
type Endpoint struct {
	self         core.NodeID
	cluster      atomic.Uint64
	transport    Transport
	members      core.Membership
	epochs       *core.EpochClock
	versions     *core.VersionGate
	incarnations *Incarnations
	losses       *Losses
	silence      *SilenceDetector
	// outdatedPeers maps a core.NodeID to the time.Time of its last frame that lacked the active version.
	outdatedPeers sync.Map
	// returnPaths maps a core.NodeID to the ReturnPath of its last message.
	returnPaths sync.Map
	// handlers maps a method name to its callHandler, messageHandler or streamHandler, and a
	// Method to its typed handler, for local calls.
	handlers sync.Map
}

type (
	callHandler    func(ctx context.Context, body []byte) (codec.Message, error)
	messageHandler func(from Process, body []byte)
	streamHandler  func(ctx context.Context, body []byte, stream *Stream) error
)

// NewEndpoint returns the endpoint of node self. It resolves node IDs to addresses in members.
func NewEndpoint(self core.NodeID, transport Transport, members core.Membership, epochs *core.EpochClock) *Endpoint {
	e := &Endpoint{
		self: self, transport: transport, members: members, epochs: epochs, incarnations: newIncarnations(self),
		losses: newLosses(), versions: core.NewVersionGate(core.MaxVersion, nil),
	}
	e.silence = newSilenceDetector(e)
	successorMessage.Handle(e, func(_ Process, successor *Process) { e.incarnations.Observe(*successor) })
	return e
}

// Self returns the ID of the local node.
func (e *Endpoint) Self() core.NodeID { return e.self }

// CountMembers returns the number of nodes that the local node knows of.
func (e *Endpoint) CountMembers() int {
	members, _ := e.members.ListMembers()
	return len(members)
}

// Epochs returns the local node's epoch clock.
func (e *Endpoint) Epochs() *core.EpochClock { return e.epochs }

// Incarnations returns the incarnations that the local process knows.
func (e *Endpoint) Incarnations() *Incarnations { return e.incarnations }

// Losses returns the nodes that the local process knows to be declared lost.
func (e *Endpoint) Losses() *Losses { return e.losses }

// Silence returns the detector of silent peers that all callers on the local node share.
func (e *Endpoint) Silence() *SilenceDetector { return e.silence }

// IsImpaired reports whether node is known to be slow or silent, so that a caller with a choice should avoid it.
func (e *Endpoint) IsImpaired(node core.NodeID) bool {
	member, _ := e.members.GetMember(node)
	return member.IsSlow || member.Liveness != core.Alive || e.silence.IsSilent(node)
}

// SetCluster records the cluster that the node belongs to. Until then the endpoint serves only
// calls by address.
func (e *Endpoint) SetCluster(id core.ClusterID) { e.cluster.Store(uint64(id)) }

// Cluster returns the value given to SetCluster, or zero.
func (e *Endpoint) Cluster() core.ClusterID { return core.ClusterID(e.cluster.Load()) }

// ServeCall implements Handler.
func (e *Endpoint) ServeCall(ctx context.Context, request []byte) []byte {
	var header requestHeader
	handler, body, err := acceptRequest[callHandler](e, request, &header)
	var response codec.Message
	if err == nil {
		response, err = handler(ctx, body)
		if pooled, isPooled := response.(PooledResponse); isPooled && err == nil {
			defer pooled.ReleaseBuffers()
		}
		// The version may have risen meanwhile. The request has taken effect, so this error has no class.
		if refusal := e.checkSupport(header.From, header.MaxVersion); refusal != nil {
			err = refusal
		}
	}
	return e.encodeResponse(response, err, header.LossDigest)
}

// ServeMessage implements Handler.
func (e *Endpoint) ServeMessage(message []byte) { e.ServeMessageWithPath(message, nil) }

// ServeStream implements Handler.
func (e *Endpoint) ServeStream(ctx context.Context, frames FrameStream) {
	_, request, err := frames.ReceiveFrame(nil)
	if err != nil {
		return
	}
	var header requestHeader
	handler, body, err := acceptRequest[streamHandler](e, request, &header)
	if err == nil {
		err = handler(ctx, body, &Stream{endpoint: e, frames: frames, request: &header})
	}
	// If this frame is lost, the peer sees a broken stream, which is also an error.
	_ = frames.SendFrame(frameEnd, e.encodeResponse(&codec.Empty{}, err, header.LossDigest))
}

func (e *Endpoint) registerHandler(method string, handler any) {
	if _, exists := e.handlers.LoadOrStore(method, handler); exists {
		panic(fmt.Sprintf("rpc: method %q is registered twice", method))
	}
}

func (e *Endpoint) resolveAddress(node core.NodeID) (string, error) {
	if e.incarnations.IsSuperseded() {
		return "", errSenderSuperseded
	}
	if err := e.checkLosses(node); err != nil {
		return "", fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	member, ok := e.members.GetMember(node)
	if !ok || member.Address == "" {
		return "", fmt.Errorf("%w: node %s has no known address", ErrNotSent, node)
	}
	return member.Address, nil
}

func (h *requestHeader) getSender() Process { return Process{Node: h.From, Incarnation: h.Incarnation} }

// acceptRequest decodes the header of request into header, checks it, and returns the handler and the body.
func acceptRequest[H any](e *Endpoint, request []byte, header *requestHeader) (handler H, body []byte, err error) {
	if body, err = header.UnmarshalMsg(request); err != nil {
		return handler, nil, fmt.Errorf("%w: request header: %w", core.ErrInvalid, err)
	}
	if err := e.checkHeader(header); err != nil {
		return handler, nil, err
	}
	if err := e.checkPeer(header.From); err != nil {
		return handler, nil, fmt.Errorf("%w: %w", core.ErrUnavailable, err)
	}
	if !e.incarnations.Observe(header.getSender()) {
		return handler, nil, e.incarnations.newSupersededError(header.From)
	}
	if e.incarnations.IsSuperseded() {
		return handler, nil, e.incarnations.newSupersededError(e.self)
	}
	e.epochs.Observe(header.Epoch)
	e.silence.recordFrame(header.From)
	registered, _ := e.handlers.Load(header.Method)
	handler, ok := registered.(H)
	if !ok {
		return handler, nil, fmt.Errorf("%w: node %s does not serve method %q",
			core.ErrUnavailable, e.self, header.Method)
	}
	return handler, body, nil
}

func (e *Endpoint) checkHeader(header *requestHeader) error {
	cluster := e.Cluster()
	isJoining := header.To == 0 && (header.Cluster == 0 || cluster == 0)
	switch {
	case header.Cluster != cluster && !isJoining:
		return fmt.Errorf("%w: request is for cluster %s, but node %s is in cluster %s",
			core.ErrUnavailable, header.Cluster, e.self, cluster)
	case header.To != 0 && header.To != e.self:
		return fmt.Errorf("%w: expected node %s, reached node %s", core.ErrWrongNode, header.To, e.self)
	}
	if err := e.checkVersions(header); err != nil {
		return err
	}
	return e.adoptVersion(header.Cluster, header.Version)
}

func (e *Endpoint) encodeRequest(to core.NodeID, method string, body codec.Message) []byte {
	header := requestHeader{
		Version: e.versions.GetActive(), MaxVersion: core.MaxVersion, Cluster: e.Cluster(), From: e.self, To: to,
		Epoch: e.epochs.Now(), Method: method, Incarnation: e.incarnations.GetOwn().Incarnation,
	}
	return encodeFrame(&header, body)
}

// encodeResponse includes the local losses unless their digest is peerLossDigest.
func (e *Endpoint) encodeResponse(body codec.Message, err error, peerLossDigest uint64) []byte {
	header := responseHeader{
		Epoch: e.epochs.Now(), Failure: core.NewFailure(err), From: e.incarnations.GetOwn(), MaxVersion: core.MaxVersion,
	}
	if active := e.versions.GetActive(); active > core.Version4 {
		header.Version, header.Cluster = active, e.Cluster()
	}
	if err != nil {
		body = &codec.Empty{}
	}
	if peerLossDigest != e.losses.getDigest() {
		header.LostNodes = e.losses.ListDeclarations()
	}
	if refusal, ok := errors.AsType[*supersededError](err); ok {
		header.Successor = &refusal.successor
	}
	return encodeFrame(&header, body)
}

func (e *Endpoint) decodeResponse(frame []byte, response codec.Message) error {
	var header responseHeader
	body, err := header.UnmarshalMsg(frame)
	if err != nil {
		return fmt.Errorf("decode response header: %w", err)
	}
	if err := e.adoptVersion(header.Cluster, header.Version); err != nil {
		return errors.New(err.Error()) // The request may have taken effect, so the error has no class.
	}
	if err := e.checkSupport(header.From.Node, header.MaxVersion); err != nil {
		return err
	}
	if len(header.LostNodes) > 0 {
		e.losses.mergeFrom(header.From.Node, header.LostNodes)
	}
	// The request may have taken effect, so this error has no class, like that of a lost response.
	if err := e.checkPeer(header.From.Node); err != nil {
		return err
	}
	if header.Successor != nil {
		e.incarnations.Observe(*header.Successor)
	}
	if !e.incarnations.Observe(header.From) {
		return &supersededResponseError{node: header.From.Node}
	}
	e.epochs.Observe(header.Epoch)
	e.silence.recordFrame(header.From.Node)
	if err := header.Failure.Err(); err != nil {
		return err
	}
	return codec.Decode(body, response)
}

func encodeFrame(header, body codec.Message) []byte {
	buffer := make([]byte, 0, header.Msgsize()+body.Msgsize())
	return codec.Append(codec.Append(buffer, header), body)
}
