// Package reapitest is a client of the Remote Execution API without TLS and without retries, for tests and benchmarks.
package reapitest

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

const (
	chunkSize           = 64 << 10
	maxPreallocatedSize = 64 << 20
)

// Client has one connection, which its caller must close.
type Client struct {
	*grpc.ClientConn
	remote.CapabilitiesClient
	remote.ActionCacheClient
	remote.ContentAddressableStorageClient
	bytestream.ByteStreamClient
	Instance string
}

type bearerToken string

func (bearerToken) RequireTransportSecurity() bool { return false }

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if t == "" {
		return nil, nil
	}
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

// NewClient returns a client of the node at url. token may be empty.
func NewClient(url, token, instance string, options ...grpc.DialOption) (*Client, error) {
	connection, err := grpc.NewClient("passthrough:"+strings.TrimPrefix(url, "http://"), append(options, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(bearerToken(token)))...)
	return &Client{
		ClientConn: connection, Instance: instance,
		CapabilitiesClient: remote.NewCapabilitiesClient(connection), ActionCacheClient: remote.NewActionCacheClient(connection),
		ContentAddressableStorageClient: remote.NewContentAddressableStorageClient(connection),
		ByteStreamClient:                bytestream.NewByteStreamClient(connection),
	}, err
}

// ComputeDigest returns the SHA-256 and the size of data.
func ComputeDigest(data []byte) *remote.Digest {
	hash := sha256.Sum256(data)
	return &remote.Digest{Hash: hex.EncodeToString(hash[:]), SizeBytes: int64(len(data))}
}

// FormatBlob returns the end of a resource name.
func FormatBlob(blob *remote.Digest, isCompressed bool) string {
	if isCompressed {
		return fmt.Sprintf("compressed-blobs/zstd/%s/%d", blob.GetHash(), blob.GetSizeBytes())
	}
	return fmt.Sprintf("blobs/%s/%d", blob.GetHash(), blob.GetSizeBytes())
}

// FormatUpload returns the resource name of an upload.
func (c *Client) FormatUpload(blob *remote.Digest, isCompressed bool) string {
	return c.Instance + "/uploads/0b9d5a42-6f0e-4c39-9d6a-3c1c1f0e7a11/" + FormatBlob(blob, isCompressed)
}

// SplitUpload returns the messages of a complete upload.
func SplitUpload(name string, data []byte) (messages []*bytestream.WriteRequest) {
	for offset := 0; offset == 0 || offset < len(data); offset += chunkSize {
		end := min(len(data), offset+chunkSize)
		messages = append(messages, &bytestream.WriteRequest{WriteOffset: int64(offset), Data: data[offset:end], FinishWrite: end == len(data)})
	}
	messages[0].ResourceName = name
	return messages
}

// SendMessages stops when the server has answered.
func SendMessages(stream bytestream.ByteStream_WriteClient, messages []*bytestream.WriteRequest) {
	for _, message := range messages {
		if stream.Send(message) != nil {
			return
		}
	}
}

// Upload sends data under the resource name, and returns the committed size.
func (c *Client) Upload(ctx context.Context, name string, data []byte) (int64, error) {
	stream, err := c.Write(ctx)
	if err != nil {
		return 0, err
	}
	SendMessages(stream, SplitUpload(name, data))
	response, err := stream.CloseAndRecv()
	return response.GetCommittedSize(), err
}

// Download returns the bytes that the server sends, without decompressing them.
func (c *Client) Download(ctx context.Context, blob *remote.Digest, isCompressed bool, offset, limit int64) ([]byte, error) {
	data := make([]byte, 0, min(max(blob.GetSizeBytes(), 0), maxPreallocatedSize))
	stream, err := c.Read(ctx, &bytestream.ReadRequest{
		ResourceName: c.Instance + "/" + FormatBlob(blob, isCompressed), ReadOffset: offset, ReadLimit: limit,
	})
	for err == nil {
		var response *bytestream.ReadResponse
		response, err = stream.Recv()
		data = append(data, response.GetData()...)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data, err
}

// UpdateResult stores result under the digest of action.
func (c *Client) UpdateResult(ctx context.Context, action string, result *remote.ActionResult) error {
	_, err := c.UpdateActionResult(ctx, &remote.UpdateActionResultRequest{
		InstanceName: c.Instance, ActionDigest: ComputeDigest([]byte(action)), ActionResult: result,
	})
	return err
}

// GetResult returns the result under the digest of action.
func (c *Client) GetResult(ctx context.Context, action string) (*remote.ActionResult, error) {
	return c.GetActionResult(ctx, &remote.GetActionResultRequest{InstanceName: c.Instance, ActionDigest: ComputeDigest([]byte(action))})
}
