package state

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// One Track for a storm's 50,000 incidents would hold up the windows for seconds, and take hundreds of megabytes on every voter.
// So it is cut into parts, which are first all stored, and then applied one by one. The last is the Track itself, without its changes.
// Once that is stored, nothing else can be tracked until some leader has applied them all. So each change is still made once.

// PartChanges is how many changes a part has, or a little more.
const PartChanges = 512

const tableTrackParts table = "incident/t/" // by index

var keyTrackParts = []byte("incident/track-parts")

// trackParts says how far the parts have come. The zero value says that there are none.
type trackParts struct {
	Upload  uint64 `json:"upload"`
	Stored  uint64 `json:"stored"`
	Applied uint64 `json:"applied"`
	// Whole says that the last is stored.
	Whole bool `json:"whole"`
}

// StorePart stores one. The first drops those of an upload that was given up.
type StorePart struct {
	Upload uint64 `json:"upload"`
	Index  uint64 `json:"index"`
	Last   bool   `json:"last,omitempty"`
	// Absorb has incidents that earlier parts have merged into others.
	Absorb []incident.ID `json:"absorb,omitempty"`
	track  []byte        // encoded
}

// Kind implements Command.
func (*StorePart) Kind() Kind { return 3160 }

func (p *StorePart) bulk() *[]byte { return &p.track }

func (p *StorePart) decode() (*Track, error) {
	command, err := Decode(p.track)
	if track, is := command.(*Track); is {
		return track, nil
	}
	return nil, Refusal(fmt.Sprintf("part %d is no Track: %v", p.Index, err))
}

func (p *StorePart) apply(c *change) ([]byte, error) {
	var parts trackParts
	if err := load(c.tx, keyTrackParts, &parts); err != nil {
		return nil, err
	}
	follows := p.Upload == parts.Upload && p.Index == parts.Stored
	if parts.Whole || p.Index > 0 && !follows {
		return refuse("another leader's changes to the incidents have come first")
	}
	if p.Last {
		track, err := p.decode()
		if err == nil {
			_, err = track.follows(c)
		}
		if err != nil {
			return nil, err
		}
	}
	if p.Index == 0 {
		c.dropParts(parts)
	}
	encoded, err := Encode(p)
	c.tx.Set(tableTrackParts.key(p.Index), encoded)
	return nil, errors.Join(err, c.save(keyTrackParts, trackParts{Upload: p.Upload, Stored: p.Index + 1, Whole: p.Last}))
}

func (c *change) dropParts(parts trackParts) {
	for index := parts.Applied; index < parts.Stored; index++ {
		c.tx.Delete(tableTrackParts.key(index))
	}
	c.tx.Delete(keyTrackParts)
}

// ApplyPart applies one, if it is the next. Even if that is refused, the part is gone.
type ApplyPart struct {
	Upload uint64 `json:"upload"`
	Index  uint64 `json:"index"`
}

// Kind implements Command.
func (*ApplyPart) Kind() Kind { return 3161 }

func (a *ApplyPart) apply(c *change) ([]byte, error) {
	var parts trackParts
	if err := load(c.tx, keyTrackParts, &parts); err != nil {
		return nil, err
	}
	if !parts.Whole || a.Upload != parts.Upload || a.Index != parts.Applied {
		return refuse("part %d of the changes to the incidents is not the next", a.Index)
	}
	stored, err := c.tx.Get(tableTrackParts.key(a.Index))
	if err != nil {
		return nil, err
	}
	stored = slices.Clone(stored)
	c.tx.Delete(tableTrackParts.key(a.Index))
	parts.Applied++
	if parts.Applied == parts.Stored {
		c.tx.Delete(keyTrackParts)
	} else if err := c.save(keyTrackParts, parts); err != nil {
		return nil, err
	}
	command, err := Decode(stored)
	part, is := command.(*StorePart)
	if !is { // A backup could not read it.
		return refuse("part %d of the changes to the incidents is lost: %v", a.Index, err)
	}
	return part.run(c)
}

func (p *StorePart) run(c *change) ([]byte, error) {
	track, err := p.decode()
	if err != nil {
		return nil, err
	}
	if p.Last {
		return track.apply(c)
	}
	changes, _, _, err := track.decode(c.head.Current.Inventory.Len())
	if err != nil {
		return refuse("the incidents of window %d: %v", track.Window, err)
	}
	for n := 0; n < len(changes) && err == nil; n++ {
		err = track.track(c, changes[n], &track.Changes[n])
	}
	if track.Mute != nil && err == nil {
		_, err = track.Mute.apply(c)
	}
	for _, id := range p.Absorb {
		if failed := c.absorb(id, track.Window); !errors.Is(failed, ErrNoIncident) {
			err = errors.Join(err, failed)
		}
	}
	return nil, err
}

// PartsToApply returns the commands that are left of an upload that is whole. Nothing can be tracked before them.
func (s *Store) PartsToApply() ([]Command, error) {
	return view(s, func(r raftlog.Reader) (commands []Command, _ error) {
		var parts trackParts
		err := load(r, keyTrackParts, &parts)
		for index := parts.Applied; parts.Whole && index < parts.Stored; index++ {
			commands = append(commands, &ApplyPart{parts.Upload, index})
		}
		return commands, err
	})
}

// InParts yields the commands that store a Track's parts. The Track has all but its changes. PartsToApply gives the rest.
func (t *Track) InParts(changes []incident.Change) iter.Seq2[Command, error] {
	return func(yield func(Command, error) bool) {
		upload, index := rand.Uint64(), uint64(0)
		for part, track := range t.parts(changes) {
			var err error
			part.Upload, part.Index = upload, index
			part.track, err = Encode(track)
			index++
			if !yield(part, err) {
				return
			}
		}
	}
}

// parts keeps an incident's changes and marks together, or one that opens under a silence could page.
func (t *Track) parts(changes []incident.Change) iter.Seq2[*StorePart, *Track] {
	return func(yield func(*StorePart, *Track) bool) {
		lastChange, merged := map[incident.ID]int{}, []incident.ID(nil)
		for n := range changes {
			lastChange[changes[n].Incident.ID] = n
			if slices.Contains(changes[n].Events, incident.EventMerged) {
				merged = append(merged, changes[n].Incident.ID)
			}
		}
		marksAfter, unchanged := map[int][]incident.MuteMark{}, []incident.MuteMark(nil)
		last := *t
		if t.Mute != nil {
			last.Mute = &Mute{At: t.Mute.At}
			for _, mark := range t.Mute.Marks {
				if n, changed := lastChange[mark.Incident]; changed {
					marksAfter[n] = append(marksAfter[n], mark)
				} else {
					unchanged = append(unchanged, mark)
				}
			}
		}
		partOf := func(changes []incident.Change, marks []incident.MuteMark) *Track {
			part := NewTrack(t.After, t.Window, changes)
			if len(marks) > 0 {
				part.Mute = &Mute{At: t.Mute.At, Marks: marks}
			}
			return part
		}
		for from := 0; from < len(changes); {
			to, marks := min(from+PartChanges, len(changes)), []incident.MuteMark(nil)
			for n := from; n < to; n++ {
				to, marks = max(to, lastChange[changes[n].Incident.ID]+1), append(marks, marksAfter[n]...)
			}
			if !yield(new(StorePart), partOf(changes[from:to], marks)) {
				return
			}
			from = to
		}
		for ids := range slices.Chunk(merged, PartChanges) {
			if !yield(&StorePart{Absorb: ids}, partOf(nil, nil)) {
				return
			}
		}
		for marks := range slices.Chunk(unchanged, PartChanges) {
			if !yield(new(StorePart), partOf(nil, marks)) {
				return
			}
		}
		yield(&StorePart{Last: true}, &last)
	}
}
