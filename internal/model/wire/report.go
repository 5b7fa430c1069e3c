package wire

import (
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Report is what one collector found in one window.
type Report struct {
	Epoch  uint64
	Window int64
	fdr.Report
}

// MaxReportSize bounds the encoding of any report on so many lines.
func MaxReportSize(lines int) int { return 64 + 4*lines }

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

// Findings is an encoded fdr.Report: the set of positions that have a
// p-value, two bytes for each of those, and the set of positions without data.
// Aggregators hold reports in this form, and decode them to merge.
type Findings []byte

// AppendFindings encodes a report's findings.
func AppendFindings(dst []byte, r *fdr.Report) []byte {
	dst = lineset.Append(dst, r.Lines)
	for _, p := range r.P {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(p))
	}
	return lineset.Append(dst, r.NoData)
}

// Decode checks the findings against a committee of so many lines, and fills r, reusing its slices.
func (f Findings) Decode(r *fdr.Report, lines int) error {
	tested, rest, err := lineset.Decode(r.Lines, f, lines)
	if err != nil {
		return err
	}
	if len(rest) < 2*len(tested) {
		return errors.New("fewer p-values than lines")
	}
	r.Lines, r.P = tested, slices.Grow(r.P[:0], len(tested))[:len(tested)]
	decodeValues(r.P, rest)
	r.NoData, rest, err = lineset.Decode(r.NoData, rest[2*len(tested):], lines)
	switch {
	case err != nil:
		return err
	case len(rest) > 0:
		return errors.New("bytes after the end of the report")
	case !lineset.Disjoint(r.Lines, r.NoData):
		return errors.New("a line has both a p-value and no data")
	}
	return nil
}

// Blind counts the lines without data, and checks nothing.
func (f Findings) Blind() int {
	tested, rest := lineset.Skip(f)
	blind, _ := lineset.Skip(rest[min(2*tested, len(rest)):])
	return blind
}

// Relisted turns findings on one list of line ids into findings on another. The first is ascending.
// A line that only the second has gets no data.
func (f Findings) Relisted(from, to []uint32) (Findings, error) {
	if len(from) == len(to) && (unsafe.SliceData(from) == unsafe.SliceData(to) || slices.Equal(from, to)) {
		return f, nil
	}
	var old, r fdr.Report
	if err := f.Decode(&old, len(from)); err != nil {
		return nil, err
	}
	was, tested, lacking := 0, 0, 0
	for position, line := range to {
		if !seek(from, &was, line) || seek(old.NoData, &lacking, uint32(was)) {
			r.NoData = append(r.NoData, uint32(position))
		} else if seek(old.Lines, &tested, uint32(was)) {
			r.Lines, r.P = append(r.Lines, uint32(position)), append(r.P, old.P[tested])
		}
	}
	return AppendFindings(nil, &r), nil
}

// seek moves an index of an ascending list to a value, and reports whether the list has it.
func seek(list []uint32, at *int, value uint32) bool {
	if *at < len(list) && list[*at] < value {
		*at++
	}
	if *at < len(list) && list[*at] < value || *at > 0 && list[*at-1] >= value { // It is mostly the next.
		*at, _ = slices.BinarySearch(list, value)
	}
	return *at < len(list) && list[*at] == value
}

// decodeValues is a plain copy on most processors, which matters in floods and storms.
func decodeValues(values []fdr.P, data []byte) {
	if !cpu.IsBigEndian {
		copy(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 2*len(values)), data)
		return
	}
	for i := range values {
		values[i] = fdr.P(binary.LittleEndian.Uint16(data[2*i:]))
	}
}

// Verdict is what a collector said about one line.
type Verdict string

// The verdicts. A quarantined collector's report counts as missing.
const (
	Outlier     Verdict = "outlier" // a p-value at or under the cut
	Normal      Verdict = "normal"
	NoData      Verdict = "no_data"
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
