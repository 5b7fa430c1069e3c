package wire

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

func TestEveryReportRoundTripsWithinTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		verdicts := rapid.SliceOfN(rapid.IntRange(0, 2), 0, 600).Draw(t, "verdicts")
		sent := Report{Epoch: rapid.Uint64().Draw(t, "epoch"), Window: rapid.Int64().Draw(t, "window")}
		for line, verdict := range verdicts {
			switch verdict {
			case 1:
				sent.Lines, sent.P = append(sent.Lines, uint32(line)), append(sent.P, fdr.P(line*109))
			case 2:
				sent.NoData = append(sent.NoData, uint32(line))
			}
		}
		_, body, err := ReadFrame(bytes.NewReader(Frame(KindReport, sent.Encode())), MaxReportSize(len(verdicts)))
		if err != nil {
			t.Fatal(err)
		}
		epoch, window, findings, err := SplitReport(body)
		var got fdr.Report
		if err = errors.Join(err, findings.Decode(&got, len(verdicts))); err != nil || epoch != sent.Epoch || window != sent.Window ||
			!slices.Equal(got.Lines, sent.Lines) || !slices.Equal(got.P, sent.P) || !slices.Equal(got.NoData, sent.NoData) {
			t.Fatalf("got %v, %v", got, err)
		}
	})
}

func TestStrengthRoundsDownByAnEighthAtMost(t *testing.T) {
	for e := 32.0; e < 6.4e10; e *= 1.013 {
		if got := float64(StrengthOf(e).Value()); got > e || got < e*7/8 {
			t.Fatalf("%g became %g", e, got)
		}
	}
	if StrengthOf(1e30) != 255 || StrengthOf(20).Value() != 20 {
		t.Error("the ends of the range are wrong")
	}
}

func TestDigestIsOfTheDocumentedText(t *testing.T) {
	record := Record{
		Summary: Summary{Window: 7, Epoch: 1, Status: Published, LatencyMS: 250, AlertLines: 1, BlindLines: 1, DegradedLines: 3},
		Alerts:  []Alert{{Line: 0, E: StrengthOf(4096)}}, Blind: []uint32{1},
	}
	text := "quorvet-window/1 c " + strings.Repeat("0", 64) + "\n7 1 published 250 1 1 3\n3 a b 4096\n2 ø\n"
	if record.Sum("c", func(line uint32) string { return []string{"a b", "ø"}[line] }) != sha256.Sum256([]byte(text)) {
		t.Error("the digest has changed")
	}
}

func FuzzReport(f *testing.F) {
	f.Add((&Report{Epoch: 1, Window: 9, Report: fdr.Report{Lines: []uint32{1, 2, 8}, P: []fdr.P{1, 2, 3}, NoData: []uint32{4}}}).Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		var got fdr.Report
		if _, _, findings, err := SplitReport(body); err != nil || findings.Decode(&got, 50) != nil {
			return
		}
		all := slices.Sorted(slices.Values(slices.Concat(got.Lines, got.NoData)))
		if len(got.P) != len(got.Lines) || len(all) > 0 && all[len(all)-1] >= 50 || len(slices.Compact(slices.Clone(all))) != len(all) {
			t.Fatalf("took %+v", got)
		}
	})
}
