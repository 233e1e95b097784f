package bench

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/wutong-build/dedupvol/client"
)

const pageSize = 1000

// Store is the system under test. An absent path is client.ErrNotFound.
type Store interface {
	putFile(ctx context.Context, path string, body *io.SectionReader) error
	getFile(ctx context.Context, path string) (io.ReadCloser, error)
	deleteFile(ctx context.Context, path string) error
	// listPage returns up to pageSize paths.
	listPage(ctx context.Context, prefix, after string) ([]string, error)
	// cloneForEndpoint returns a store with connections of its own, to the endpoint at index modulo their count.
	cloneForEndpoint(index int) (Store, error)
	closeConnections()
}

type nativeStore struct {
	client *client.Client
	config client.Config
	prefix string
}

// NewNativeStore uses the public client, so its hashing, hedging and failover are measured too.
// config is the configuration of remote.
func NewNativeStore(remote *client.Client, config client.Config, bucket string) Store {
	return nativeStore{client: remote, config: config, prefix: bucket + "/"}
}

func (s nativeStore) cloneForEndpoint(index int) (_ Store, err error) {
	s.config.Endpoints = []string{s.config.Endpoints[index%len(s.config.Endpoints)]}
	s.client, err = client.New(s.config)
	return s, err
}

func (s nativeStore) closeConnections() { s.client.Close() }

func (s nativeStore) putFile(ctx context.Context, path string, body *io.SectionReader) error {
	_, err := s.putWithOptions(ctx, path, body, nil)
	return err
}

func (s nativeStore) putWithOptions(
	ctx context.Context, path string, body *io.SectionReader, options *client.WriteOptions,
) (client.SaveResult, error) {
	path = s.prefix + path
	result, err := s.client.Put(ctx, path, body, options)
	if err == nil && (result.Path != path || result.Size != body.Size()) {
		err = fmt.Errorf("%w: acknowledged %d bytes at %q, expected %d",
			ErrWrongAnswer, result.Size, result.Path, body.Size())
	}
	return result, err
}

func (s nativeStore) getFile(ctx context.Context, path string) (io.ReadCloser, error) {
	return s.client.Get(ctx, s.prefix+path, nil)
}

func (s nativeStore) deleteFile(ctx context.Context, path string) error {
	return s.client.Delete(ctx, s.prefix+path, nil)
}

func (s nativeStore) listPage(ctx context.Context, prefix, after string) (paths []string, _ error) {
	for entry, err := range s.client.List(ctx, client.ListOptions{Prefix: s.prefix + prefix, After: s.prefix + after}) {
		if err != nil {
			return nil, err
		}
		if paths = append(paths, strings.TrimPrefix(entry.Path, s.prefix)); len(paths) == pageSize {
			break
		}
	}
	return paths, nil
}
