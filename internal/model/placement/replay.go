package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/paged"
	"github.com/quorvet/quorvet/internal/support/varints"
)

// A Replay is After in steps. It takes in differences one after another, and puts the committees' lists in order once, at the end.
type Replay struct {
	base       *Epoch
	heading    *Epoch // of the last difference
	collectors []Collector
	committees []Committee
	inventory  *topology.Amendment
	homes      paged.List[uint32]
	// traffic has, by committee, the lines that have come or gone.
	traffic                    map[uint32][]uint32
	seatsChanged, linesChanged bool

	// waiting has the differences that are yet to be opened.
	waiting [][]byte
	// in reads the one at hand. It has come to a section, of which so many items are left.
	in      *varints.Reader
	section section
	left    int
	// issued is how many ids there were before it, and line and place are the last that it has named.
	issued, line, place uint32
}

// A section is a list in a difference.
type section int

const (
	noSection section = iota
	placesSection
	namesSection
	linesSection
)

// Replay starts one.
func (e *Epoch) Replay(differences ...[]byte) *Replay {
	return &Replay{
		base: e, heading: e, collectors: e.Collectors, committees: slices.Clone(e.Committees),
		inventory: e.Inventory.Amend(), homes: e.homeIndex().Fork(), traffic: map[uint32][]uint32{}, waiting: differences,
	}
}

// Advance does about the work of so many lines. It returns nil until it has the epoch, and must not be called after that or an error.
func (r *Replay) Advance(lines int) (*Epoch, error) {
	for lines > 0 && (r.section != noSection || len(r.waiting) > 0) {
		work, err := r.takeNext()
		if err != nil {
			return nil, fmt.Errorf("damaged difference from epoch %d: %w", r.heading.Number, err)
		}
		lines -= work
	}
	for c, changed := range r.traffic {
		if lines <= 0 {
			break
		}
		r.relist(c, changed)
		lines -= len(changed) + len(r.committees[c].Lines)/32
	}
	if lines <= 0 {
		return nil, nil
	}
	next := r.finish()
	if !r.linesChanged {
		next.Inventory = r.base.Inventory
	}
	if r.seatsChanged {
		return next, next.check()
	}
	next.shareSeats(r.base)
	return next, next.checkRule()
}

// takeNext reads one item, and returns as how many lines that counts.
func (r *Replay) takeNext() (work int, _ error) {
	const placeWork = 8
	d, v := r.in, r.inventory
	switch {
	case r.section == noSection:
		data := r.waiting[0]
		r.waiting = r.waiting[1:]
		return 1, r.open(data)
	case d.Failed() || r.left == 0 && r.section == linesSection:
		r.section = noSection
		return 0, d.End()
	case r.left == 0:
		r.section, r.left = r.section+1, d.Count()
		return 0, nil
	}
	r.left--
	switch r.section {
	case placesSection:
		v.ReadPlace(d)
		return placeWork, nil
	case namesSection:
		v.Issue(string(d.Take(d.Number(topology.MaxNameLength))))
		r.linesChanged = true
	default:
		r.line += uint32(d.Number(topology.MaxLines))
		home := uint32(d.Number(len(r.committees))) - 1
		r.place = d.Step(r.place, v.PlaceCount())
		if int(r.line) >= v.Len() || r.line < r.issued && !v.Active(r.line) {
			d.Fail()
		}
		if !d.Failed() {
			r.takeLine(r.line, home, r.place)
		}
	}
	return 1, nil
}

// open reads a difference up to its first section.
func (r *Replay) open(data []byte) error {
	header, d, err := openDifference(data)
	switch {
	case err != nil:
		return err
	case BaseOf(data) != r.heading.Number || header.Epoch.Number <= r.heading.Number:
		return fmt.Errorf("it leads from epoch %d to %d", BaseOf(data), header.Epoch.Number)
	case !header.Collectors.fits(len(r.collectors)) || !header.Committees.fits(len(r.committees)):
		return errors.New("it drops a collector or a committee")
	}
	before := r.heading
	r.heading = header.Epoch
	r.takeSeats(header)
	if !r.heading.IsEdit() {
		forgetEdits(r.committees)
	} else if r.heading.Rule.Cut() != before.Rule.Cut() { // Every collector must be told.
		for c := range r.committees {
			r.revise(uint32(c))
		}
	}
	d.Fill(r.heading.key[:])
	r.in, r.section, r.left = d, placesSection, d.Count()
	r.issued, r.line, r.place = uint32(r.inventory.Len()), 0, 0
	return nil
}

func (r *Replay) takeSeats(header differenceHeader) {
	if len(header.Collectors.Items)+len(header.Committees.Items) == 0 {
		return
	}
	if !r.seatsChanged {
		r.collectors, r.seatsChanged = slices.Clone(r.collectors), true
	}
	r.collectors = append(r.collectors, make([]Collector, header.Collectors.Length-len(r.collectors))...)
	for id, collector := range header.Collectors.Items {
		r.collectors[id] = collector
	}
	r.committees = append(r.committees, make([]Committee, header.Committees.Length-len(r.committees))...)
	for c, committee := range header.Committees.Items {
		committee.Lines = r.committees[c].Lines
		r.committees[c] = committee
	}
}

func (r *Replay) takeLine(line, home, place uint32) {
	v, was, edit := r.inventory, r.homes.At(line)-1, r.heading.IsEdit()
	r.linesChanged = r.linesChanged || home == nowhere || place != v.PlaceIndex(line)
	life, now := v.Life(line), cmp.Or(r.heading.Edit.Epoch, r.heading.Number)
	if v.Put(line, place); home == nowhere {
		v.Retire(line)
		life.Until = now
	}
	if was == nowhere {
		life.From = now
	}
	v.SetLife(line, life)
	r.homes.Set(line, home+1)
	for _, c := range [2]uint32{was, home} {
		if c == nowhere {
			continue
		}
		if was != home {
			r.traffic[c] = append(r.traffic[c], line)
		}
		if edit {
			r.revise(c).note(line, was == nowhere, home == nowhere)
		}
	}
}

func (r *Replay) revise(c uint32) *ListEdit { return r.committees[c].revise(r.heading) }

// relist makes a committee's list agree with the homes of the lines that have come or gone.
func (r *Replay) relist(c uint32, lines []uint32) {
	slices.Sort(lines)
	committee := &r.committees[c]
	committee.Lines = lineset.Xor(committee.Lines, slices.DeleteFunc(slices.Compact(lines), func(line uint32) bool {
		_, had := slices.BinarySearch(committee.Lines, line)
		return had == (r.homes.At(line) == c+1)
	}))
	delete(r.traffic, c)
}

func (r *Replay) finish() *Epoch {
	e := r.heading
	e.Inventory, e.Collectors, e.Committees = r.inventory.Done(), r.collectors, r.committees
	e.linesOnce.Do(func() { e.homeOf = r.homes })
	return e
}
