package state

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Programs edit the inventory many times a second, so these requests have a guard and a record of their own.
// One overtakes another only if both set the same aspect of a line. And an operator's edits make one event in tallyPeriod.
//
// A large edit is slow enough to be overtaken on every try. So a repeat also names the position of its first try, and
// takes effect as if it had come before the edits that were sent after that: it leaves alone what they have set.

// streamEdited has, by the count of operators' commands, each edit that a position can still precede:
// the count that its sender had seen, in 8 bytes, and its LineKeys or claimChunks.
const streamEdited raftlog.Stream = 32

var keyTallies = []byte("tallies")

const tallyPeriod = 10 * time.Minute

// Aspects are the parts of a line that can be edited apart.
type Aspects byte

// The aspects. Adding or retiring a line concerns them all.
const (
	PlaceAspect Aspects = 1 << iota
	AddressAspect
	PingLimitAspect
	LabelsAspect
	AllAspects Aspects = 1<<iota - 1
)

// LineKeys has lineKeySize bytes for each line of an edit: two sets of Aspects in the first, and then the hash of its name.
// The hash is long because a repeat would leave out the change of a line that shared it with a newer edit's.
// A line's key may be followed by keys with no aspects, one for each of its labels and other parts that the edit sets.
type LineKeys []byte

const lineKeySize = 8

type lineHash uint64

func hashLine(name string) lineHash {
	sum := sha256.Sum256([]byte(name))
	return lineHash(binary.LittleEndian.Uint64(sum[:]) >> 8)
}

// A LineClaim is what an edit asks of a line.
type LineClaim struct {
	// Sets are the aspects whose values it replaces.
	Sets Aspects
	// Firm are those that it cannot leave out. A newer edit of some labels, say, need not replace a change of others.
	// One that is firm but not set is carried along as the edit finds it.
	Firm Aspects
}

// These claims set nothing, so no older edit leaves anything out for them. They overtake one that was held up.
var (
	// Retiring is the claim of a retirement.
	Retiring = LineClaim{Firm: AllAspects}
	// PassingOver is that of a put on an absent line, which it may not add.
	PassingOver = LineClaim{Firm: PlaceAspect}
)

// Carrying returns the claim of an edit that adds a line or brings it back. The line keeps all that the edit does not name.
func Carrying(named Aspects) LineClaim { return LineClaim{Sets: named | PlaceAspect, Firm: AllAspects} }

func (c LineClaim) concerns() Aspects { return c.Sets | c.Firm }

// Len returns the number of keys.
func (k LineKeys) Len() int { return len(k) / lineKeySize }

// Add returns the keys with one more.
func (k LineKeys) Add(name string, claim LineClaim) LineKeys {
	return binary.LittleEndian.AppendUint64(k, claim.key(hashLine(name)))
}

func (c LineClaim) key(hash lineHash) uint64 { return uint64(hash)<<8 | uint64(c.Firm<<4|c.Sets) }

// A keyedLine is one line of LineKeys.
type keyedLine struct {
	hash lineHash
	LineClaim
	parts LineKeys
}

func (k LineKeys) first() lineHash { return lineHash(binary.LittleEndian.Uint64(k) >> 8) }

func (k LineKeys) all(yield func(keyedLine) bool) {
	for len(k) >= lineKeySize {
		end := lineKeySize
		for end+lineKeySize <= len(k) && k[end] == 0 {
			end += lineKeySize
		}
		if !yield(keyedLine{k.first(), claimIn(k[0]), k[lineKeySize:end]}) {
			return
		}
		k = k[end:]
	}
}

func claimIn(first byte) LineClaim {
	return LineClaim{Sets: Aspects(first) & AllAspects, Firm: Aspects(first) >> 4}
}

// Claims are LineKeys as ascending numbers. A map of millions would take four times the room.
type Claims []uint64

// Sorted returns a copy.
func (k LineKeys) Sorted() Claims {
	keys := make(Claims, len(k)/lineKeySize)
	// Hashes are spread evenly, so their first bits nearly sort them.
	shift := 64 - bits.Len(uint(min(len(keys)/64, 1<<14-1)))
	ends := make([]int, 1<<(64-shift)+1)
	for i := range keys {
		ends[1+binary.LittleEndian.Uint64(k[i*lineKeySize:])>>shift]++
	}
	for i := range ends[1:] {
		ends[i+1] += ends[i]
	}
	for i := range keys {
		key := binary.LittleEndian.Uint64(k[i*lineKeySize:])
		keys[ends[key>>shift]] = key
		ends[key>>shift]++
	}
	from := 0
	for _, end := range ends {
		slices.Sort(keys[from:end])
		from = end
	}
	return keys
}

func (k Claims) of(line lineHash) LineClaim {
	if at, _ := slices.BinarySearch(k, uint64(line)<<8); at < len(k) && lineHash(k[at]>>8) == line {
		return claimIn(byte(k[at]))
	}
	return LineClaim{}
}

type firstTryKey struct{}

// WithFirstTry returns the context of a request that is sent again, and had a position when it was first sent.
func WithFirstTry(ctx context.Context, first Position) context.Context {
	return context.WithValue(ctx, firstTryKey{}, first)
}

// IsRepeat reports whether ctx is from WithFirstTry.
func IsRepeat(ctx context.Context) bool { return firstTryOf(ctx) != nil }

func firstTryOf(ctx context.Context) *uint64 {
	if first, repeat := ctx.Value(firstTryKey{}).(Position); repeat {
		return &first.Command
	}
	return nil
}

type editedKey struct{}

// WithEdited returns the context of a request that edits the lines with those keys.
func WithEdited(ctx context.Context, lines LineKeys) context.Context {
	return context.WithValue(ctx, editedKey{}, lines)
}

func editedBy(ctx context.Context) LineKeys {
	lines, _ := ctx.Value(editedKey{}).(LineKeys)
	return lines
}

// newerEdits has, by line, the aspects that the command at hand must leave alone.
type newerEdits map[lineHash]Aspects

// someLabels marks a line of newerEdits whose labels are there one by one.
const someLabels = AllAspects + 1

func (n newerEdits) addLabels(line keyedLine) {
	n[line.hash] |= someLabels
	for key := range slices.Chunk(line.parts, lineKeySize) {
		n[key.first()] = LabelsAspect
	}
}

// order compares an edit with those, up to a count, that its sender had not seen. It fails with ErrOvertaken unless it can go before them.
//
// It can go before only those whose senders had seen more than its first try. Any other may be an older
// request of the same sender that was held up, and must not win.
func (g *guarded) order(r raftlog.Reader, claims Claims, through uint64) (newerEdits, error) {
	from := g.Seen.Command
	if g.FirstTry != nil {
		from = min(from, *g.FirstTry)
	}
	newer, overtaken := newerEdits{}, false
	var unread error
	err := r.Items(streamEdited, from+1, through+1, false, func(count uint64, edit []byte) bool {
		yields, unseen := g.FirstTry != nil && binary.BigEndian.Uint64(edit) > from, count > g.Seen.Command
		if !yields && !unseen { // It may have millions of lines.
			return true
		}
		unread = claims.meeting(r, edit[8:], func(other keyedLine) bool {
			own := claims.of(other.hash)
			both := own.concerns() & other.concerns()
			if yields && both&LabelsAspect != 0 && len(other.parts) > 0 && own.Firm != AllAspects {
				newer.addLabels(other)
				both &^= LabelsAspect
			}
			if replaced := both & other.Sets &^ own.Firm; yields && replaced != 0 {
				newer[other.hash] |= replaced
				both &^= replaced
			}
			overtaken = overtaken || unseen && both != 0
			return !overtaken
		})
		return !overtaken && unread == nil
	})
	if err = cmp.Or(err, unread); overtaken {
		err = cmp.Or(err, error(ErrOvertaken))
	}
	return newer, err
}

func (n newerEdits) trimAll(lines *topology.Inventory, edits facts.Edits) facts.Edits {
	if len(n) == 0 {
		return edits
	}
	trimmed := make([]byte, 0, len(edits))
	for edit := range edits.All {
		n.trim(lines.Name(edit.Line), &edit.Patch)
		trimmed = facts.AppendEdit(trimmed, edit)
	}
	return facts.EditsIn(trimmed)
}

// trim takes out of a line's patch what newer edits have set.
func (n newerEdits) trim(line string, patch *facts.Patch) {
	set := n[hashLine(line)]
	if set&AddressAspect != 0 {
		patch.Address, patch.Since = nil, 0
	}
	if set&PingLimitAspect != 0 {
		patch.PingLimit = nil
	}
	if set&LabelsAspect != 0 {
		patch.Labels = nil
	}
	if set&someLabels != 0 {
		patch.Labels = slices.DeleteFunc(patch.Labels, func(l facts.Label) bool { return n[hashLine(partKey(line, l.Name))] != 0 })
	}
}

// noteEdited keeps the lines of the latest command, and drops those that no position in use can precede.
func (c *change) noteEdited(o *order, seen uint64, lines LineKeys) (err error) {
	c.tx.Append(streamEdited, o.Count, append(binary.BigEndian.AppendUint64(nil, seen), lines...))
	if !c.head.outlived(o.Edited) {
		return nil
	}
	c.tx.Trim(streamEdited, o.Edited.Command)
	if o.Claims > 0 {
		c.tx.Trim(streamClaims, o.Claims)
	}
	o.Edited = Position{Command: o.Count, Window: c.head.Last}
	o.Claims, err = c.claimsInUse(lines)
	return err
}

// A tally counts an operator's edits since one that made an event.
type tally struct {
	// Due is the window after which it makes the next.
	Due   int64     `json:"due"`
	Since time.Time `json:"since"`
	Last  time.Time `json:"last"`
	Edits int       `json:"edits"`
	Lines int       `json:"lines"`
	// Names has each line that the edits have named, once.
	Names []string `json:"names,omitempty"`
}

// with adds an edit.
func (t tally) with(act Act) tally {
	t.Last, t.Edits, t.Lines = act.At, t.Edits+1, t.Lines+act.Lines
	t.Names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Names, act.Names))))
	return t
}

func (t tally) event(by string) incident.Event {
	text := fmt.Sprintf("put %d more lines in %d edits since %s", t.Lines, t.Edits, t.Since.Format(time.RFC3339))
	return incident.Event{Type: incident.EventChanged, At: t.Last, By: by, Text: text, Detail: strings.Join(t.Names, ", ")}
}

// tallied counts an edit, unless it is its operator's first in a while, and so gets an event of its own.
func (c *change) tallied(act Act) (bool, error) {
	h := c.head
	t, running := h.tallies[act.By]
	if running {
		t = t.with(act)
	} else {
		t = h.newTally(act.At)
	}
	if event := t.event(act.By); len(event.Detail) >= maxDetail { // A full event comes early, so that no name is left out.
		if err := c.appendEvent(event); err != nil {
			return false, err
		}
		t = h.newTally(t.Last)
	}
	tallies := map[string]tally{}
	maps.Copy(tallies, h.tallies)
	tallies[act.By], h.tallies = t, tallies
	return running, c.save(keyTallies, tallies)
}

func (h *Head) newTally(since time.Time) tally {
	return tally{Due: h.Last + int64(tallyPeriod/h.Schedule.Window), Since: since}
}

// closeTallies makes an event of each tally that is due. One with no edits ends.
func (c *change) closeTallies() error {
	h := c.head
	for _, by := range slices.Sorted(maps.Keys(h.tallies)) {
		t := h.tallies[by]
		if h.Last < t.Due || h.Restored {
			continue
		}
		h.tallies = maps.Clone(h.tallies)
		if delete(h.tallies, by); t.Edits > 0 {
			h.tallies[by] = h.newTally(t.Last)
			if err := c.appendEvent(t.event(by)); err != nil {
				return err
			}
		}
		if err := c.save(keyTallies, h.tallies); err != nil {
			return err
		}
	}
	return nil
}
