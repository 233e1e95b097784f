package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// Store holds immutable objects under slash-separated names. An absent one is fs.ErrNotExist.
type Store interface {
	// writeObject stores size bytes of source. The object appears whole or not at all.
	writeObject(ctx context.Context, name string, source io.Reader, size int64) error
	// syncObjects makes all objects durable, those of earlier runs too.
	syncObjects() error
	getSize(ctx context.Context, name string) (int64, error)
	openObject(ctx context.Context, name string) (object, error)
	// listNames returns the base names of the objects in directory, sorted.
	listNames(ctx context.Context, directory string) ([]string, error)
	// identifyCluster returns the zero value unless a dedupvol cluster holds the objects.
	identifyCluster(ctx context.Context) (schema.ClusterIdentity, error)
}

type object interface {
	io.ReaderAt
	io.Closer
}

// OpenStore returns the store at target, a directory or "s3://BUCKET/PREFIX". It performs no I/O. An
// empty s3Endpoint selects Amazon S3.
func OpenStore(target, s3Endpoint string) (Store, error) {
	switch scheme, location, isURL := strings.Cut(target, "://"); {
	case target == "":
		return nil, errors.New("the target is empty")
	case !isURL:
		return directoryStore{root: target}, nil
	case scheme == "s3":
		return openS3Store(location, s3Endpoint, defaultS3Timeouts)
	}
	return nil, fmt.Errorf("target %q is neither a directory nor an s3:// URL", target)
}
