package raftlog

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
	"github.com/quorvet/quorvet/internal/support/volatile"
)

// Member is one replica of the log. Its ID is at least 1.
type Member = core.Member

// Config describes one replica.
type Config struct {
	// Dir is the data folder. It is made if it is missing.
	Dir string
	// Cluster is the cluster's id. A disk or a peer of another cluster is refused.
	Cluster string
	ID      uint64
	// Members are the first members of a new cluster. For a replica with an
	// empty disk they are the seeds that it asks for the current members.
	// A joiner lists itself too, so that it can be answered before it is added.
	Members []Member
	// TokenPath names the one-use file that lets an empty disk found a
	// cluster. Open removes it. It is not looked up through FS.
	TokenPath string
	// MembersPath, if set, names a file outside Dir in which the latest members are kept, so
	// that an old or empty disk knows whom to ask. It is not looked up through FS.
	MembersPath string
	// Removed, if set, says that a replica is known to have left for good. It is first called after LoadOutline or else Machine.Load, and must not block.
	Removed func(id uint64) bool
	Machine Machine
	// LoadOutline, if set, is called by Open in place of Machine.Load, for the little that Removed, Dial and the caller of Serve need.
	// Run then loads the machine while the guard runs. After an outage that needs every voter, so the slowest would otherwise hold up all.
	LoadOutline func(Reader) error
	// Dial opens an authenticated connection, which the member passes to its Serve.
	Dial func(context.Context, Member) (net.Conn, error)
	// Busy, if set, says that an election would delay urgent work. A leader that fails meanwhile is
	// replaced sooner. A replica that starts may cause one, and waits up to 2 s for the leader not to be busy.
	// At other times a commit takes under half the messages, and followers hear of it one trip later. It must not block.
	Busy func() bool
	// Patience, if set, says how much longer than usual the work in hand may keep a replica silent. It must not block.
	Patience func() time.Duration
	// FS holds Dir. Nil means the operating system's.
	FS vfs.FS
	// Memory, if set, outlives the process but not the machine's run. With it a restart can prove that its disk has lost nothing.
	Memory volatile.Cell
	// Pipe makes a pipe that is read in turn with the sockets. Nil means the operating system's.
	Pipe   func() (io.ReadCloser, io.WriteCloser, error)
	Logger *slog.Logger

	// stillTables stops compactions in the background, for tests that damage a chosen table.
	stillTables bool
}

// The phases that Status reports.
const (
	PhaseRecovering = "recovering"  // waiting for voters to answer the recovery polls
	PhaseCatchingUp = "catching-up" // fetching what the others have committed
	PhaseServing    = "serving"
	PhaseOutside    = "not-a-member" // not added yet, or removed
	PhaseSuperseded = "superseded"   // from before the cluster was restored
	PhaseStopped    = "stopped"
)

// Status is what a replica knows of itself. Its slices must not be changed.
type Status struct {
	// Serving says that the replica has caught up since it started.
	Serving bool
	Phase   string
	// Leader is 0 while none is known.
	Leader, Term, Applied uint64
	// Vote is the candidate that the replica supports in Term, or 0.
	Vote uint64
	// WaitingFor lists the voters whose silence holds up recovery.
	WaitingFor []uint64
	Members    []Member
	// Apart says that the cluster is known to be other replicas: this one is no member, or has just heard from a later restore.
	Apart bool
	// Damaged says that a corrupt block was found and is not yet repaired.
	Damaged bool
	// Full says, on a leader, that every majority needs a voter which has only its reserve left. The caller must then propose little.
	Full bool
}

var (
	// ErrNotLeader says that nothing was committed, or ever will be, because this replica does not lead.
	ErrNotLeader = core.ErrNotLeader
	// ErrOutcomeUnknown says that leadership ended first, and the next leader was not heard in time: the proposal may yet commit, or never.
	ErrOutcomeUnknown = errors.New("leadership was lost before the outcome was known")
	// ErrRecovering says that the replica has not caught up since it started.
	ErrRecovering = errors.New("this replica is recovering")
	// ErrDamaged says that a read met a corrupt block. Another replica can answer it.
	ErrDamaged = errors.New("this replica's disk is damaged")
	// ErrLost says that a restore did not bring back what was asked for. No replica can answer.
	ErrLost = errors.New("it was lost in a restore")
	// ErrForked says that Run has set the store aside. The caller must forget all that it has read from the log, and may open it again.
	ErrForked = errors.New("this replica's disk is from before the cluster grew, and has run without the newer members")
	// ErrStopped says that Run has returned.
	ErrStopped = errors.New("the log has stopped")
	// ErrSwamped is for a Dial to wrap if it connected, and ran out of time in the handshake. The next is given longer.
	ErrSwamped = mesh.ErrSwamped
)

// RestoreOptions describes a cluster that is founded anew from a backup.
type RestoreOptions struct {
	// Cluster must be the id of the cluster that the backup came from.
	Cluster string
	// ID, if set, names the member whose folder this is. It must be a voter of the new cluster.
	ID uint64
	// Members are those of the new cluster. Nil keeps the backup's, or the last known if they have changed much.
	Members []Member
	// Listed is Config.Members, which may be later than the backup's.
	Listed []Member
	// Lacking, if set, is told what the backup lacks, before Commands is called.
	Lacking func(Contents)
	// Chosen, if set, is told the members of the new cluster.
	Chosen func([]Member)
	// Removed, if set, says which of those must be left out.
	Removed func(id uint64) bool
	// MembersPath is as in Config. The new lineage is later than the one that it names.
	MembersPath string
	// Machine is loaded with the backup's state, and applies Commands to it.
	Machine Machine
	// Commands is called with the new lineage, once Machine is loaded. It may be nil.
	Commands func(lineage uint64) ([][]byte, error)
	// FS holds the data folder. Nil means the operating system's.
	FS vfs.FS
}
