package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/prometheus/common/model"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/backup"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

func newTrashCommand() *cli.Command {
	return &cli.Command{
		Name: "trash", Usage: "restore deleted and overwritten files and images",
		Commands: []*cli.Command{
			{
				Name: "ls", Usage: "list the trash under a prefix", ArgsUsage: "[PREFIX]",
				Description: "The columns are deletion time, size, " +
					"version and path. --json prints one object per line.",
				Flags:  []cli.Flag{newJSONFlag()},
				Action: withClient(runTrashList),
			},
			{
				Name: "restore", Usage: "restore the last version of a file, of NAME:TAG or of NAME@DIGEST",
				ArgsUsage:   "PATH",
				Description: "A restore is a save: what it overwrites goes to the trash in turn.",
				Flags: []cli.Flag{
					newRecursiveFlag("restore the deleted paths and images under PATH/"),
					newQuietFlag(), newParallelFlag(4 * defaultParallelism),
					newNonEmptyFlag("version", "restore the version `ID` from \"trash ls\""),
					&cli.BoolFlag{Name: "overwrite", Usage: "with -r, also restore the paths that exist"},
					newNonEmptyFlag("within", "with -r, restore only what was trashed in the last `AGE`"),
				},
				Action: withClient(runTrashRestore),
			},
			{
				Name: "purge", ArgsUsage: "PATH",
				Usage:  "remove all trashed versions of a file, of NAME:TAG or of NAME@DIGEST; needs the admin grant",
				Flags:  []cli.Flag{newRecursiveFlag("remove those of the files and images under PATH/ instead")},
				Action: runTrashPurge,
			},
		},
	}
}

// listTrashedPaths yields the versions of each path under prefix, in the order in which they were trashed.
func listTrashedPaths(ctx context.Context, remote *client.Client, prefix string) iter.Seq2[[]schema.TrashEntry, error] {
	return func(yield func([]schema.TrashEntry, error) bool) {
		var versions []schema.TrashEntry
		yieldVersions := func() bool {
			slices.SortFunc(versions, compareTrashOrder)
			return len(versions) == 0 || yield(versions, nil)
		}
		getNext := func(page *schema.TrashList) string { return page.Next }
		for page, err := range paging.WalkPages(ctx, remote, "/v1/trash", url.Values{"prefix": {prefix}}, getNext) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range page.Entries {
				if len(versions) > 0 && entry.Path != versions[0].Path {
					if !yieldVersions() {
						return
					}
					versions = nil
				}
				versions = append(versions, entry)
			}
		}
		yieldVersions()
	}
}

func compareTrashOrder(a, b schema.TrashEntry) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), a.Deleted.Compare(b.Deleted), a.Modified.Compare(b.Modified))
}

// listTrash yields those versions of each path under prefix that selectVersions returns.
func listTrash(
	ctx context.Context, remote *client.Client, prefix string,
	selectVersions func([]schema.TrashEntry) []schema.TrashEntry,
) iter.Seq2[schema.TrashEntry, error] {
	return func(yield func(schema.TrashEntry, error) bool) {
		for versions, err := range listTrashedPaths(ctx, remote, prefix) {
			if err != nil {
				yield(schema.TrashEntry{}, err)
				return
			}
			for _, entry := range selectVersions(versions) {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

func runTrashList(ctx context.Context, command *cli.Command, remote *client.Client) error {
	prefix := command.Args().First()
	err := streamRecords(command, listTrash(ctx, remote, prefix, slices.Clip), formatTrashEntry)
	// The API selects images only by their repository, so a prefix that extends into a reference needs a filter.
	nameLength := strings.IndexAny(prefix, ":@")
	if err != nil || nameLength <= 0 {
		return err
	}
	images := listTrash(ctx, remote, prefix[:nameLength]+"/", func(versions []schema.TrashEntry) []schema.TrashEntry {
		return slices.DeleteFunc(versions, func(entry schema.TrashEntry) bool {
			return entry.Digest == "" || !strings.HasPrefix(entry.Path, prefix)
		})
	})
	if err := streamRecords(command, images, formatTrashEntry); !errors.Is(err, client.ErrForbidden) {
		return err
	}
	return nil
}

func formatTrashEntry(entry schema.TrashEntry) string {
	deleted := entry.Deleted.Format(time.RFC3339)
	return fmt.Sprintf("%s %13d  %s  %s", deleted, entry.Size, entry.Version, quoteUnprintable(entry.Path))
}

// restoreVersion sets the Boolean parameter condition, unless that is empty.
func restoreVersion(ctx context.Context, remote *client.Client, path, version, condition string) error {
	query := url.Values{"path": {path}, "version": {version}}
	if condition != "" {
		query.Set(condition, "true")
	}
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
		return restoreVersion(ctx, remote, path, command.String("version"), "")
	}
	return reportProgress(command, "restored", func(counters *progress) error {
		return transfer{remote, counters}.restoreTree(ctx, command)
	})
}

// parseWithin returns the earliest deletion time that --within selects. It takes an age, or a Go duration.
func parseWithin(command *cli.Command) (time.Time, error) {
	text := command.String("within")
	if text == "" {
		return time.Time{}, nil
	}
	if age, err := model.ParseDuration(text); err == nil {
		return time.Now().Add(-time.Duration(age)), nil
	}
	age, err := time.ParseDuration(text)
	if err != nil || age < 0 {
		return time.Time{}, fmt.Errorf("--within %q is not an age such as 90m, 12h or 30d", text)
	}
	return time.Now().Add(-age), nil
}

func (t transfer) restoreTree(ctx context.Context, command *cli.Command) error {
	since, err := parseWithin(command)
	if err != nil {
		return err
	}
	prefix := formatDirectoryPrefix(command.Args().First())
	condition, skipReason := "if_absent", "; --overwrite restores those too"
	if command.Bool("overwrite") {
		condition, skipReason = "unless_restored", " already restored from the trash"
	}
	entries := listTrash(ctx, t.remote, prefix, func(versions []schema.TrashEntry) []schema.TrashEntry {
		if last := versions[len(versions)-1:]; last[0].Deleted.After(since) {
			return last
		}
		return nil
	})
	var mu sync.Mutex
	var skippedCount, failedCount int
	err = runTransfers(ctx, command, entries, func(ctx context.Context, entry schema.TrashEntry) error {
		err := restoreVersion(ctx, t.remote, entry.Path, entry.Version, condition)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case errors.Is(err, client.ErrPrecondition):
			skippedCount++
		case errors.Is(err, client.ErrNotFound) && isManifest(entry): // restored together with its tag or index
		case backup.IsRefusal(err), isIncompleteImageRestore(entry, err):
			failedCount++
			fmt.Fprintln(command.Root().ErrWriter, "dedupvol:", quoteUnprintable(err.Error()))
		case err != nil:
			return err
		default:
			t.progress.fileCount.Add(1)
			t.progress.byteCount.Add(entry.Size)
		}
		return nil
	})
	if skippedCount > 0 {
		fmt.Fprintf(command.Root().ErrWriter, "left %s%s\n",
			english.Plural(skippedCount, "existing path", ""), skipReason)
	}
	switch {
	case err != nil:
		return err
	case failedCount > 0:
		return fmt.Errorf("could not restore %s", english.Plural(failedCount, "path", ""))
	case skippedCount == 0 && t.progress.fileCount.Load() == 0:
		return fmt.Errorf("%w: the trash has nothing to restore under %q", client.ErrNotFound, prefix)
	}
	return nil
}

// isIncompleteImageRestore reports whether a node has answered that a part of an image may be restored.
func isIncompleteImageRestore(entry schema.TrashEntry, err error) bool {
	answer, isAnswer := errors.AsType[*client.Error](err)
	return entry.Digest != "" && isAnswer && errors.Is(answer, client.ErrOutcomeUnknown)
}

func isManifest(entry schema.TrashEntry) bool {
	return entry.Digest != "" && strings.HasSuffix(entry.Path, "@"+entry.Digest)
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
