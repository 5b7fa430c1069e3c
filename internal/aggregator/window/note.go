package window

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// note is all that aggregators tell each other about windows. Any note may be lost.
// One with neither a delivery nor a request is a heartbeat.
type note struct {
	// Decided is the last window whose set the sender has applied.
	Decided int64
	// Epoch is the newest whose first window the sender knows. It knew the epoch of each window that closed after EpochAt by that close, unless EpochAt is zero.
	Epoch   uint64
	EpochAt time.Time
	// Started is when the sender began to take reports.
	Started time.Time
	// Unheard says that the receiver's heartbeats have stopped coming.
	Unheard bool
	// Leader is the one that the sender is in touch with, or 0.
	Leader uint64
	// Leads is the sender's term if it is the leader, and Absent has the mergers that it finds silent. Only mergers need these.
	Leads  uint64
	Absent []absence
	// Stalled is the time of a leader's last commit, while it can make no other.
	Stalled time.Time
	// Silences goes with the heartbeats between replicas.
	Silences *silences
	// Complete is a leader's word on the addresses. Its revision is that of the whole state.
	Complete wire.Complete
	Delivery *delivery
	Request  *request
}

// delivery goes from a holder to the leader.
type delivery struct {
	reports.Key
	// Held has the seats that the holder has, for the committees in which that is news.
	Held  []reports.Pick
	Views []packedView
	// Arrived has the seats that are there in the committees which it does not deliver yet.
	Arrived []reports.Pick
	// Copies has the seats that are there as second copies, in the committees in which that is news.
	Copies []reports.Pick
	// Reports are those that a request fetched.
	Reports []reports.Batch
	// Unasked has the committees of missed windows in which a report has come between turns. A delivery with those has nothing else.
	Unasked []reports.Holding
	// Answers is the last call to which the holder has nothing to add. Held then has every wanted committee.
	Answers time.Time
	// None comes with the answer to a pull. It has the seats whose collectors have said that they have no report.
	None []reports.Pick
	// Over says that the holder has stopped waiting, with more reports than liars alone could have sent.
	Over bool
	// Deserted says that none of the holder's own committees had reported by the last cutoff, nor has yet.
	Deserted bool
}

// request goes from the leader to every holder. It stands until the window's late list is final.
type request struct {
	reports.Key
	// Call is the time of the leader's last call, if it has made one.
	Call time.Time
	// Pull says that the window is missed. Call then names the turn, and is zero once that is over.
	Pull  bool
	Wants []want
}

// want is what the leader lacks of one committee. Each mask has a bit for each seat.
type want struct {
	Committee int
	// Counted are the seats that are not excluded, and Merged those of the leader's view.
	Counted, Merged uint64
	// Ask are the collectors to ask for their reports, and Fetch the reports to send on as they are.
	Ask, Fetch uint64
	// Asker, if not 0, is the only aggregator to pull them.
	Asker uint64
}

// packedView is the merge of some of a committee's reports, as it is sent.
type packedView struct {
	reports.Pick
	Counted  uint64
	Degraded int
	// Provisional says that it lacks most of the collectors that report on links. It then rests on
	// JSON reports, which every owner gets, and the others are likely to be with another holder.
	Provisional bool
	// Awaited counts the seats that it lacks, of those that were punctual at its holder in the last window.
	Awaited int
	// Unsure is as in fdr.View.
	Unsure bool
	// Lists has the candidates with their levels (see [levelled]), and then the blind, off, undecided, contested and barely contested lines.
	// The last two are mostly the same as the list before, so each has only the lines in which it differs.
	Lists []byte
	// Possible has those lines of fdr.View in the form of the candidates, if there are any.
	Possible []byte
	// Places has each one's key in 8 bytes, and its level in 2.
	Places []byte
}

// view is a packedView, unpacked. Its lists ascend by position.
type view struct {
	seats                                    uint64
	degraded, awaited                        int
	provisional, unsure                      bool
	blind, undecided, contested, barely, off []uint32
	places                                   []fdr.PlaceCandidate
	candidates, possible                     levelled
	// weight is its size with two bytes for each level. Unlike its packed size, that is in proportion to the reports behind it.
	weight int
}

// unsettled reports whether the reports that a view lacks could make some line alert, or end its blindness.
func (v *view) unsettled() bool { return v.unsure || v.possible.len() > 0 }

// mergeBatch merges some of a committee's reports, while the rest of the awaited ones may still come.
func mergeBatch(active *state.ActiveEpoch, batch reports.Batch, counted, awaited uint64) (view packedView) {
	batch.Decode(active, func(reports []*fdr.Report) {
		lines := len(active.Committees[batch.Committee].Lines)
		view = pack(active.Merger, batch.Pick, counted, active.Merger.MergeAwaiting(lines, reports, count(awaited&^batch.Seats)))
	})
	return view
}

func pack(rule *fdr.Rule, pick reports.Pick, counted uint64, v fdr.View) packedView {
	p := packedView{Pick: pick, Counted: counted, Degraded: v.Degraded, Unsure: v.Unsure, Places: packPlaces(v.Places)}
	l := listings.Get().(*listing)
	defer listings.Put(l)
	l.fill(v.Candidates)
	roundPlentiful(rule, l.levels)
	l.packed = l.appendTo(l.packed[:0])
	for _, list := range [][]uint32{v.Blind, v.Off, v.Undecided, lineset.Xor(v.Undecided, v.Contested), lineset.Xor(v.Contested, v.BarelyContested)} {
		l.packed = lineset.AppendPacked(l.packed, list)
	}
	p.Lists = slices.Clone(l.packed)
	if len(v.Possible) > 0 {
		l.fill(v.Possible)
		l.packed = l.appendTo(l.packed[:0])
		p.Possible = slices.Clone(l.packed)
	}
	return p
}

// roundPlentiful rounds a storm's strongest candidates down to the strengths that readers get, which saves their fine parts.
// It takes only lines that reach [fdr.Rule.Plenty] for their own number. Those alert whatever other committees say, and the rule then
// only counts them, so the set stays the same to the bit.
// And it takes only clear faults, which stay so. A view that comes after the set may add just a few of its lines, and a weak one then needs every bit.
func roundPlentiful(rule *fdr.Rule, levels []fdr.LogE) {
	if len(levels) < fdr.ManyOutliers {
		return
	}
	var counts [256]int
	strength := strengths()
	for _, level := range levels {
		counts[strength[level]]++
	}
	from, reaching := 0, len(levels)
	for ; reaching > 0 && lowestLevels[from].E() < rule.Plenty(reaching); from++ {
		reaching -= counts[from]
	}
	if reaching == 0 {
		return
	}
	clear := rule.Clear().LogE()
	least := max(lowestLevels[from], clear)
	for i, level := range levels {
		rounded := max(lowestLevels[strength[level]], clear)
		if level < least {
			rounded = level
		}
		levels[i] = rounded
	}
}

// unpack decodes a view of a committee with so many lines.
func (p packedView) unpack(lines int, scratch *listing) (*view, error) {
	v := &view{seats: p.Seats, degraded: p.Degraded, provisional: p.Provisional, awaited: p.Awaited, unsure: p.Unsure, places: unpackPlaces(p.Places)}
	candidates, rest, err := cutLevelled(p.Lists, lines, scratch)
	if v.candidates = candidates; err == nil && len(p.Possible) > 0 {
		v.possible, _, err = cutLevelled(p.Possible, lines, scratch)
	}
	if err != nil {
		return nil, err
	}
	v.weight = len(candidates.positions) + 2*candidates.len() + len(rest)
	for _, list := range []*[]uint32{&v.blind, &v.off, &v.undecided, &v.contested, &v.barely} {
		if *list, rest, err = lineset.DecodePacked(nil, rest, lines); err != nil {
			return nil, err
		}
	}
	v.contested = changed(v.undecided, v.contested)
	v.barely = changed(v.contested, v.barely)
	return v, nil
}

const packedPlaceSize = 10

func packPlaces(places []fdr.PlaceCandidate) []byte {
	packed := slices.Grow([]byte(nil), packedPlaceSize*len(places))
	for _, place := range places {
		packed = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(packed, uint64(place.Key)), uint16(place.E.LogE()))
	}
	return packed
}

func unpackPlaces(packed []byte) []fdr.PlaceCandidate {
	places := make([]fdr.PlaceCandidate, len(packed)/packedPlaceSize)
	for i := range places {
		one := packed[i*packedPlaceSize:]
		places[i] = fdr.PlaceCandidate{Key: fdr.PlaceKey(binary.LittleEndian.Uint64(one)), E: fdr.LogE(binary.LittleEndian.Uint16(one[8:])).E()}
	}
	return places
}

// changed returns a list with some lines added or taken out. It may be the same memory.
func changed(list, differences []uint32) []uint32 {
	if len(differences) == 0 {
		return list
	}
	return lineset.Xor(list, differences)
}

func count(seats uint64) int { return bits.OnesCount64(seats) }

// majority reports whether seats are most of the counted ones. Fewer make no useful view.
func majority(seats, counted uint64) bool { return 2*count(seats) > count(counted) }
