package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/command/backup"
)

const backupParallelism = 64

func newBackupCommand() *cli.Command {
	commands := []*cli.Command{
		{
			Name: "create", Usage: "copy the files, images and policies that TARGET lacks",
			Flags: newBackupRunFlags(newJSONFlag()), Action: withClient(createBackup),
		},
		{
			Name: "ls", Usage: "list the finished backups, oldest first", Flags: []cli.Flag{newJSONFlag()},
			Action: listBackups,
		},
		{
			Name: "restore", Usage: "save the files, images and policies of a backup to the cluster",
			Flags: newBackupRunFlags(newBackupIDFlag(), newJSONFlag(),
				&cli.BoolFlag{
					Name: "overwrite", Usage: "replace the paths, tags and policies that differ from the backup",
				},
				&cli.BoolFlag{Name: "no-policies", Usage: "restore no retention rules, quotas or protection"},
			),
			Action: withClient(restoreBackup),
		},
		{
			Name: "verify", Usage: "check every hash of a backup, without a cluster",
			Flags: newBackupRunFlags(newBackupIDFlag()), Action: verifyBackup,
		},
	}
	for _, command := range commands {
		command.ArgsUsage = "TARGET"
		command.Description = "TARGET is a directory or s3://BUCKET/PREFIX."
		command.Flags = append(command.Flags, &cli.StringFlag{
			Name: "s3-endpoint", Usage: "the `URL` of the service of an s3:// TARGET",
			Sources: newVariableChain("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
		})
	}
	return &cli.Command{Name: "backup", Usage: "back up and restore a running cluster", Commands: commands}
}

func newBackupRunFlags(flags ...cli.Flag) []cli.Flag {
	prefix := newNonEmptyFlag("prefix", "select the paths, repositories and policies under `PREFIX`")
	return append(flags, prefix, newQuietFlag(), newParallelFlag(backupParallelism))
}

func newBackupIDFlag() cli.Flag {
	return newNonEmptyFlag("id", "take the backup `ID` instead of the latest")
}

func openBackupStore(command *cli.Command) (backup.Store, error) {
	return backup.OpenStore(command.Args().First(), command.String("s3-endpoint"))
}

// runBackupJob calls run with the options of command, under a progress bar.
func runBackupJob(command *cli.Command, run func(backup.Options) error) error {
	store, err := openBackupStore(command)
	if err != nil {
		return err
	}
	var counters progress
	defer counters.startBar(command)()
	return run(backup.Options{
		Store: store, Prefix: command.String("prefix"), Parallelism: command.Int("parallel"),
		OnRecord: func(size int64) {
			counters.fileCount.Add(1)
			counters.byteCount.Add(size)
		},
		OnWarning: func(err error) {
			fmt.Fprintln(command.Root().ErrWriter, "dedupvol:", quoteUnprintable(err.Error()))
		},
	})
}

func createBackup(ctx context.Context, command *cli.Command, remote *client.Client) error {
	var summary *backup.Summary
	err := runBackupJob(command, func(options backup.Options) (err error) {
		summary, err = backup.Create(ctx, remote, options)
		return err
	})
	if summary == nil {
		return err
	}
	summary.Segments = nil
	return errors.Join(err, printResult(command, summary, "created backup %s with %s; copied %s, %s\n", summary.ID,
		formatCounts(summary.Counts), english.Plural(int(summary.CopiedCount), "new content", ""),
		formatSize(summary.CopiedBytes)))
}

func restoreBackup(ctx context.Context, command *cli.Command, remote *client.Client) error {
	var result *backup.RestoreResult
	err := runBackupJob(command, func(options backup.Options) error {
		summary, err := backup.SelectBackup(ctx, options.Store, command.String("id"), options.Prefix)
		if err != nil {
			return err
		}
		mode := backup.RestoreMode{Overwrites: command.Bool("overwrite"), SkipsPolicies: command.Bool("no-policies")}
		result, err = backup.Restore(ctx, remote, summary, options, mode)
		return err
	})
	if result == nil {
		return err
	}
	policies := english.Plural(int(result.PolicyCount), "policy", "")
	return errors.Join(err, printResult(command, result, "restored %s and %s from backup %s\n",
		formatCounts(result.Counts), policies, result.ID))
}

func verifyBackup(ctx context.Context, command *cli.Command) error {
	var summary *backup.Summary
	err := runBackupJob(command, func(options backup.Options) (err error) {
		if summary, err = backup.SelectBackup(ctx, options.Store, command.String("id"), options.Prefix); err != nil {
			return err
		}
		return backup.Verify(ctx, summary, options)
	})
	if err != nil {
		return err
	}
	return printResult(command, nil, "verified backup %s\n", summary.ID)
}

func listBackups(ctx context.Context, command *cli.Command) error {
	store, err := openBackupStore(command)
	if err != nil {
		return err
	}
	ids, err := backup.ListIDs(ctx, store)
	if err != nil {
		return err
	}
	var summaries []*backup.Summary
	for _, id := range ids {
		summary, readErr := backup.ReadSummary(ctx, store, id)
		if err = errors.Join(err, readErr); readErr == nil {
			summary.Segments, summaries = nil, append(summaries, summary)
		}
	}
	return errors.Join(err, printRecords(command,
		"ID\tDURATION\tPREFIX\tFILES\tIMAGES\tSIZE\tCOPIED\tLOST", summaries, printBackup))
}

func printBackup(w io.Writer, s *backup.Summary) {
	fmt.Fprintf(w, "%s\t%s\t%q\t", s.ID, s.Finished.Sub(s.Started).Round(time.Second), s.Prefix)
	fmt.Fprintf(w, "%d\t%d\t%s\t%s\t%d\n",
		s.FileCount, s.ImageCount, formatSize(s.LogicalBytes), formatSize(s.CopiedBytes), s.LostCount)
}

func formatCounts(counts backup.Counts) string {
	files := english.Plural(int(counts.FileCount), "file", "")
	images := english.Plural(int(counts.ImageCount), "image", "")
	return fmt.Sprintf("%s, %s, %s (%s)",
		files, images, english.Plural(int(counts.TagCount), "tag", ""), formatSize(counts.LogicalBytes))
}

// printResult prints result for --json, nothing for --quiet, and otherwise the formatted text.
func printResult(command *cli.Command, result any, format string, arguments ...any) error {
	return printRecords(command, "", []any{result}, func(w io.Writer, _ any) {
		if !command.Bool("quiet") {
			fmt.Fprintf(w, format, arguments...)
		}
	})
}
