package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	summaryDirectory = "backups"
	// idHashLength is the number of hexadecimal digits of the summary's SHA-256 with which its ID ends.
	idHashLength = 12
)

var summaryNamePattern = regexp.MustCompile(`^\d{8}T[\d.]+Z-[0-9a-f]+\.json$`)

func formatSummaryName(id string) string { return summaryDirectory + "/" + id + ".json" }

// commitSummary sets summary.ID, and makes the backup visible and durable.
func commitSummary(ctx context.Context, store Store, summary *Summary) error {
	data, err := json.Marshal(summary)
	if err != nil {
		return err
	}
	summary.ID = summary.Started.Format("20060102T150405.000Z") + "-" + describeBytes(data).SHA256[:idHashLength]
	// A power loss must not keep the summary and lose content that it names.
	if err := store.syncObjects(); err != nil {
		return err
	}
	err = store.writeObject(ctx, formatSummaryName(summary.ID), bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	return store.syncObjects()
}

// ListIDs returns the IDs of the finished backups, oldest first.
func ListIDs(ctx context.Context, store Store) (ids []string, _ error) {
	names, err := store.listNames(ctx, summaryDirectory)
	for _, name := range names {
		if summaryNamePattern.MatchString(name) {
			ids = append(ids, strings.TrimSuffix(name, ".json"))
		}
	}
	return ids, err
}

// ReadSummary returns the verified summary of one of ListIDs.
func ReadSummary(ctx context.Context, store Store, id string) (*Summary, error) {
	name := formatSummaryName(id)
	size, err := store.getSize(ctx, name)
	if err != nil {
		return nil, classifyStoreError(err)
	}
	var data []byte
	err = useObject(ctx, store, name, size, func(source io.Reader) (err error) {
		data, err = io.ReadAll(source)
		return err
	})
	if err != nil {
		return nil, err
	}
	summary := &Summary{ID: id}
	if !strings.HasSuffix(id, describeBytes(data).SHA256[:idHashLength]) || json.Unmarshal(data, summary) != nil {
		return nil, fmt.Errorf("%w: %s does not match the hash in its name", errDamaged, name)
	}
	if summary.Version != formatVersion && summary.Version != treeFormatVersion {
		return nil, fmt.Errorf("backup %s has format %d, expected at most %d", id, summary.Version, treeFormatVersion)
	}
	return summary, nil
}

// SelectBackup returns the backup id or, if that is empty, the latest one that can have paths under prefix.
func SelectBackup(ctx context.Context, store Store, id, prefix string) (*Summary, error) {
	ids, err := ListIDs(ctx, store)
	switch {
	case err != nil:
		return nil, err
	case id == "":
		return selectLatest(ctx, store, ids, prefix)
	case !slices.Contains(ids, id):
		return nil, fmt.Errorf("the target has no backup with the ID %q", id)
	}
	summary, err := ReadSummary(ctx, store, id)
	if err == nil && !summary.overlapsPrefix(prefix) {
		return nil, fmt.Errorf("backup %s has the prefix %q, and so no paths under %q", id, summary.Prefix, prefix)
	}
	return summary, err
}

// selectLatest refuses a backup that covers less of prefix than the earlier ones do, because its restore would
// pass for a complete one.
func selectLatest(ctx context.Context, store Store, ids []string, prefix string) (latest *Summary, _ error) {
	for _, id := range slices.Backward(ids) {
		switch summary, err := ReadSummary(ctx, store, id); {
		case errors.Is(err, errDamaged) && latest != nil:
			latest.damagedEarlier[id] = err
		case errors.Is(err, errDamaged):
			return nil, fmt.Errorf("%w; select an earlier backup with --id", err)
		case err != nil:
			return nil, err
		case !summary.overlapsPrefix(prefix):
		case latest == nil && strings.HasPrefix(prefix, summary.Prefix):
			return summary, nil
		case latest == nil:
			latest, summary.damagedEarlier = summary, map[string]error{}
		case !strings.HasPrefix(summary.Prefix, latest.Prefix):
			return nil,
				fmt.Errorf("the latest backup, %s, has only the prefix %q, and %s has %q; "+
					"select one with --id or --prefix",
					latest.ID, latest.Prefix, id, summary.Prefix)
		}
	}
	if latest == nil {
		return nil, fmt.Errorf("the target has no finished backup that covers the prefix %q", prefix)
	}
	return latest, nil
}

func (s *Summary) overlapsPrefix(prefix string) bool { return havePathInCommon(s.Prefix, prefix) }

func havePathInCommon(prefix, otherPrefix string) bool {
	return strings.HasPrefix(prefix, otherPrefix) || strings.HasPrefix(otherPrefix, prefix)
}
