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
}

type nativeStore struct {
	client *client.Client
	prefix string
}

// NewNativeStore uses the public client, so its hashing, hedging and failover are measured too.
func NewNativeStore(remote *client.Client, bucket string) Store {
	return nativeStore{client: remote, prefix: bucket + "/"}
}

func (s nativeStore) putFile(ctx context.Context, path string, body *io.SectionReader) error {
	return s.putWithOptions(ctx, path, body, nil)
}

func (s nativeStore) putWithOptions(ctx context.Context, path string, body *io.SectionReader, options *client.WriteOptions) error {
	path = s.prefix + path
	result, err := s.client.Put(ctx, path, body, options)
	if err == nil && (result.Path != path || result.Size != body.Size()) {
		return fmt.Errorf("%w: acknowledged %d bytes at %q, expected %d", ErrWrongAnswer, result.Size, result.Path, body.Size())
	}
	return err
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
