package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestASavedReportCallsNoPlaceDead(t *testing.T) {
	a := &wire.Assignment{WindowMS: 10_000, Duty: wire.Duty{Epoch: 1, Lines: []string{"a", "b", "c", "d"}}}
	a.Wiring = wire.WiringOf(len(a.Lines), func(int) (region, node, port string) { return "", "olt", "1" })
	port := fdr.KeyOf("", "olt", "1")
	report := wire.Report{Epoch: 1, Window: 8}
	for _, key := range slices.Sorted(slices.Values([]fdr.PlaceKey{port, port.Dead()})) {
		report.Places = append(report.Places, fdr.PlaceP{Key: key, P: fdr.Strong})
	}
	p := &pending{window: 8, epoch: 1, inherited: true, silenced: time.Unix(80, 0), frame: wire.Frame(wire.KindReport, report.Encode())}
	p.retractReaddressed(a)
	var got fdr.Report
	if p.decode(&got); !slices.Equal(got.Places, []fdr.PlaceP{{Key: port, P: fdr.Strong}}) {
		t.Errorf("it lists %v", got.Places)
	}
}
