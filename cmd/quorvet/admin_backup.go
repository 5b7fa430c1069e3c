package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/durable"
)

type backupCommand struct {
	File    string       `arg:"" help:"Where to save it. An older file is kept if the new one fails, or lacks history."`
	Cluster clusterFlags `embed:""`
	Stale   bool         `help:"Take what an aggregator has even if it cannot reach a majority."`
}

func (backupCommand) Help() string {
	return `The file names who sits on each committee: keep it as private as the cluster's folder.

Example:

	quorvet backup monday.backup fleet`
}

func (c backupCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if info, err := os.Stat(c.File); err == nil && !info.Mode().IsRegular() { // To read a pipe for an older backup would never end.
		return fmt.Errorf("%s is not a regular file: name a file to save the backup as", c.File)
	}
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	saved, err := c.save(ctx, cluster)
	if errors.Is(err, errCutShort) { // That aggregator may have died, or met a corrupt block outside its history.
		for _, address := range cluster.Addresses() {
			logger.Warn("trying the backup again", "error", err, "aggregator", address)
			if saved, err = c.save(ctx, cluster.Pin(address)); err == nil || ctx.Err() != nil {
				break
			}
		}
	}
	if err != nil {
		return err
	}
	fmt.Printf("Saved %d bytes to %s.\n", saved.size, c.File)
	printLacks(saved.Contents)
	if saved.older != "" {
		fmt.Printf("The backup that had this name may hold history that this one lacks, so it is kept as %s.\n", saved.older)
	}
	return nil
}

func printLacks(backup raftlog.Contents) {
	const format = "The backup lacks %s: a corrupt block hid them from every aggregator that answered.\n"
	for _, gap := range backup.Gaps {
		fmt.Printf(format, state.DescribeGap(gap))
	}
	for _, keys := range backup.Keys {
		fmt.Printf(format, state.DescribeLostKeys(keys))
	}
}

type savedBackup struct {
	state.Backup
	size int64
	// older is where the file that it replaced is kept, if anywhere.
	older string
}

var errCutShort = errors.New("the aggregator broke off, and its log says why")

func (c backupCommand) save(ctx context.Context, cluster *client.Client) (saved savedBackup, err error) {
	draft, err := os.CreateTemp(filepath.Dir(c.File), filepath.Base(c.File)+".*.partial")
	if err != nil {
		return saved, err
	}
	err = durable.Install(draft, c.File, func(w io.Writer) error {
		saved.size, err = cluster.Backup(ctx, w, c.Stale)
		_, refused := errors.AsType[*client.Error](err)
		_, local := errors.AsType[*fs.PathError](err)
		if err != nil && !refused && !local && !errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil {
			return fmt.Errorf("%w: %w", errCutShort, err)
		}
		if err == nil {
			saved.Backup, err = inspect(draft.Name())
		}
		if err = cmp.Or(err, draft.Sync()); err == nil {
			saved.older, err = c.keepOlder(saved.Backup)
		}
		return err
	})
	if err != nil && saved.older != "" {
		err = errors.Join(err, os.Rename(saved.older, c.File))
	}
	return saved, err
}

// keepOlder moves the file that is about to be replaced aside, unless it is no backup or the new one has all that it does.
func (c backupCommand) keepOlder(fresh state.Backup) (string, error) {
	before, err := inspect(c.File)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, raftlog.ErrNotBackup) || err == nil && fresh.Includes(before) {
		return "", nil
	}
	name := c.File + time.Now().UTC().Format(".before-20060102-150405.000")
	if err := os.Rename(c.File, name); err != nil {
		return "", err
	}
	return name, nil
}

func inspect(path string) (state.Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return state.Backup{}, err
	}
	defer file.Close()
	contents, err := state.InspectBackup(file)
	if err != nil {
		return contents, fmt.Errorf("check the backup: %w", err)
	}
	return contents, nil
}

type restoreCommand struct {
	File          string `arg:"" type:"existingfile" help:"The backup."`
	Folder        string `arg:"" type:"existingdir" help:"The aggregator's folder."`
	Data          string `placeholder:"PATH" type:"path" help:"Its data folder, which must be empty. The default is data/ in the folder."`
	FolderMembers bool   `help:"Take the aggregators from the folder's cluster.json, not from the backup."`
}

func (restoreCommand) Help() string {
	return `Use this only when most voters have lost their data, or all have the same corrupt block. Stop every
aggregator, move its data away, restore on one voter, and start them all: the others copy it.
The windows between the backup and the restart answer 410.

Example:

	quorvet restore monday.backup fleet/aggregators/0`
}

func (c restoreCommand) Run() error {
	home, err := folder.LoadAggregator(c.Folder)
	if err != nil {
		return err
	}
	backup, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer backup.Close()
	made, err := aggregator.Restore(home, cmp.Or(c.Data, filepath.Join(c.Folder, "data")), backup, c.FolderMembers)
	if err != nil {
		return err
	}
	head := made.Head
	fmt.Printf("Restored aggregator %d up to window %d, which ended at %s. The cluster resumes when its voters, %v, have all started.\n",
		home.Index, head.Last, head.Schedule.End(head.Last).Format(time.RFC3339), made.Voters)
	printLacks(made.Lacks)
	fmt.Println("Windows are now kept for ever, so that none of those restored expires. If you had set a limit, set it again with `quorvet admin retain`.")
	fmt.Println("Later revocations, removals of aggregators and finished renewals are taken from the aggregators' folders. If none has survived, repeat them.\n" +
		"Every other later change is undone: repeat any quarantine, silence, new aggregator, or change of lines or collectors.\n" +
		"An aggregator that was left out keeps its certificate until the next change of aggregators, such as `quorvet admin remove-aggregator` for it.")
	return nil
}
