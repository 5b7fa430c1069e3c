package detect

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"hash/crc32"
	"testing"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestABaselineOfVersion2HasNeverBeenAtZero(t *testing.T) {
	for metric, level := range map[string]float64{"dsl_snr": 30, "rx_power_dbm": -20, "temperature": 40} {
		b, old := newBench(t, 1, Config{}), seriesV2{Age: 100}
		old.Tracks[high].Level, old.Tracks[low].Level = level, -level
		m := b.newMetric(metric)
		m.series.add(old.migrate(m, Both))
		b.install(m)
		if got := b.Baselines(0)[0]; got.Below != 0 || got.Above != 0 {
			t.Errorf("%s is handed over as %+v", metric, got)
		}
	}
}

// reloadAs saves the first metric as an earlier version did, and loads that.
// Version 5 was saved by builds that converted version 2 with such a range, and by their heirs.
func (b *bench) reloadAs(version byte) {
	saved, m := bytes.NewBufferString(saveMagic+string(version)), b.metrics[0]
	encoder := gob.NewEncoder(saved)
	must.Do(encoder.Encode(heading{Window: testWindow, Lines: b.lines, Series: []int{m.series.len()}}))
	must.Do(encoder.Encode(savedMetric{Name: m.name, Tails: m.tails}))
	var all []series
	for _, s := range m.series.all {
		all = append(all, *s)
	}
	must.Do(encodeBatches(encoder, all))
	file := saved.Bytes()

	b.Detector = New(Config{}, testWindow)
	must.Do(b.Load(binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file))))
}

// It had stood at 7 before a move. The file does not say whether that level is true, or came of a wrong range.
func TestLimitAnUpgradeFromVersion5ForgetsALevelOfUnderHalfThePresent(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "dsl_snr"
	b.quiet(60, b.margin(16))
	b.remember(16, anchor.Below, 9)
	if got := b.Baselines(0)[0]; got.Below < 8 {
		t.Fatalf("it does not remember the level: %+v", got)
	}
	b.reloadAs(5)
	got := b.Baselines(0)[0]
	if got.Below >= 1 {
		t.Errorf("a return to 7 would alert: %+v", got)
	}
}

func TestASignalsRangeDownToZeroIsDroppedFromVersion5(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "dsl_snr"
	b.quiet(60, b.margin(30))
	b.remember(30, anchor.Below, 29.99)
	b.reloadAs(5)
	if got := b.Baselines(0)[0]; got.Below > 1 {
		t.Errorf("it is handed over as %+v", got)
	}
	b.alerting(30, with(b.margin(3), b.margin(30)))
}
