package collector

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestANewAddressIsATargetAtOnceAndVoidsAPollersLossesAtTheOld(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 10))
		a.Addresses = slices.Repeat([]string{"192.0.2.1"}, 10)
		b := newBench(t, t.TempDir(), a)
		probe := func(seconds int, silent ...string) {
			for range seconds {
				for _, line := range a.Lines {
					b.write("probe,line=%s success=%d", line, map[bool]int{false: 1}[slices.Contains(silent, line)])
				}
				time.Sleep(time.Second)
			}
		}
		probe(300)
		probe(9, "L0", "L1")
		b.assign(a.Amended(wire.Facts{To: 1, Lines: []wire.LineFacts{{Line: "L0", Address: "192.0.2.7"}, {Line: "L2", Displaced: true}}}))
		if targets := request(b.handler, http.MethodGet, "/targets", "").Body.String(); !strings.Contains(targets, `["192.0.2.7"],"labels":{"line":"L0"}`) || strings.Contains(targets, "L2") {
			t.Errorf("the targets are %s", targets)
		}
		probe(3, "L1")
		b.stop()
		if last := b.reports[len(b.reports)-1]; !slices.Equal(last.Lines, []uint32{1}) || !slices.Equal(last.NoData, []uint32{2}) {
			t.Errorf("the report is %+v", last)
		}
	})
}

func TestAnAnswerFromASharedAddressVouchesForNoLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 10))
		a.Addresses, a.Displaced = slices.Repeat([]string{"192.0.2.1"}, 10), []string{"L0", "L1", "L2"}
		b := newBench(t, t.TempDir(), a)
		for second := range 330 {
			for _, line := range a.Lines {
				if line == "L2" {
					b.write("dsl,line=L2 snr_db=30")
				} else {
					b.write("probe,line=%s success=%d", line, map[bool]int{true: 1}[line != "L1" || second < 300])
				}
			}
			time.Sleep(time.Second)
		}
		if targets := request(b.handler, http.MethodGet, "/targets", "").Body.String(); !strings.Contains(targets, "L0") {
			t.Errorf("the targets are %s", targets)
		}
		b.stop()
		if last := b.reports[len(b.reports)-1]; !slices.Equal(last.Lines, []uint32{1}) || !slices.Equal(last.NoData, []uint32{0}) {
			t.Errorf("got %+v, want L0 blind, the silent L1 faulty, and the unprobed L2 healthy", last)
		}
	})
}

func TestOnlyAPingIsBlindToPorts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 4))
		a.Addresses, a.SharedIP = []string{"192.0.2.1:80", "192.0.2.1:81", "192.0.2.2:80", "192.0.2.3:80"}, []string{"L0", "L1"}
		b := newBench(t, t.TempDir(), a)
		for range 330 {
			b.write("ping,line=L0 percent_packet_loss=0\nprobe,line=L1 success=1,failed_due_to_regex=0\nping,line=L2 percent_packet_loss=0\nprobe,line=L3 success=1")
			time.Sleep(time.Second)
		}
		b.stop()
		if last := b.reports[len(b.reports)-1]; !slices.Equal(last.NoData, []uint32{0}) {
			t.Errorf("got %+v, want only L0 blind", last)
		}
	})
}

// The blackbox exporter's pings look like any other probe if all its other metrics are dropped.
func TestOnlyAProbeThatIsKnownToConnectVouchesForASharedIP(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for row, blind := range map[string]bool{
		"probe,line=L0 success=1":                      true,
		"probe,line=L0,module=icmp success=1":          true,
		"probe,line=L0 success=1,http_status_code=200": false,
		"tcp_probe,line=L0 success=1":                  false,
	} {
		synctest.Test(t, func(t *testing.T) {
			a := assignment(0, names(0, 2))
			a.Addresses, a.SharedIP = []string{"192.0.2.1:80", "192.0.2.1:81"}, []string{"L0"}
			b := newBench(t, t.TempDir(), a)
			for range 330 {
				b.write("%s", row)
				time.Sleep(time.Second)
			}
			b.stop()
			if last := b.reports[len(b.reports)-1]; slices.Contains(last.NoData, 0) != blind {
				t.Errorf("%s gives %+v", row, last)
			}
		})
	}
}

// probeAll feeds probes of ten lines, of which the first few are silent.
func (b *bench) probeAll(seconds, silent int) {
	for range seconds {
		for line := range 10 {
			b.write("probe,line=L%d success=%d", line, map[bool]int{true: 1}[line >= silent])
		}
		time.Sleep(time.Second)
	}
}

// afterSharedOutage has two faulty lines whose shared addresses now answer. L0 fell silent there, and L1 before it had that address.
func afterSharedOutage(t *testing.T, data string) (*bench, *wire.Assignment) {
	a := assignment(0, names(0, 10))
	a.Addresses, a.Displaced = slices.Repeat([]string{"192.0.2.1"}, 10), []string{"L0"}
	b := newBench(t, data, a)
	b.probeAll(300, 0)
	b.probeAll(30, 2)
	b.tell(troubleOf([]uint32{0, 1}, nil))
	b.probeAll(30, 2)
	a = a.Amended(wire.Facts{To: 1, Lines: []wire.LineFacts{{Line: "L1", Address: "192.0.2.7", Displaced: true}}})
	b.assign(a)
	b.probeAll(120, 0)
	return b, a
}

// wantOutageOver checks what is said of L0. Both lines must be blind, since the answers may be other lines', and L1's fault must never be over.
func (b *bench) wantOutageOver(want bool) {
	b.t.Helper()
	b.wantLast(nil, []uint32{0, 1})
	for line, want := range map[string]bool{"L0": want, "L1": false} {
		if why := b.reasons.find(wire.Now, line); slices.Contains(why, wire.Reason{Metric: wire.AddressAnswers}) != want {
			b.t.Errorf("of %s it says %v", line, why)
		}
	}
}

func TestAnswersEndASharedOutageButNoOlderFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, _ := afterSharedOutage(t, t.TempDir())
		b.wantOutageOver(true)
		b.probeAll(30, 2)
		b.wantLast([]uint32{0, 1}, nil)
		b.probeAll(50, 0)
		b.wantOutageOver(false)
	})
}

func TestASharedAddressEndsOnlyItsOwnOutageWhoeverAsksIt(t *testing.T) {
	lengthy.Test(t)
	succeeded := func(marks anchor.Marks) func(*testing.T, *bench, string, *wire.Assignment) *bench {
		return func(t *testing.T, old *bench, _ string, a *wire.Assignment) *bench {
			old.stop()
			b := newBenchWith(t, "", a, nil)
			for _, position := range old.everyLine() {
				offered := old.offered(position)
				for i := range offered {
					offered[i].Marks |= marks
				}
				b.store([]uint32{position}, offered)
			}
			return b
		}
	}
	type story struct {
		next func(t *testing.T, old *bench, data string, a *wire.Assignment) *bench
		over bool
	}
	eachCase(t, map[string]story{
		"restarted": {func(t *testing.T, old *bench, data string, a *wire.Assignment) *bench {
			old.stop()
			return newBench(t, data, a)
		}, true},
		"reconfigured": {func(_ *testing.T, old *bench, _ string, _ *wire.Assignment) *bench {
			old.takeMetricConfig("metrics: {other: {ignore: true}}")
			return old
		}, true},
		"replaced":  {succeeded(0), true},
		"evacuated": {succeeded(anchor.Distrusted), false},
	}, func(t *testing.T, data string, c story) {
		old, a := afterSharedOutage(t, data)
		b := c.next(t, old, data, a)
		b.tell(troubleOf([]uint32{0, 1}, nil))
		b.probeAll(120, 0)
		b.wantOutageOver(c.over)
	})
}
