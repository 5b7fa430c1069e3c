package wire

import (
	"encoding/binary"
	"errors"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// Report is what one collector found in one window.
type Report struct {
	Epoch  uint64
	Window int64
	fdr.Report
}

// MaxReportSize bounds the encoding of any report on so many lines.
func MaxReportSize(lines int) int { return 64 + 5*lines }

// Allowance is the most bytes of reports on overdue windows that an aggregator holds unasked for one
// collector with so many lines: the largest for each window up to the cutoff and fifteen
// more, or 256 KiB. Each report counts for its bytes and ReportOverhead.
func (s Schedule) Allowance(lines int) int {
	return max(256<<10, (15+max(1, int(Cutoff/s.Window)))*MaxReportSize(lines))
}

// ReportOverhead is what a held report costs beyond its bytes.
const ReportOverhead = 64

// Encode returns the body of a KindReport frame: the epoch and the window as
// varints, then the findings.
func (r *Report) Encode() []byte {
	body := make([]byte, 0, 32+4*len(r.Lines)+min(2*len(r.NoData), 512))
	body = binary.AppendUvarint(body, r.Epoch)
	body = binary.AppendVarint(body, r.Window)
	return AppendFindings(body, &r.Report)
}

// SplitReport reads the head of a KindReport body, and leaves its findings encoded.
func SplitReport(body []byte) (epoch uint64, window int64, findings Findings, err error) {
	epoch, n := binary.Uvarint(body)
	if n > 0 {
		body = body[n:]
		window, n = binary.Varint(body)
	}
	if n <= 0 {
		return 0, 0, nil, errors.New("malformed report header")
	}
	return epoch, window, body[n:], nil
}

// Verdict is what a collector said about one line.
type Verdict string

// The verdicts. A quarantined collector's report counts as missing.
const (
	Outlier     Verdict = "outlier" // a p-value at or under the cut
	Normal      Verdict = "normal"
	NoData      Verdict = "no_data"
	Off         Verdict = "off"
	Missing     Verdict = "missing"
	Quarantined Verdict = "quarantined"
)

// Testimony is one collector's verdict on one line in one window. A line's
// testimonies are in seat order, which only operators may see.
type Testimony struct {
	Collector uint32  `json:"collector"`
	Verdict   Verdict `json:"verdict"`
	P         fdr.P   `json:"p,omitempty"` // of an Outlier
}
