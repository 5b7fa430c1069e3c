package state

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/paged"
)

const (
	// retargetsKept is for how long, at least, bulletins repeat a change of facts. A merger passes it on well within that.
	retargetsKept = 2 * time.Second
	// mostRetargets bounds a bulletin. After a larger change, the committee fetches its assignment.
	mostRetargets = 256
)

// A Teller works out the News for one merger. It remembers what it has told, and is not safe for concurrent use.
type Teller struct {
	// told has the fields that News carries, and epochs the numbers of the merger's outlines.
	told    Head
	epochs  []uint64
	configs MetricConfigs
	// folded is the number of the last epoch whose fold was told.
	folded uint64
	// bulletins is nil before the first News.
	bulletins map[int]Bulletin
	// past has the revisions as they were at pastAt, and before that at least retargetsKept earlier.
	past   [2]paged.List[Revisions]
	pastAt time.Time
}

// NewTeller returns the Teller of a merger that has the outlines of some epochs. Its first News has everything else.
func NewTeller(epochs []uint64) *Teller { return &Teller{epochs: epochs} }

// Tell returns what the merger lacks of a head, or nil. wanted says, by committee, which need bulletins.
func (t *Teller) Tell(head *Head, wanted []bool, now time.Time) *News {
	news, setup := &News{Afresh: t.bulletins == nil}, head.Setup
	if news.Afresh {
		t.bulletins, t.past[1] = map[int]Bulletin{}, head.revised
	}
	if now.Sub(t.pastAt) >= retargetsKept {
		t.past, t.pastAt = [2]paged.List[Revisions]{t.past[1], head.revised}, now
	}
	if setup.Accepted = nil; !reflect.DeepEqual(setup, t.told.Setup) {
		news.Setup = &setup
	}
	if !reflect.DeepEqual(head.Chain, t.told.Chain) {
		news.Chain, news.Decided = &head.Chain, head.Decided()
	}
	if !reflect.DeepEqual(head.Renewals, t.told.Renewals) { // Unlike maps.Equal, this is quick if they are one map.
		news.Renewals = head.Renewals.Beyond(t.told.Renewals)
	}
	if later := head.Pins.Beyond(t.told.Pins); len(later) > 0 {
		news.Pins = later
	}
	for committee := range head.revised.Unlike(&t.told.revised) {
		put(&news.Revised, int(committee), head.revised.At(committee))
	}
	if news.Afresh || !maps.Equal(head.MetricConfigs, t.configs) {
		news.Reconfigured, news.MetricConfigs, t.configs = true, head.MetricConfigs, head.MetricConfigs
	}
	t.tellEpochs(head, news)
	t.tellBulletins(head, wanted, news)
	t.told = Head{Setup: setup, Chain: head.Chain, Renewals: head.Renewals, Pins: head.Pins, revised: head.revised, Current: head.Current, Faults: head.Faults}
	if reflect.DeepEqual(news, &News{}) {
		return nil
	}
	return news
}

// tellEpochs sends each new epoch as its difference from the one before.
func (t *Teller) tellEpochs(head *Head, news *News) {
	var base *placement.Epoch
	if t.told.Current != nil {
		base = t.told.Current.Epoch
	}
	var epochs []uint64
	for active := range head.Listers {
		if !slices.Contains(t.epochs, active.Number) {
			news.Outlines = append(news.Outlines, active.Outline(base))
		}
		base, epochs = active.Epoch, append(epochs, active.Number)
	}
	t.epochs = epochs
	if news.Chain != nil && len(head.folded.list) > 0 {
		news.OldestFold = head.folded.list[0].Number
	}
	if untold, _ := head.folded.find(t.folded + 1); untold < len(head.folded.list) {
		news.Folds = head.folded.list[untold:]
		t.folded = news.Folds[len(news.Folds)-1].Number
	}
}

func (t *Teller) tellBulletins(head *Head, wanted []bool, news *News) {
	// A notice is made of the faults, the last window and the epochs, which the setup locates.
	faultsChanged := head.Faults != t.told.Faults || head.Last != t.told.Last || news.Setup != nil
	for committee, wants := range wanted {
		if !wants {
			continue
		}
		told, has := t.bulletins[committee]
		if _, revised := news.Revised[committee]; has && !revised && !faultsChanged {
			continue
		}
		if bulletin := t.bulletin(head, committee); !has || !reflect.DeepEqual(bulletin, told) {
			t.bulletins[committee] = bulletin
			put(&news.Bulletins, committee, bulletin)
		}
	}
	for committee := range t.bulletins {
		if committee >= len(wanted) || !wanted[committee] {
			delete(t.bulletins, committee)
			news.Dropped = append(news.Dropped, committee)
		}
	}
}

func (t *Teller) bulletin(head *Head, committee int) Bulletin {
	b, latest := Bulletin{Since: t.past[0].At(uint32(committee)).Facts}, head.CommitteeRevisions(committee).Facts
	for i, active := range [2]*ActiveEpoch{head.Current, head.Next} {
		if active == nil || committee >= len(active.Committees) {
			continue
		}
		if b.Notices[i] = head.Notice(active, committee); b.Since < latest {
			b.Retargeted[i], _ = head.Retargeted(active, committee, b.Since)
		}
		if len(b.Retargeted[i]) > mostRetargets {
			b.Since, b.Retargeted = latest, [2][]wire.LineFacts{}
		}
	}
	return b
}

// put leaves a map nil until it has an entry.
func put[V any](m *map[int]V, key int, value V) {
	if *m == nil {
		*m = map[int]V{}
	}
	(*m)[key] = value
}
