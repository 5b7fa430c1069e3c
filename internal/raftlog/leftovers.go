package raftlog

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

const (
	tableSuffix    = ".sst"
	manifestPrefix = "MANIFEST-"
)

// removeLeftovers deletes the tables and manifests that a failed start has left. Pebble does so only once it has
// opened, and it writes tables in order to open. So on a full disk each start would use up whatever had been freed.
func (s *store) removeLeftovers(options *pebble.Options) error {
	desc, err := pebble.Peek(s.dir, s.fs)
	if err != nil || !desc.Exists {
		return nil //nolint:nilerr // There is no store yet, or Open will say what is wrong.
	}
	options = options.Clone()
	options.ReadOnly = true
	if s.db, err = pebble.Open(s.dir, options); err != nil {
		return err
	}
	live := liveTables(s.db)
	streams, _ := (&view{store: s, source: s.db}).streams() // Opening writes tables. If this fails, so will the machine's Load.
	for stream, b := range streams {
		s.oldest[stream].Store(b.first)
	}
	if err := errors.Join(s.checkChain(), s.db.Close()); err != nil {
		return err // The manifest of a store with a gap may omit tables that are worth keeping.
	}
	names, err := s.fs.List(s.dir)
	names = slices.DeleteFunc(names, func(name string) bool {
		ours := strings.HasSuffix(name, tableSuffix) || strings.HasPrefix(name, manifestPrefix)
		return !ours || live[name] || name == s.fs.PathBase(desc.ManifestFilename)
	})
	if err != nil || len(names) == 0 {
		return err
	}
	// A power cut must not bring back an earlier manifest, which may name them.
	manifest, err := s.fs.Open(desc.ManifestFilename)
	if err != nil {
		return err
	}
	if err := errors.Join(manifest.Sync(), manifest.Close(), syncDir(s.fs, s.dir)); err != nil {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.dir, name)))
	}
	return err
}
