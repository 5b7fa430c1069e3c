package detect

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/flate"

	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/anchor"
)

// Saved baselines are the magic, a version byte, a gob stream, and a CRC-32 of
// all that. The stream is a heading, and then each metric without its series,
// followed by those and their bindings in batches, and last any waiting samples. gob buffers a
// whole value, so batches keep a save from needing memory in proportion to the lines.
// From version 7 on, the stream is deflated. From version 8 on, it has what a change of config needs: see learn_reconfigure.go.
// Versions 9 and 10 only add fields, which start from zero. Version 10 may have waiting samples that are over MaxDelay old.
// From version 11 on, series are in columns: see store_columns.go. Version 12 adds the lines' downtimes. Version 13 only adds fields.
const (
	saveMagic   = "QVBASE"
	saveVersion = 13
	saveBatch   = 128
)

// These say that saved baselines are not as any version wrote them.
var (
	ErrNotBaselines = errors.New("this is not a baselines file")
	ErrDamaged      = errors.New("the file is damaged")
)

type heading struct {
	Window time.Duration
	Lines  []string
	Series []int       // how many each metric has
	Paces  []savedPace // of the waiting samples
	Fields []savedField

	Relabelled map[[2]anchor.Key]bool
	Marks      map[string][]mark
	Downtimes  map[int]downtime
	Histories  map[string][]stream.History

	waiting []savedSamples // from the end of the stream
}

type savedMetric struct {
	Name     string
	Tails    [2]tails
	Rank     int // up to version 6: see joinRanks
	Revised  bool
	OfLabels int // see NoteLabels
	Scaled   [2]tails
	Terms    *terms
	Worded   bool
	Shelf    shelf
	Undo     undo
}

// Save writes the lines, their baselines and the tails, but no waiting samples.
func (d *Detector) Save(w io.Writer) error { return d.save(w, false) }

// SaveLast is Save with the waiting samples, for when no more windows will be closed.
func (d *Detector) SaveLast(w io.Writer) error { return d.save(w, true) }

func (d *Detector) save(w io.Writer, waiting bool) error {
	d.Learn()
	sum, buffered := crc32.NewIEEE(), bufio.NewWriterSize(w, 64<<10) // flate writes a few hundred bytes at a time.
	summed := io.MultiWriter(buffered, sum)
	if _, err := summed.Write(append([]byte(saveMagic), saveVersion)); err != nil {
		return err
	}
	deflated, err := flate.NewWriter(summed, flate.BestSpeed)
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(deflated)
	if err := d.encode(encoder, waiting); err != nil {
		return err
	}
	if waiting {
		if err := d.encodeWaiting(encoder); err != nil {
			return err
		}
	}
	if err := deflated.Close(); err != nil {
		return err
	}
	_, err = buffered.Write(sum.Sum(nil))
	return cmp.Or(err, buffered.Flush())
}

func (d *Detector) encode(encoder *gob.Encoder, waiting bool) error {
	h := heading{Window: time.Duration(d.buffer.length), Lines: d.lines, Fields: savedFields(), Relabelled: d.relabelled, Marks: d.marks, Downtimes: d.savedDowntimes()}
	h.Histories = d.savedHistories()
	if waiting {
		h.Paces = d.waitingPaces()
	}
	metrics := d.worthSaving()
	for _, m := range metrics {
		h.Series = append(h.Series, m.series.len())
	}
	if err := encoder.Encode(h); err != nil {
		return err
	}
	var columns columnWriter
	for _, m := range metrics {
		saved := savedMetric{
			Name: m.name, Tails: m.tails, Revised: m.revised, OfLabels: d.ofLabels[m.name], Scaled: m.scaled,
			Terms: new(termsOf(m.config)), Worded: m.worded, Shelf: m.shelf, Undo: m.undo,
		}
		if err := encoder.Encode(&saved); err != nil {
			return err
		}
		if err := cmp.Or(columns.encode(encoder, &m.series), encodeBatches(encoder, m.bindings)); err != nil {
			return err
		}
	}
	return nil
}

func encodeBatches[T any](encoder *gob.Encoder, all []T) error {
	for batch := range slices.Chunk(all, saveBatch) {
		if err := encoder.Encode(batch); err != nil {
			return err
		}
	}
	return nil
}

// Load replaces the lines, baselines and waiting samples with saved ones;
// call SetLines afterwards. Metric ids stay as they are. A series that is given another
// kind than it had starts afresh. On an error nothing changes.
func (d *Detector) Load(data []byte) error {
	h, metrics, err := d.decode(data)
	if err != nil {
		return fmt.Errorf("load baselines: %w", err)
	}
	if window := time.Duration(d.buffer.length); h.Window != window {
		return fmt.Errorf("load baselines: they are for windows of %v, not %v", h.Window, window)
	}
	d.beforeChange()
	d.lines, d.buffer, d.verdicts = h.Lines, newBuffer(h.Window), verdicts{}
	for id, m := range d.metrics {
		d.metrics[id] = d.newMetric(m.name)
	}
	for _, m := range metrics {
		if m.config.Ignore && (m.savedUnder == nil || m.series.len()+len(m.shelf)+len(m.undo.Levels) == 0) {
			continue
		}
		if m.savedUnder == nil {
			m.conform(unknownConfig)
		}
		m.advance()
		d.register(m)
	}
	d.reindex()
	d.histories = h.Histories
	d.migrateSpells()
	for id, m := range d.metrics {
		if was := m.savedUnder; was != nil && was.Sum != termsOf(m.config).Sum {
			d.convert(MetricID(id), *was)
		}
	}
	maps.Copy(d.relabelled, h.Relabelled)
	maps.Copy(d.marks, h.Marks)
	d.rearrange()
	d.loadDowntimes(h.Downtimes)
	d.restoreWaiting(h.waiting)
	d.restorePaces(h.Paces)
	return nil
}

func (d *Detector) decode(data []byte) (h heading, metrics []*metric, err error) {
	const start = len(saveMagic) + 1
	end := len(data) - crc32.Size
	switch {
	case end < start || !bytes.HasPrefix(data, []byte(saveMagic)):
		return h, nil, ErrNotBaselines
	case data[start-1] < 2 || data[start-1] > saveVersion:
		return h, nil, fmt.Errorf("version %d is unknown: this program reads versions 2 to %d", data[start-1], saveVersion)
	case crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]):
		return h, nil, ErrDamaged
	}
	var values io.Reader = bytes.NewReader(data[start:end])
	if data[start-1] >= 7 {
		values = flate.NewReader(values)
	}
	decoder := gob.NewDecoder(values)
	if err := decoder.Decode(&h); err != nil {
		return h, nil, err
	}
	decodeMetric, err := d.metricDecoder(data[start-1], h.Fields)
	if err != nil {
		return h, nil, err
	}
	for _, count := range h.Series {
		if count < 0 || count > len(h.Lines)*MaxSiblings {
			return h, nil, errors.New("there are more baselines than lines")
		}
		m, err := decodeMetric(decoder, count)
		if err != nil {
			return h, nil, err
		}
		if data[start-1] >= 7 {
			m.bindings = slices.Grow(m.bindings, count)
			if err := decodeBatches(decoder, count, func(o binding) { m.bindings = append(m.bindings, o) }); err != nil {
				return h, nil, err
			}
		}
		if count > len(h.Lines) && m.bindings == nil || slices.ContainsFunc(m.bindings, func(o binding) bool { return uint(o.Line) >= uint(len(h.Lines)) }) {
			return h, nil, errors.New("a baseline is of no line")
		}
		if data[start-1] >= 4 && m.savedUnder == nil { // Its name may have been given a role since.
			m.takeRole()
		}
		if data[start-1] == 4 || data[start-1] == 5 {
			m.mendRanges()
		}
		m.takeBeats()
		metrics = append(metrics, m)
	}
	if h.waiting, err = decodeWaiting(decoder); err == nil && data[start-1] < 7 {
		metrics, err = d.joinRanks(metrics, h.waiting, len(h.Lines))
	}
	return h, metrics, err
}

// metricDecoder returns what reads a metric with so many series, in a file of some version.
func (d *Detector) metricDecoder(version byte, fields []savedField) (func(*gob.Decoder, int) (*metric, error), error) {
	switch {
	case version == 2:
		return d.migrateMetric, nil
	case version == 3:
		return d.decodeMetricV3, nil
	case version <= 10:
		return func(decoder *gob.Decoder, count int) (*metric, error) {
			return d.decodeMetric(decoder, count, decodeBatches[series])
		}, nil
	}
	columns, err := newColumnReader(fields)
	return func(decoder *gob.Decoder, count int) (*metric, error) {
		return d.decodeMetric(decoder, count, columns.decode)
	}, err
}

func (d *Detector) decodeMetric(decoder *gob.Decoder, count int, decodeSeries func(*gob.Decoder, int, func(series)) error) (*metric, error) {
	var saved savedMetric
	if err := decoder.Decode(&saved); err != nil {
		return nil, err
	}
	if saved.OfLabels > 0 {
		d.ofLabels[saved.Name] = saved.OfLabels
	}
	m := d.defineMetric(saved.Name, saved.Revised)
	m.tails, m.scaled, m.rank = saved.Tails, saved.Scaled, saved.Rank
	m.savedUnder, m.worded, m.shelf, m.undo = saved.Terms, saved.Worded, saved.Shelf, saved.Undo
	m.series.rows = make([]row, 0, count)
	return m, decodeSeries(decoder, count, m.series.add)
}

func decodeBatches[T any](decoder *gob.Decoder, count int, take func(T)) error {
	var batch []T
	for ; count > 0; count -= saveBatch {
		clear(batch[:cap(batch)]) // gob leaves alone the fields that were saved as zero.
		if err := decoder.Decode(&batch); err != nil {
			return err
		}
		if len(batch) != min(count, saveBatch) {
			return errBatchLength
		}
		for _, one := range batch {
			take(one)
		}
	}
	return nil
}
