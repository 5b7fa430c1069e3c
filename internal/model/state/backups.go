package state

import (
	"io"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// A Backup is what one file holds.
type Backup struct {
	raftlog.Contents
	// It has the windows from Oldest to Latest, and its cluster kept so many.
	Oldest    int64 `json:"oldest"`
	Latest    int64 `json:"latest"`
	Retention int64 `json:"retention"`
}

// InspectBackup checks that a backup is as it was written.
func InspectBackup(file io.Reader) (b Backup, err error) {
	b.Contents, err = raftlog.Inspect(file, string(keySetup), string(keyChain))
	for key, value := range b.Values {
		if err == nil {
			err = decodeValue([]byte(key), value, &b)
		}
	}
	return b, err
}

// Includes reports whether a backup has all that an older one does, but for what a steady retention has expired.
// A retention that was shortened in between, perhaps by a slip, may have left the older file as the only copy of much more.
func (b Backup) Includes(older Backup) bool {
	kept := max(older.Retention, older.Latest-older.Oldest+1) // A shorter one may have been set just before it was taken.
	steady := older.Retention > 0 && b.Oldest <= b.Latest-kept+1
	return b.Contents.Includes(older.Contents) && (b.Oldest <= older.Oldest || steady)
}
