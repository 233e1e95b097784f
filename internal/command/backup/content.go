package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"strings"
)

const contentDirectory = "content"

var (
	errDamaged    = errors.New("the backup is damaged")
	sha256Pattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

func describeBytes(data []byte) content {
	sum := sha256.Sum256(data)
	return content{SHA256: hex.EncodeToString(sum[:]), Size: int64(len(data))}
}

// formatObjectName validates the hash, which comes from a cluster or a store.
func (c content) formatObjectName() (string, error) {
	if !sha256Pattern.MatchString(c.SHA256) {
		return "", fmt.Errorf("%.80q is not a SHA-256", c.SHA256)
	}
	return contentDirectory + "/" + c.SHA256[:2] + "/" + c.SHA256, nil
}

// findContent returns the name of item's object, or errDamaged if that is absent or has another size.
func findContent(ctx context.Context, store Store, item content) (name string, err error) {
	if name, err = item.formatObjectName(); err != nil || item.Size == 0 {
		return name, err
	}
	size, err := store.getSize(ctx, name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return name, fmt.Errorf("%w: %s is missing", errDamaged, name)
	case err == nil && size != item.Size:
		return name, fmt.Errorf("%w: %s has %d bytes, expected %d", errDamaged, name, size, item.Size)
	}
	return name, classifyStoreError(err)
}

// writeContent requires a source that fails unless its bytes are those of item. Empty content needs no object.
func writeContent(ctx context.Context, store Store, item content, source io.Reader) error {
	name, err := item.formatObjectName()
	if err != nil || item.Size == 0 {
		return err
	}
	return store.writeObject(ctx, name, source, item.Size)
}

// storeBytes writes data unless the store has it.
func storeBytes(ctx context.Context, store Store, data []byte) error {
	item := describeBytes(data)
	if _, err := findContent(ctx, store, item); !errors.Is(err, errDamaged) {
		return err
	}
	return writeContent(ctx, store, item, bytes.NewReader(data))
}

// useContent calls use with the stored bytes of item, which it does not verify.
func useContent(ctx context.Context, store Store, item content, use func(io.Reader) error) error {
	if item.Size == 0 {
		return use(strings.NewReader(""))
	}
	name, err := findContent(ctx, store, item)
	if err != nil {
		return err
	}
	return useObject(ctx, store, name, item.Size, use)
}

// copyVerified writes the bytes of item to destination, and then fails if they have another hash.
func copyVerified(ctx context.Context, store Store, item content, destination io.Writer) error {
	return useContent(ctx, store, item, func(source io.Reader) error {
		hash := sha256.New()
		if _, err := io.Copy(io.MultiWriter(hash, destination), source); err != nil {
			return err
		}
		if actual := hex.EncodeToString(hash.Sum(nil)); actual != item.SHA256 {
			return fmt.Errorf("%w: hash mismatch: content %s has the SHA-256 %s", errDamaged, item.SHA256, actual)
		}
		return nil
	})
}

func readVerified(ctx context.Context, store Store, item content) ([]byte, error) {
	var buffer bytes.Buffer
	err := copyVerified(ctx, store, item, &buffer)
	return buffer.Bytes(), err
}
