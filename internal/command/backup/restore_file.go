package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/textproto"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/text/encoding/charmap"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/command/compare"
	"github.com/wutong-build/dedupvol/internal/core"
)

func (r *restorer) restoreFile(ctx context.Context, file *client.File) error {
	return r.resolvePrecondition(ctx, file, r.saveFile(ctx, file, r.buildOptions(file)))
}

// buildOptions returns the options that create file if its path is absent.
func (r *restorer) buildOptions(file *client.File) *client.WriteOptions {
	options := &client.WriteOptions{
		SHA256: file.SHA256, Modified: file.Modified, Created: file.Created, TrustsSHA256: true, IfNoneMatch: "*",
		Metadata: map[string]string{}, Headers: map[string]string{},
	}
	// An old backup has no Latin1Headers, but only a conversion can have made its attributes exceed the limit.
	isConverted := len(file.Latin1Headers) == 0 && measureAttributes(file) > core.MaxAttributesSize
	encodeValue := func(name, value string) string {
		if isConverted || slices.Contains(file.Latin1Headers, name) {
			if encoded, err := charmap.ISO8859_1.NewEncoder().String(value); err == nil {
				return encoded
			}
		}
		return value
	}
	// Only Headers can carry what S3 accepts and the native API does not, or what HTTP would trim.
	moveToHeaders := func(name, value string, hasValidName bool) bool {
		encoded := encodeValue(name, value)
		isMoved := encoded != value || !hasValidName || !httpguts.ValidHeaderFieldValue(value) ||
			textproto.TrimString(value) != value
		if isMoved {
			options.Headers[name] = encoded
		}
		return isMoved
	}
	if !moveToHeaders("content-type", file.ContentType, true) {
		options.ContentType = file.ContentType
	}
	for name, value := range file.Metadata {
		if !moveToHeaders(strings.ToLower(wire.MetadataPrefix)+name, value, httpguts.ValidHeaderFieldName(name)) {
			options.Metadata[name] = value
		}
	}
	if r.isAdmin {
		for name, value := range file.Headers {
			options.Headers[name] = encodeValue(name, value)
		}
	}
	return options
}

// measureAttributes returns the size that core.MaxAttributesSize limits.
func measureAttributes(file *client.File) int {
	size := len(file.ContentType) + len(file.Metadata)*len(wire.MetadataPrefix)
	for _, values := range []map[string]string{file.Metadata, file.Headers} {
		for name, value := range values {
			size += len(name) + len(value)
		}
	}
	return size
}

// resolvePrecondition returns saveErr, unless the save may have found an existing path. That is a success if it equals
// file, has its bytes and is renewed. A quota can refuse a save before its precondition is checked.
func (r *restorer) resolvePrecondition(ctx context.Context, file *client.File, saveErr error) error {
	lastErr := errUnstable
	for range maxReadAttempts {
		isOverQuota := errors.Is(saveErr, client.ErrQuotaExceeded)
		if !isOverQuota && !errors.Is(saveErr, client.ErrPrecondition) {
			return saveErr
		}
		options := r.buildOptions(file)
		existing, err := compare.StatWithHeaders(ctx, r.remote, file.Path)
		switch difference := r.findDifference(existing, file); {
		case errors.Is(err, client.ErrNotFound) && isOverQuota:
			return saveErr
		case errors.Is(err, client.ErrNotFound): // deleted since the save
		case err != nil:
			return err
		case difference == "":
			if err = r.confirmContent(ctx, file); err == nil {
				_, err = r.remote.Copy(ctx, file.Path, file.Path, buildRenewalOptions(&existing))
			}
			switch {
			case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrPrecondition): // changed since the comparison
			case !isLost(err):
				return err
			case isOverQuota:
				return fmt.Errorf("the cluster has lost its content: %w", saveErr)
			default:
				lastErr = fmt.Errorf("%w, and the restore could not replace it: %s", client.ErrCorrupt, err.Error())
			}
		case !r.mode.Overwrites:
			return fmt.Errorf("%w: its %s differs", errDiffers, difference)
		default:
			options.IfNoneMatch = ""
		}
		saveErr = r.saveFile(ctx, file, options)
	}
	if saveErr == nil {
		return nil
	}
	return lastErr
}

// confirmContent returns an error that isLost accepts if the cluster lacks the bytes of the existing file.
// A refused save replaces lost bytes, but its answer does not tell whether that has succeeded.
func (r *restorer) confirmContent(ctx context.Context, file *client.File) error {
	if r.canLink { // A save by hash has the hosts verify their copies before it checks the precondition.
		switch _, err := r.remote.Link(ctx, file.Path, file.SHA256, r.buildOptions(file)); {
		case errors.Is(err, client.ErrPrecondition):
			return nil
		case errors.Is(err, client.ErrContentMissing), !IsRefusal(err):
			return err
		}
	}
	reader, err := r.remote.Get(ctx, file.Path, nil)
	if err == nil {
		defer reader.Close()
		_, err = io.Copy(io.Discard, reader)
	}
	return err
}

// findDifference ignores what this run would not restore.
func (r *restorer) findDifference(existing client.File, file *client.File) string {
	if !r.isAdmin {
		existing.Headers = file.Headers
	}
	if r.mode.Overwrites && !maps.Equal(existing.Headers, file.Headers) { // includes the ETag and the checksums
		return "S3 header"
	}
	return compare.FindDifference(&existing, file)
}

// saveFile links a duplicate, which spares the store two requests.
func (r *restorer) saveFile(ctx context.Context, file *client.File, options *client.WriteOptions) error {
	if _, isDuplicate := r.uploaded.Get(getContent(file)); isDuplicate && r.canLink {
		if _, err := r.remote.Link(ctx, file.Path, file.SHA256, options); !needsUpload(err) {
			return err
		}
	}
	return r.uploadFile(ctx, file, options)
}

// needsUpload reports whether an upload may succeed after linkErr. The link grant may cover only other prefixes.
func needsUpload(linkErr error) bool {
	return errors.Is(linkErr, client.ErrContentMissing) || errors.Is(linkErr, client.ErrForbidden)
}

func (r *restorer) uploadFile(ctx context.Context, file *client.File, options *client.WriteOptions) error {
	return r.uploadContent(ctx, getContent(file), func(source io.Reader) error {
		_, err := r.remote.Put(ctx, file.Path, source, options)
		if err == nil {
			r.uploaded.Add(getContent(file), struct{}{})
		}
		return err
	})
}
