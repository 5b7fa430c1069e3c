package state_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

var signal = anchor.Anchor{Key: anchor.KeyOf("snr"), Kind: anchor.Gauge, Level: 30}

func TestBaselinesThatMayBeOutOfDateAreNotKept(t *testing.T) {
	for name, meanwhile := range map[string]func(*statetest.Replica){
		"an acceptance": func(r *statetest.Replica) { r.Must(t, &state.Accept{Lines: []uint32{5}}) },
		"a long time":   func(r *statetest.Replica) { play(t, r, state.RecoveryWindows, nil, nil) },
	} {
		r := faultsReplica(t, 300, 3, 3)
		play(t, r, 10, nil, nil)
		late := statetest.Keep(r.Head(), 5, signal)
		meanwhile(r)
		if _, err := r.Commit(late); err == nil || len(stored(r, 5).Anchors) > 0 {
			t.Errorf("they were kept after %s (%v)", name, err)
		}
	}
}

func TestAnswersFromBeforeAFaultDoNotExplainIt(t *testing.T) {
	r := faultsReplica(t, 300, 3, 3)
	play(t, r, 10, nil, nil)
	early := statetest.Keep(r.Head(), 5, downLink)
	play(t, r, 2, []uint32{5}, nil)
	if r.Must(t, early, statetest.Keep(r.Head(), 1<<31, signal)); stored(r, 5).Past != anchor.Faulty|anchor.Unexplained || len(stored(r, 5).Anchors) != 1 {
		t.Errorf("the log gives %+v", stored(r, 5))
	}
}

func TestAnAcceptedLineHasNoAnchorsAndIsNotNew(t *testing.T) {
	r := faultsReplica(t, 300, 3, 3)
	play(t, r, 3, []uint32{5}, []uint32{6})
	r.Must(t, statetest.Keep(r.Head(), 5, signal), &state.Accept{Lines: []uint32{5}})
	if got := stored(r, 5); got.Past != 0 || len(got.Anchors) > 0 || stored(r, 6).Past != anchor.New {
		t.Errorf("the log gives %+v, and of a line that was never judged %+v", got, stored(r, 6))
	}
}

func TestAnEvacuatedCommitteesAnchorsAreDistrusted(t *testing.T) {
	r := faultsReplica(t, 300, 6, 3)
	current := r.Head().Current
	stays, leaves := current.Committees[0].Lines[0], current.Committees[1].Lines[0]
	lines := slices.Sorted(slices.Values([]uint32{stays, leaves}))
	play(t, r, 1, lines, nil)
	r.Must(t, statetest.Keep(r.Head(), stays, downLink), statetest.Keep(r.Head(), leaves, downLink))
	draft := placement.NewDraft(current.Epoch, nil)
	must.Do(draft.Evacuate(1))
	r.Must(t, &state.StageWithFaults{Stage: state.Stage{Epoch: must.Get(must.Get(draft.Step(placement.Constraints{})).MarshalBinary()), After: 1}})
	r.Must(t, &state.Activate{Epoch: 2, First: r.Head().Last + 3})
	play(t, r, 5, lines, nil)
	if got := stored(r, leaves); stored(r, stays).Anchors[0] != downLink || got.Anchors[0].Marks != anchor.Worked|anchor.Distrusted || got.Past&anchor.Unexplained == 0 {
		t.Errorf("the log gives %+v and %+v", stored(r, stays), got)
	}
}

func TestARetiredLinesAnchorsWaitAMonthForItsReturn(t *testing.T) {
	r := statetest.New(t, wire.Schedule{Window: time.Hour}, must.Get(placement.Synthetic(1024, 3, 3, placement.Key{})), 1000)
	play(t, r, 1, nil, nil)
	r.Must(t, statetest.Keep(r.Head(), 5, signal), statetest.Keep(r.Head(), 6, signal))
	r.Must(t, stageLines(t, r))
	play(t, r, 29*24, nil, nil)
	if stageLines(t, r, "line-5"); len(stored(r, 1024).Anchors) != 1 {
		t.Error("it came back without them")
	}
	if stageLines(t, r, "another"); len(stored(r, 1024).Anchors) > 0 {
		t.Error("another line got them with its id")
	}
	if play(t, r, 3*24, nil, nil); len(stored(r, 5).Anchors) > 0 || len(stored(r, 6).Anchors) != 1 {
		t.Errorf("after 32 days the log has %+v of it, and %+v of a line in service", stored(r, 5), stored(r, 6))
	}
}

// A subscriber who leaves unplugs the modem first, and the port may be let again months later.
// With its fault and no anchors, the line would then be blind until somebody accepted it.
func TestARetiredLinesAnchorsLastAsLongAsItsFault(t *testing.T) {
	r := statetest.New(t, wire.Schedule{Window: time.Hour}, must.Get(placement.Synthetic(1024, 3, 3, placement.Key{})), 1000)
	play(t, r, 3, []uint32{5}, nil)
	r.Must(t, statetest.Keep(r.Head(), 5, signal))
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5())...)
	play(t, r, 40*24, nil, nil)
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5("line-5"))...)
	if found := stored(r, 1024); found.Past&anchor.Faulty == 0 || len(found.Anchors) != 1 {
		t.Errorf("after 40 days it came back with %+v", found)
	}
}

// oldCommand is an entry as 0.4.0 logged it.
func oldCommand(r *statetest.Replica, kind uint16, lines string) state.Command {
	fields := fmt.Sprintf(`{"revision":%d,"asked":%d,"lines":{%s}}`, r.Head().Revision, r.Head().Last, lines)
	entry := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{1}, kind), uint32(len(fields)))
	return must.Get(state.Decode(append(entry, fields...)))
}

func TestTheBaselinesInAnOldLogBecomeAnchors(t *testing.T) {
	const reserve = `{"complete":true,"worked":["ping"],"members":7,"seats":3,"baselines":[{"metric":"ping","unknown":true,"usual":0,"noise":0,"now":0},
		{"metric":"rtt","unknown":true,"usual":40,"noise":4,"now":40,"reading":"gauge"},{"metric":"snr{way=up}","usual":31,"noise":0.5,"below":2,"now":31,"reading":"gauge"}]}`
	r := faultsReplica(t, 3000, 3, 3)
	play(t, r, 1, nil, nil)
	for line := range 3000 {
		r.Must(t, oldCommand(r, []uint16{880, 1392}[line%2], fmt.Sprintf(`"%d":%s`, line, reserve)))
	}
	play(t, r, 2, []uint32{5, 6}, nil)
	r.Must(t, oldCommand(r, 545, `"5":{"complete":true,"worked":["ping"],"baselines":[{"metric":"snr{way=up}","usual":30,"noise":0.25,"now":14,"alerting":true,"reading":"gauge"}]}`))
	r.Must(t, oldCommand(r, 1088, `"6":{"complete":true,"worked":["ping"],"failing":["ping"]}`), &state.Accept{Lines: []uint32{8}})
	before := r.Size()
	for r = r.Restarted(t); !must.Get(r.Migrated()); {
		r.Must(t, &state.MigrateBaselines{})
	}
	ping, rtt := anchor.Anchor{Key: anchor.KeyOf("ping"), Marks: anchor.Worked}, anchor.Anchor{Key: anchor.KeyOf("rtt"), Kind: anchor.Gauge, Level: 40}
	snr := anchor.Anchor{Key: anchor.KeyOf("snr{way=up}"), Kind: anchor.Gauge, Level: 31}
	fallen, lost := anchor.Anchor{Key: snr.Key, Kind: anchor.Gauge, Level: 30, Marks: anchor.Blamed}, ping
	rtt.Sizes[anchor.Noise], snr.Sizes[anchor.Noise], snr.Sizes[anchor.Below] = 4, 0.5, 2
	fallen.Sizes[anchor.Noise], fallen.Sizes[anchor.Fault], lost.Marks = 0.25, 16, anchor.Worked|anchor.Blamed
	for line, want := range map[uint32][]anchor.Anchor{5: {ping, rtt, fallen}, 6: {lost, rtt, snr}, 7: {ping, rtt, snr}, 8: nil, 2999: {ping, rtt, snr}} {
		if got := stored(r, line).Anchors; !slices.Equal(got, want) {
			t.Errorf("line %d has %+v, want %+v", line, got, want)
		}
	}
	if r.Size() > before/5 {
		t.Errorf("the store has gone from %d bytes to %d", before, r.Size())
	}
}
