package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

func newTrashCommand() *cli.Command {
	return &cli.Command{Name: "trash", Usage: "restore deleted and overwritten files and images", Commands: []*cli.Command{
		{
			Name: "ls", Usage: "list the trash under a prefix", ArgsUsage: "[PREFIX]",
			Description: "The columns are deletion time, size, version and path. --json prints one object per line.",
			Flags:       []cli.Flag{newJSONFlag()},
			Action:      withClient(runTrashList),
		},
		{
			Name: "restore", Usage: "restore the last version of a file, of NAME:TAG or of NAME@DIGEST", ArgsUsage: "PATH",
			Description: "A restore is a save: what it overwrites goes to the trash in turn.",
			Flags: append(newTransferFlags("restore the deleted paths and images under PATH/", 4*defaultParallelism),
				newNonEmptyFlag("version", "restore the version `ID` from \"trash ls\""),
				&cli.BoolFlag{Name: "overwrite", Usage: "with -r, also restore the paths that exist"},
				&cli.DurationFlag{Name: "within", Usage: "with -r, restore only what was trashed in the last `DURATION`"},
			),
			Action: withClient(runTrashRestore),
		},
		{
			Name: "purge", Usage: "remove all trashed versions of a file for good; needs the admin grant", ArgsUsage: "PATH",
			Flags:  []cli.Flag{newRecursiveFlag("remove those of the files and images under PATH/ instead")},
			Action: runTrashPurge,
		},
	}}
}

// listTrash yields the entries under prefix. The versions of one path are adjacent.
func listTrash(ctx context.Context, remote *client.Client, prefix string) iter.Seq2[schema.TrashEntry, error] {
	return func(yield func(schema.TrashEntry, error) bool) {
		getNext := func(page *schema.TrashList) string { return page.Next }
		for page, err := range paging.WalkPages(ctx, remote, "/v1/trash", url.Values{"prefix": {prefix}}, getNext) {
			if err != nil {
				yield(schema.TrashEntry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

func runTrashList(ctx context.Context, command *cli.Command, remote *client.Client) error {
	return streamRecords(command, listTrash(ctx, remote, command.Args().First()), formatTrashEntry)
}

func formatTrashEntry(entry schema.TrashEntry) string {
	deleted := entry.Deleted.Format(time.RFC3339)
	return fmt.Sprintf("%s %13d  %s  %s", deleted, entry.Size, entry.Version, quoteUnprintable(entry.Path))
}

func restoreVersion(ctx context.Context, remote *client.Client, path, version string, needsAbsence bool) error {
	query := url.Values{"path": {path}, "version": {version}, "if_absent": {strconv.FormatBool(needsAbsence)}}
	if err := remote.CallJSON(ctx, http.MethodPost, "/v1/trash/restore?"+query.Encode(), nil, nil); err != nil {
		return fmt.Errorf("restore %q: %w", path, err)
	}
	return nil
}

func runTrashRestore(ctx context.Context, command *cli.Command, remote *client.Client) error {
	switch path := command.Args().First(); {
	case path == "":
		return errEmptyPath
	case command.Bool("recursive") && command.IsSet("version"), !command.Bool("recursive") && command.IsSet("within"):
		return errors.New("--version is for one path, and --within needs -r")
	case !command.Bool("recursive"):
		return restoreVersion(ctx, remote, path, command.String("version"), false)
	}
	return reportProgress(command, "restored", func(counters *progress) error {
		return restoreTree(ctx, command, transferWorker{remote: remote, progress: counters})
	})
}

func restoreTree(ctx context.Context, command *cli.Command, worker transferWorker) error {
	var skippedCount atomic.Int64
	var since time.Time
	if command.IsSet("within") {
		since = time.Now().Add(-command.Duration("within"))
	}
	prefix, needsAbsence := formatDirectoryPrefix(command.Args().First()), !command.Bool("overwrite")
	entries := selectLastVersions(listTrash(ctx, worker.remote, prefix), since)
	err := runTransfers(ctx, command, worker, entries, func(ctx context.Context, _ *transferWorker, entry schema.TrashEntry) error {
		switch err := restoreVersion(ctx, worker.remote, entry.Path, entry.Version, needsAbsence); {
		case errors.Is(err, client.ErrPrecondition):
			skippedCount.Add(1)
		case errors.Is(err, client.ErrNotFound) && isManifest(entry): // restored together with its tag or index
		case err != nil:
			return err
		default:
			worker.progress.fileCount.Add(1)
			worker.progress.byteCount.Add(entry.Size)
		}
		return nil
	})
	if count := int(skippedCount.Load()); count > 0 {
		fmt.Fprintf(command.Root().ErrWriter, "left %s; --overwrite restores those too\n", english.Plural(count, "existing path", ""))
	} else if err == nil && worker.progress.fileCount.Load() == 0 {
		return fmt.Errorf("%w: the trash has nothing to restore under %q", client.ErrNotFound, prefix)
	}
	return err
}

func isManifest(entry schema.TrashEntry) bool {
	return entry.Digest != "" && strings.HasSuffix(entry.Path, "@"+entry.Digest)
}

// selectLastVersions yields the version of each path that was trashed last, unless that was before since.
func selectLastVersions(entries iter.Seq2[schema.TrashEntry, error], since time.Time) iter.Seq2[schema.TrashEntry, error] {
	return func(yield func(schema.TrashEntry, error) bool) {
		var last schema.TrashEntry
		yieldLast := func() bool { return !last.Deleted.After(since) || yield(last, nil) }
		for entry, err := range entries {
			if err != nil {
				yield(entry, err)
				return
			}
			isNewPath := entry.Path != last.Path
			if isNewPath && !yieldLast() {
				return
			}
			if isNewPath || cmp.Or(entry.Deleted.Compare(last.Deleted), entry.Modified.Compare(last.Modified)) >= 0 {
				last = entry
			}
		}
		yieldLast()
	}
}

func runTrashPurge(ctx context.Context, command *cli.Command) error {
	prefix, isExact := command.Args().First(), !command.Bool("recursive")
	if prefix == "" {
		return errEmptyPath
	}
	if !isExact {
		prefix = formatDirectoryPrefix(prefix)
	}
	var result schema.PurgeResult
	query := url.Values{"prefix": {prefix}, "exact": {strconv.FormatBool(isExact)}}
	if err := callAPI(ctx, command, http.MethodDelete, "/v1/trash?"+query.Encode(), nil, &result); err != nil {
		return err
	}
	_, err := fmt.Fprintln(command.Root().ErrWriter, "purged", english.Plural(result.PurgedCount, "version", ""))
	return err
}
