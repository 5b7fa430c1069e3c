package ledger

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
)

// Backup writes this replica's applied state, with all its history, while the
// log goes on. It works without a majority, so that a last survivor can be
// saved; call Barrier first to be sure that the backup is up to date.
func (l *Ledger) Backup(ctx context.Context, w io.Writer) error { return l.export(ctx, w, nil) }

func (l *Ledger) export(ctx context.Context, w io.Writer, have holdings) error {
	r := l.replica.Load()
	return r.read(func(v *view) error {
		header := imageHeader{label: label{formatVersion, l.cfg.Cluster}, Term: l.Status().Term}
		return writeImage(haltingWriter{haltingWriter{w, ctx}, r.life}, v, header, have)
	})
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

// Restore writes, from a backup, the data folder of one member of a cluster
// that is founded anew. The folder must hold no data. The other members start
// with empty folders, or with copies of this one; the cluster serves once all
// its voters are up. Replicas from before the restore are ignored, and never
// become members again until their folders are emptied.
func Restore(dir string, backup io.Reader, options RestoreOptions) error {
	image, err := openImage(bufio.NewReader(backup), options.Cluster)
	if err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	if options.Members == nil {
		options.Members = image.header.Head.Roster.Members
	}
	if err := checkMembers(options.Members); err != nil {
		return err
	}
	f, err := openFolder(options.FS, dir, options.Cluster)
	if err != nil {
		return err
	}
	defer f.lock.Close()
	if f.has(storeName) {
		return fmt.Errorf("%s already holds data: move it away first", dir)
	}
	if err := f.fs.RemoveAll(f.path(restoringName)); err != nil {
		return err
	}
	s, err := openStore(f, restoringName, slog.New(slog.DiscardHandler))
	if err == nil {
		if err = s.fs.await(func() error { return s.refound(image, options) }); s.fs.failed.Err() == nil {
			err = errors.Join(err, s.close())
		}
	}
	if err != nil {
		return errors.Join(err, f.fs.RemoveAll(f.path(restoringName)))
	}
	return f.rename(restoringName, storeName)
}

func (s *store) refound(image *imageReader, options RestoreOptions) error {
	install, err := s.stage(image)
	if err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	if err := s.commit(install, false); err != nil {
		return err
	}
	commands, err := s.restoreCommands(options)
	if err != nil {
		return err
	}
	t := s.begin()
	for _, command := range commands {
		if _, err := options.Machine.Apply(t, command); t.outcome(err) != nil {
			return fmt.Errorf("apply a command to the restored state: %w", t.outcome(err))
		}
	}
	// A lineage counts restores in its top 16 bits. The rest is a digest of the
	// first state, so that folders which were restored differently do not mix.
	if err := json.NewEncoder(image.digest).Encode([]any{options.Members, commands}); err != nil {
		return err
	}
	lineage := (image.header.Head.Lineage>>48+1)<<48 | binary.BigEndian.Uint64(image.digest.Sum(nil))>>16
	return s.found(t.batch, lineage, options.Members)
}

func (s *store) restoreCommands(options RestoreOptions) (commands [][]byte, err error) {
	if options.Commands == nil {
		return nil, nil
	}
	err = s.read(func(v *view) error {
		if err := options.Machine.Load(v); err != nil {
			return fmt.Errorf("load the restored state: %w", err)
		}
		options.Machine.Publish()
		commands, err = options.Commands(v)
		return err
	})
	return commands, err
}
