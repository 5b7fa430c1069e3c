package raftlog

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// Backup writes this replica's applied state, with all its history, while the
// log goes on. It works without a majority, so that a last survivor can be
// saved; call Barrier first to be sure that the backup is up to date.
//
// It leaves out the history that no replica can read, and records what that is: see Inspect.
func (l *Log) Backup(ctx context.Context, w io.Writer) error {
	return l.export(ctx, w, imageRequest{effort: zstd.SpeedDefault, lacking: func(gaps []Gap) {
		l.cfg.Logger.Error("a backup lacks history that no replica could read", "gaps", len(gaps))
	}})
}

func (l *Log) export(ctx context.Context, w io.Writer, request imageRequest) error {
	r := l.replica.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.life, cancel)()
	return r.read(func(v *view) (err error) {
		var p *patch
		// A patch begins with a read of all the keys. A peer is spared that wait unless there is damage, since it asks again if it must.
		if request.lacking != nil || r.store.damaged.Load() {
			if p, err = r.patchKeys(ctx, v, request.lacking != nil); err != nil {
				return err
			}
			defer r.drop(p)
		}
		return r.readPatched(p, func(v *view) error {
			request.header = imageHeader{label: label{formatVersion, l.cfg.Cluster}, Term: l.Status().Term}
			request.lenders = func(head core.Head) []lender { return r.lenders(ctx, head) }
			return writeImage(haltingWriter{w, ctx}, v, request)
		})
	})
}

// Contents says what a backup holds.
type Contents struct {
	header imageHeader
	// Gaps and Keys are what it was written without.
	Gaps []Gap
	Keys []LostKeys
	// Values has the machine's keys that Inspect was asked for.
	Values map[string][]byte
}

// Inspect checks that a backup is as it was written, and reads some of the machine's keys from it.
func Inspect(backup io.Reader, keys ...string) (Contents, error) {
	image, err := openImage(bufio.NewReader(backup), "")
	if err != nil {
		return Contents{}, err
	}
	image.Values = map[string][]byte{}
	note := func(key, value []byte) bool {
		if key[0] == spaceKeys && slices.Contains(keys, string(key[1:])) {
			image.Values[string(key[1:])] = slices.Clone(value)
		}
		return true
	}
	err = image.each(func(records []byte) error { return eachRecord(records, note) })
	return image.Contents, err
}

// Includes reports whether a backup has all that another does, but for what the machine has deleted in between.
func (c Contents) Includes(other Contents) bool {
	head, theirs := c.header.Head, other.header.Head
	reached := head.Origin.Stamp // of the backup that its cluster was restored from
	if head.Lineage == theirs.Lineage {
		reached = core.Stamp{Lineage: head.Lineage, Index: head.Applied.Index}
	}
	return c.header.Cluster == other.header.Cluster && reached.Lineage == theirs.Lineage && reached.Index >= theirs.Applied.Index &&
		(len(c.Keys) == 0 || reflect.DeepEqual(c.Keys, other.Keys)) && !slices.ContainsFunc(c.Gaps, func(g Gap) bool { return !slices.Contains(other.Gaps, g) })
}

// haltingWriter fails once its context has ended.
type haltingWriter struct {
	w   io.Writer
	ctx context.Context
}

func (h haltingWriter) Write(p []byte) (int, error) {
	if err := h.ctx.Err(); err != nil {
		return 0, err
	}
	return h.w.Write(p)
}

// Restore writes, from a backup, the data folder of one voter of a cluster
// that is founded anew. The folder must hold no data. The other members start
// with empty folders; the cluster serves once all its voters are up. If several
// voters are restored, the latest restore wins and the others copy it, unless its backup is the older. Replicas
// that ran before the restore are ignored, and never become members again until
// their folders are emptied.
func Restore(dir string, backup io.Reader, options RestoreOptions) error {
	image, err := openImage(bufio.NewReader(backup), options.Cluster)
	if err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	members, err := openMembersFile(options.MembersPath, options.Cluster)
	if err != nil {
		return err
	}
	origin := core.Origin{Stamp: core.Stamp{Lineage: image.header.Head.Lineage, Index: image.header.Head.Applied.Index}}
	if options.Members != nil {
		origin.Overruled = members.read().Stamp()
	}
	if options.Members, err = restoredMembers(image.header.Head, members.read(), options); err != nil {
		return err
	}
	if err := checkMembers(options.Members); err != nil {
		return err
	}
	if !options.votesAmong(options.Members) { // A restored cluster starts from what its voters hold.
		return fmt.Errorf("this member does not vote in the restored cluster: restore on one of %v, and start this one with an empty data folder; "+
			"to name other voters, copy the operator's cluster.json here, and add --folder-members", indexes(core.Membership{Members: options.Members}.Voters()))
	}
	lineage := lineageAfter(max(image.header.Head.Lineage, members.read().Lineage), time.Now())
	f, err := lockFolder(options.FS, dir)
	if err != nil {
		return err
	}
	defer f.lock.Close()
	if f.has(storeName) {
		return fmt.Errorf("%s already holds data: move it away first", dir)
	}
	if err := f.checkLabel(options.Cluster); err != nil {
		return fmt.Errorf("data folder %s: %w", dir, err)
	}
	if err := f.fs.RemoveAll(f.path(restoringName)); err != nil {
		return err
	}
	s, err := openStore(f, restoringName, slog.New(slog.DiscardHandler))
	if err == nil {
		if err = s.fs.await(func() error { return s.refound(image, options, core.Head{Lineage: lineage, Origin: origin}) }); s.fs.failed.Err() == nil {
			err = errors.Join(err, s.close())
		}
	}
	if err != nil {
		return errors.Join(err, f.fs.RemoveAll(f.path(restoringName)))
	}
	if options.Chosen != nil {
		options.Chosen(options.Members)
	}
	return f.rename(restoringName, storeName)
}

func (s *store) refound(image *imageReader, options RestoreOptions, head core.Head) error {
	install, err := s.stage(image)
	if err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	if options.Lacking != nil {
		options.Lacking(image.Contents)
	}
	if err := s.commit(install, false); err != nil {
		return err
	}
	commands, err := s.restoreCommands(options, head.Lineage)
	if err != nil {
		return err
	}
	t := s.begin()
	for _, command := range commands {
		if _, err := options.Machine.Apply(t, command); t.outcome(err) != nil {
			return fmt.Errorf("apply a command to the restored state: %w", t.outcome(err))
		}
	}
	return s.bootstrap(t.batch, head, options.Members)
}

// randomBits are the low bits of a lineage.
const randomBits = 22

// LineageTime returns when a lineage began, or a later time if clocks were wrong. It grows from each lineage to the next.
func LineageTime(lineage uint64) time.Time { return time.UnixMilli(int64(lineage >> randomBits)) }

// lineageAfter draws a lineage that no other restore has, even of the same backup.
// Its top bits are the time, so that it also supersedes restores that the backup knows nothing of.
func lineageAfter(backup uint64, now time.Time) uint64 {
	ms := now.UnixMilli()
	if earlier := LineageTime(backup).UnixMilli(); ms <= earlier { // One of the two clocks was wrong.
		ms = earlier + 1 + rand.Int64N(time.Hour.Milliseconds())
	}
	return uint64(ms)<<randomBits | rand.Uint64N(1<<randomBits)
}

func (s *store) restoreCommands(options RestoreOptions, lineage uint64) (commands [][]byte, err error) {
	if options.Commands == nil {
		return nil, nil
	}
	err = s.read(func(v *view) error {
		if err := v.load(options.Machine.Load); err != nil {
			return fmt.Errorf("load the restored state: %w", err)
		}
		options.Machine.Publish()
		commands, err = options.Commands(lineage)
		return err
	})
	return commands, err
}
