package samplefile

import "os"

// A File is made by its first write. Its first failure ends it: after a failed sync the
// system may have dropped some of it though a later sync succeeds, and frames make no sense without those before.
type File struct {
	Path string

	file    *os.File
	dirty   bool // it has frames that are not synced
	synced  bool // it has some that are
	failure error
}

// Write appends some frames, which must not be used again. It reports whether it has made the file, whose folder then needs a sync.
func (f *File) Write(frames Frames) (made bool) {
	if f.file == nil && f.failure == nil && len(frames) > 0 {
		f.file, f.failure = os.OpenFile(f.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		made = f.failure == nil
	}
	for _, frame := range frames {
		if f.failure == nil {
			_, f.failure = f.file.Write(finish(*frame))
		}
		f.dirty = true
		spareFrames.Put(frame)
	}
	return made
}

// Sync gives the file to sync, if anything has been written since it last did. It returns any failure to write that, too.
func (f *File) Sync(sync func(*os.File) error) error {
	if !f.dirty {
		return nil
	}
	if f.failure == nil {
		f.failure = sync(f.file)
	}
	f.dirty, f.synced = false, f.synced || f.failure == nil
	return f.failure
}

// Failed reports whether the file can take no more.
func (f *File) Failed() bool { return f.failure != nil }

// End closes the file, and reports whether it is on the disk. It deletes one of which nothing was synced.
func (f *File) End() (exists bool) {
	if f.file == nil {
		return false
	}
	f.file.Close()                              // What matters of it has been synced.
	return f.synced || os.Remove(f.Path) != nil // A disk that keeps failing would get a file for each write.
}
