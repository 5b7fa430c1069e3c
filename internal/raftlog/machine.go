package raftlog

import "iter"

// Stream names one append-only sequence of items. Streams hold history: an
// item never changes, so a replica that is behind fetches only those it lacks.
type Stream byte

// Reader is a consistent view of the applied state. The slices that it
// returns belong to the caller; those passed to a callback do not outlive it.
// A read of items that reaches a Gap returns it as its error, except in a Machine's Load and Apply.
type Reader interface {
	// Get returns a key's value, or nil if it has none.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [from, to) in order, or in reverse, until visit returns false.
	// A nil to means the end.
	Scan(from, to []byte, reverse bool, visit func(key, value []byte) bool) error
	// Item returns one item of a stream, or nil if there is none.
	Item(stream Stream, seq uint64) ([]byte, error)
	// Trimmed returns the seq below which a stream's items have been dropped, or 0.
	Trimmed(stream Stream) (uint64, error)
	// Gaps returns, in order, the items that a restore could not bring back.
	Gaps(stream Stream) ([]Gap, error)
	// Items visits the items in [from, to) in order, or in reverse, until visit returns false.
	Items(stream Stream, from, to uint64, reverse bool, visit func(seq uint64, value []byte) bool) error
}

// Tx gathers the effects of commands. It reads its own writes, and is stored
// atomically with the log position that it reflects.
type Tx interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// Append adds an item. Its seq must exceed all earlier ones of the stream; gaps are allowed.
	Append(stream Stream, seq uint64, value []byte)
	// Trim drops a stream's items below seq.
	Trim(stream Stream, seq uint64)
	// Tidy runs work that only trims. A corrupt block ends that work, but not the command,
	// so the replica keeps those items, and its disk until the peers can spare it.
	Tidy(work func(Tx) error) error
	// WithGaps reads as readers outside a command do: an item that a backup lacked gives ErrLost, where the Tx itself has none.
	WithGaps() Reader
}

// Machine gives the log's commands their meaning. Its methods are never called concurrently.
type Machine interface {
	// Load replaces whatever the machine holds in memory. It is called at the
	// start, and whenever the stored state was replaced by a peer's.
	Load(Reader) error
	// Apply runs one command that a majority has durably committed. It must be
	// deterministic. A command that is refused says so in its result: an error
	// means that this replica cannot go on.
	Apply(tx Tx, command []byte) (result []byte, err error)
	// Publish says that all that was loaded or applied so far can be read. It
	// is called before the Propose and Barrier calls that wait for it return.
	Publish()
}

// Holder is a Machine that keeps some items in memory, since it cannot be loaded without them. They are then safe from a corrupt block.
type Holder interface {
	// Held yields those in [from, to), in order. It may be called at any time.
	Held(stream Stream, from, to uint64) iter.Seq2[uint64, []byte]
}

// KeyHolder is a Machine that can write a range of its keys again from memory. Those are then safe from a corrupt block too.
type KeyHolder interface {
	// HeldKeys gives every key in [from, to), with a value that loads as the stored one does. Nothing is applied meanwhile.
	HeldKeys(give func(key, value []byte)) (from, to []byte, err error)
}

// Sparer is a Machine that can be restored without some of its keys. Otherwise keys that no replica can read fail a backup.
type Sparer interface {
	// Spares reports whether that is so of all the keys in a range.
	Spares(LostKeys) bool
}

// Mirrorer is a Machine whose keys are few, outside some ranges. Each replica keeps a copy of those few in memory, safe from a corrupt block.
type Mirrorer interface {
	// Unmirrored yields the start and the end of each such range.
	Unmirrored() iter.Seq2[string, string]
}

// LostKeys is a range of a machine's keys that a backup could not read, from From up to but not including To. An empty To is the end.
type LostKeys struct {
	From []byte `json:"from"`
	To   []byte `json:"to"`
}
