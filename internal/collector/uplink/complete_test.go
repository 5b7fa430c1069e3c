package uplink

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASilenceThatIsNewerThanTheAddressesHasNoVerdict(t *testing.T) {
	const window, second = 1000, time.Second
	// The lines fell silent so long before the close.
	lines, silent := []string{"new", "older", "old"}, []time.Duration{4 * second, 30 * second, 90 * second}
	for name, c := range map[string]struct {
		// These are how far behind the close the cluster's word is as the report is made, and as it is sent.
		made, sent time.Duration
		revision   uint64 // of the second word
		moved      bool
		blind      []uint32
	}{
		"a working cluster":                {made: 7 * second, sent: 7 * second},
		"a short lag":                      {made: 15 * second, sent: 15 * second, blind: []uint32{0}},
		"a long lag":                       {made: 50 * second, sent: 50 * second, blind: []uint32{0, 1}},
		"a lag without end":                {made: time.Hour, sent: time.Hour, blind: []uint32{0, 1}},
		"the word has caught up":           {made: 50 * second, sent: second},
		"the collector lacks its revision": {made: 15 * second, sent: second, revision: 9, blind: []uint32{0}},
		"and the lines had moved":          {made: 15 * second, sent: second, moved: true, blind: []uint32{0}},
	} {
		u, a := New(Config{}), &wire.Assignment{Revision: 5, WindowMS: 10_000}
		a.Duty = wire.Duty{Epoch: 1, Lines: lines, Addresses: []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"}}
		u.assignment.Store(a)
		closed, began := a.Schedule().Close(window), map[string]time.Time{}
		for i, line := range lines {
			began[line] = closed.Add(-silent[i])
		}
		tell := func(lag time.Duration, revision uint64) {
			must.Do(u.onComplete(wire.Complete{Until: closed.Add(-lag), Revision: revision}.AppendFrame(nil)[wire.HeaderSize:]))
		}
		tell(c.made, 5)
		report := fdr.Report{Lines: []uint32{0, 1, 2}, P: []fdr.P{fdr.Strong, fdr.Strong, fdr.Strong}}
		u.SendSilences(wire.Report{Epoch: 1, Window: window, Report: report}, Silences{Newest: began["new"], Began: began})
		tell(c.sent, c.revision)
		if c.moved {
			a.Addresses = []string{"192.0.2.11", "192.0.2.12", "192.0.2.13"}
		}
		var sent fdr.Report
		_, _, findings, err := wire.SplitReport(u.outgoingLocked(u.find(window))[wire.HeaderSize:])
		must.Do(err)
		must.Do(findings.Decode(&sent, math.MaxInt32))
		if !slices.Equal(sent.NoData, c.blind) || len(sent.Lines)+len(sent.NoData) != len(lines) {
			t.Errorf("%s: sent %+v", name, sent)
		}
	}
}

func TestTheLastClosesDoubtsGoWithAWholeReportUntilAnAggregatorClearsThem(t *testing.T) {
	const window = 1000
	for name, c := range map[string]struct {
		word    wire.Complete
		lag     time.Duration
		cleared bool
	}{
		"the addresses were current":        {wire.Complete{Window: window, Revision: 5}, 7 * time.Second, true},
		"they had fallen behind":            {wire.Complete{Window: window, Revision: 5}, 9 * time.Second, false},
		"the collector had missed a change": {wire.Complete{Window: window, Revision: 6}, 7 * time.Second, false},
		"the word is of another close":      {wire.Complete{Window: window - 1, Revision: 5}, 15 * time.Second, false},
	} {
		u, a := New(Config{}), &wire.Assignment{Revision: 5, WindowMS: 10_000}
		a.Duty = wire.Duty{Epoch: 1, Lines: []string{"new", "old"}, Addresses: []string{"192.0.2.1", "192.0.2.2"}}
		u.assignment.Store(a)
		closed := a.Schedule().Close(window)
		tell := func(word wire.Complete) { must.Do(u.onComplete(word.AppendFrame(nil)[wire.HeaderSize:])) }
		tell(wire.Complete{Until: closed.Add(-15 * time.Second), Revision: 5})
		began := map[string]time.Time{"new": closed.Add(-4 * time.Second), "old": closed.Add(-30 * time.Second)}
		report := wire.Report{Epoch: 1, Window: window, Report: fdr.Report{Lines: []uint32{0, 1}, P: []fdr.P{fdr.Strong, fdr.Strong}}}
		u.SendSilences(report, Silences{Newest: began["new"], Began: began})

		whole := wire.Frame(wire.KindCopy, report.Encode())
		if got := u.framesLocked(nil, u.find(window), wire.KindCopy); !bytes.Equal(got, append(wire.Doubts{Revision: 5, Lines: []uint32{0}}.Frame(), whole...)) {
			t.Errorf("%s: at the close it sends %x", name, got)
		}
		c.word.Until = closed.Add(-c.lag)
		tell(c.word)
		now := u.Now()
		sure, prompt := bytes.Equal(u.framesLocked(nil, u.find(window), wire.KindCopy), whole), u.UnheardSince(now).Equal(now)
		if sure != c.cleared || prompt != c.cleared {
			t.Errorf("%s: it has no doubts: %v; a new address counts as prompt: %v", name, sure, prompt)
		}
	}
}

// A port is called dead before any of its lines is, so their own doubts do not cover it.
func TestAPlaceIsCalledDeadOnlyIfTheAddressesWereCurrent(t *testing.T) {
	const window, degraded, dead = 1000, 3, 8
	for _, current := range []bool{false, true} {
		u, a := New(Config{}), &wire.Assignment{Revision: 5, WindowMS: 10_000, Duty: wire.Duty{Epoch: 1, Lines: []string{"a", "b"}}}
		u.assignment.Store(a)
		closed := a.Schedule().Close(window)
		tell := func(word wire.Complete) { must.Do(u.onComplete(word.AppendFrame(nil)[wire.HeaderSize:])) }
		tell(wire.Complete{Until: closed.Add(-15 * time.Second), Revision: 5})
		report := wire.Report{Epoch: 1, Window: window, Report: fdr.Report{Places: []fdr.PlaceP{{Key: degraded, P: fdr.Strong}, {Key: dead, P: fdr.Strong}}}}
		u.SendSilences(report, Silences{Dead: []fdr.PlaceKey{dead}})
		want := report.Places[:1]
		if current {
			tell(wire.Complete{Until: closed.Add(-7 * time.Second), Revision: 5, Window: window})
			want = report.Places
		}

		p := u.find(window)
		var pulled, judged fdr.Report
		(&pending{frame: u.outgoingLocked(p)}).decode(&pulled)
		p.decode(&judged)
		if kind, body, _ := wire.ReadFrame(bytes.NewReader(u.framesLocked(nil, p, wire.KindCopy)), 100); kind == wire.KindDoubts {
			must.Get(wire.DecodeDoubts(body, len(a.Lines))).Retract(&judged)
		}
		if !slices.Equal(pulled.Places, want) || !slices.Equal(judged.Places, want) {
			t.Errorf("current %v: a pull gets %v, and an aggregator that knows no better keeps %v", current, pulled.Places, judged.Places)
		}
	}
}

func TestAMalformedWordOnAddressesEndsTheLink(t *testing.T) {
	for _, body := range [][]byte{nil, {2}, {0x80}, {2, 0x80}, slices.Repeat([]byte{0xff}, 20)} {
		if New(Config{}).onComplete(body) == nil {
			t.Errorf("%x is taken", body)
		}
	}
}
