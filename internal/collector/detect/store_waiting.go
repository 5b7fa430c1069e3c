package detect

import (
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"slices"
	"time"
)

// Samples that wait for their windows to close have been confirmed to their sender, so the last save holds them too.
// An earlier one does not: after a crash it would have their windows reported a second time.

// savedSamples is one metric's samples in one open window. The slices are of one length.
type savedSamples struct {
	Window         int64
	Metric         string
	Lines, Offsets []uint32 // Lines has slots, from version 7 on. Offsets count from fineOffsets, and wrap below it from version 10 on.
	Values         []float64
}

// samplesPerValue bounds what gob buffers at a time.
const samplesPerValue = 4096

// Waiting returns the open windows that have samples.
func (d *Detector) Waiting() []int64 { return slices.Sorted(maps.Keys(d.buffer.open)) }

func (d *Detector) encodeWaiting(encoder *gob.Encoder) error {
	var saved savedSamples
	for _, window := range slices.Sorted(maps.Keys(d.buffer.open)) {
		for id, samples := range d.buffer.open[window].samples {
			for part := range slices.Chunk(samples, samplesPerValue) {
				saved = savedSamples{window, d.metrics[id].name, saved.Lines[:0], saved.Offsets[:0], saved.Values[:0]}
				for _, s := range part {
					saved.Lines, saved.Offsets, saved.Values = append(saved.Lines, s.slot), append(saved.Offsets, s.offset-fineOffsets), append(saved.Values, s.value)
				}
				if err := encoder.Encode(&saved); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// decodeWaiting reads to the end of the stream.
func decodeWaiting(decoder *gob.Decoder) (all []savedSamples, _ error) {
	for {
		var saved savedSamples
		if err := decoder.Decode(&saved); errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		if n := len(saved.Lines); n == 0 || len(saved.Offsets) != n || len(saved.Values) != n {
			return nil, errors.New("the waiting samples are of unequal lengths")
		}
		all = append(all, saved)
	}
}

// restoreWaiting fills an empty buffer. It leaves out the metrics that are no longer tested.
func (d *Detector) restoreWaiting(all []savedSamples) {
	b := &d.buffer
	for _, saved := range all {
		if id, tested := d.ids[saved.Metric]; tested && int(slices.Max(saved.Lines)) < d.metrics[id].series.len() {
			b.latest = b.batchOf(saved.Window)
			for i, slot := range saved.Lines {
				b.put(id, sample{slot, saved.Offsets[i] + fineOffsets, saved.Values[i]})
			}
		}
	}
}

// A savedPace is what the prober told of a waiting sample. Without it, that would be tested as an ordinary poll.
type savedPace struct {
	Line string
	Time int64
	Pace Pace
}

func (d *Detector) waitingPaces() (all []savedPace) {
	for _, line := range slices.Sorted(maps.Keys(d.paces)) {
		for _, noted := range d.paces[line] {
			all = append(all, savedPace{line, noted.time, noted.Pace})
		}
	}
	return all
}

func (d *Detector) restorePaces(all []savedPace) {
	clear(d.paces)
	for _, saved := range all {
		d.NotePace(saved.Line, time.Unix(0, saved.Time), saved.Pace)
	}
}
