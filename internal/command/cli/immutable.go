package cli

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/compare"
)

// A recursive command is not atomic, and what it adds under an immutable prefix cannot be removed. So it looks for
// the writes that would be refused before it makes any. The shards enforce immutability whatever these checks find.

// listImmutablePrefixes returns the prefixes under prefix that are immutable and have files. It returns none to
// a token that cannot read prefix.
func listImmutablePrefixes(ctx context.Context, remote *client.Client, prefix string) (occupied []string, _ error) {
	var list schema.ImmutablePrefixList
	err := remote.CallJSON(ctx, http.MethodGet, "/v1/immutable?prefix="+url.QueryEscape(prefix), nil, &list)
	if err != nil && !errors.Is(err, client.ErrForbidden) {
		return nil, err
	}
	for _, immutable := range list.Prefixes {
		if err := checkPrefix(ctx, remote, immutable); err == nil {
			occupied = append(occupied, immutable)
		} else if !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
	}
	return occupied, nil
}

// checkFileRemoval returns client.ErrImmutable if the stored file at path cannot be deleted.
func checkFileRemoval(ctx context.Context, remote *client.Client, path string) error {
	immutable, err := listImmutablePrefixes(ctx, remote, path)
	if slices.Contains(immutable, path) {
		return fmt.Errorf("%w: %q cannot be deleted", client.ErrImmutable, path)
	}
	return err
}

// checkPrefixRemoval returns client.ErrImmutable if a file under prefix cannot be deleted.
func checkPrefixRemoval(ctx context.Context, remote *client.Client, prefix string) error {
	immutable, err := listImmutablePrefixes(ctx, remote, prefix)
	if len(immutable) > 0 {
		return fmt.Errorf("%w: the files under %q cannot be deleted, so nothing is deleted",
			client.ErrImmutable, immutable[0])
	}
	return err
}

// plannedSave is a write of a recursive command.
type plannedSave struct {
	path string
	// describeFile returns what would be saved. It is called only if path is immutable and exists.
	describeFile func() (client.File, error)
}

// checkConflicts returns client.ErrImmutable if one of saves would change an immutable file under prefix. It reads
// saves only if there is such a file.
func checkConflicts(
	ctx context.Context, command *cli.Command, remote *client.Client, prefix string,
	saves iter.Seq2[plannedSave, error],
) error {
	immutable, err := listImmutablePrefixes(ctx, remote, prefix)
	if len(immutable) == 0 {
		return err
	}
	checks, running := errgroup.WithContext(ctx)
	checks.SetLimit(command.Int("parallel"))
	for save, err := range saves {
		if err != nil {
			return errors.Join(err, checks.Wait())
		}
		if running.Err() != nil {
			break
		}
		if slices.ContainsFunc(immutable, func(prefix string) bool { return strings.HasPrefix(save.path, prefix) }) {
			checks.Go(func() error { return save.checkConflict(running, remote) })
		}
	}
	if err := checks.Wait(); err != nil {
		return fmt.Errorf("%w; nothing was saved", err)
	}
	return ctx.Err()
}

func (s plannedSave) checkConflict(ctx context.Context, remote *client.Client) error {
	stored, err := compare.StatWithHeaders(ctx, remote, s.path)
	if errors.Is(err, client.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	planned, err := s.describeFile()
	if err != nil {
		return err
	}
	if difference := compare.FindConflict(&stored, &planned); difference != "" {
		return fmt.Errorf("%w: %q exists, and its %s differs", client.ErrImmutable, s.path, difference)
	}
	return nil
}

// checkCopyConflicts is checkConflicts for a copy of the files under the prefix source to the prefix target.
func checkCopyConflicts(ctx context.Context, command *cli.Command, remote *client.Client, source, target string) error {
	return checkConflicts(ctx, command, remote, target, func(yield func(plannedSave, error) bool) {
		for file, err := range listPrefix(ctx, remote, source) {
			describeFile := func() (client.File, error) { return file, nil }
			if !yield(plannedSave{target + strings.TrimPrefix(file.Path, source), describeFile}, err) {
				return
			}
		}
	})
}

// checkPutConflicts is checkConflicts for a save of tree under prefix.
func checkPutConflicts(
	ctx context.Context, command *cli.Command, remote *client.Client, tree localDirectory, prefix string,
	options client.WriteOptions,
) error {
	return checkConflicts(ctx, command, remote, prefix, func(yield func(plannedSave, error) bool) {
		for file, err := range tree.walkFiles() {
			path := prefix + file.relativePath
			if !yield(plannedSave{path, func() (client.File, error) { return file.describeSave(path, options) }}, err) {
				return
			}
		}
	})
}

// describeSave returns the file that put would make of f at path, which exists.
func (f localFile) describeSave(path string, options client.WriteOptions) (client.File, error) {
	if options.IfNoneMatch != "" {
		return client.File{}, fmt.Errorf("%w: %q exists", client.ErrPrecondition, path)
	}
	options = f.buildOptions(path, options)
	hash := sha256.New()
	err := f.copyContent(hash)
	return client.File{
		SHA256: hex.EncodeToString(hash.Sum(nil)), ContentType: options.ContentType, Metadata: options.Metadata,
	}, err
}

// copyContent writes the bytes of a regular file, or the target of a symbolic link.
func (f localFile) copyContent(destination io.Writer) error {
	if f.info.IsDir() {
		return nil
	}
	if !f.info.Mode().IsRegular() {
		target, readErr := os.Readlink(f.name)
		_, writeErr := io.WriteString(destination, target)
		return errors.Join(readErr, writeErr)
	}
	file, err := os.Open(f.name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(destination, file)
	return err
}
