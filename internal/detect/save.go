package detect

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"
)

// Saved baselines are the magic, a version byte, a gob stream of a heading and
// then each metric, and a CRC-32 of all that.
const (
	saveMagic   = "QVBASE"
	saveVersion = 1
)

type heading struct {
	Window  time.Duration
	Lines   []string
	Metrics int
}

// MarshalBinary saves the lines, their baselines and the pools, but no waiting samples.
func (d *Detector) MarshalBinary() ([]byte, error) {
	const bytesPerSeries = 256 // A guess, which saves growing the buffer.
	out := bytes.NewBuffer(make([]byte, 0, len(d.metrics)*len(d.lines)*bytesPerSeries))
	out.WriteString(saveMagic)
	out.WriteByte(saveVersion)
	encoder := gob.NewEncoder(out)
	err := encoder.Encode(heading{time.Duration(d.buffer.length), d.lines, len(d.metrics)})
	for _, m := range d.metrics {
		err = errors.Join(err, encoder.Encode(m))
	}
	if err != nil {
		return nil, fmt.Errorf("save baselines: %w", err)
	}
	return binary.BigEndian.AppendUint32(out.Bytes(), crc32.ChecksumIEEE(out.Bytes())), nil
}

// UnmarshalBinary replaces the lines and baselines with saved ones, and drops
// any waiting samples; call SetLines afterwards. Metric ids stay as they are. A
// metric whose config has changed starts afresh. On an error nothing changes.
func (d *Detector) UnmarshalBinary(data []byte) error {
	s, metrics, err := decode(data)
	if err != nil {
		return fmt.Errorf("load baselines: %w", err)
	}
	if window := time.Duration(d.buffer.length); s.Window != window {
		return fmt.Errorf("load baselines: they are for windows of %v, not %v", s.Window, window)
	}
	d.lines, d.buffer = s.Lines, newBuffer(s.Window)
	for id, m := range d.metrics {
		d.metrics[id] = newMetric(m.Name, m.Config)
	}
	for _, m := range metrics {
		if id, ok := d.Metric(m.Name); ok && d.metrics[id].Config == m.Config {
			for _, p := range m.Pools {
				p.refresh()
			}
			d.metrics[id] = m
		}
	}
	return nil
}

func decode(data []byte) (h heading, metrics []*metric, err error) {
	const start = len(saveMagic) + 1
	end := len(data) - crc32.Size
	switch {
	case end < start || !bytes.HasPrefix(data, []byte(saveMagic)):
		return h, nil, errors.New("this is not a baselines file")
	case data[start-1] != saveVersion:
		return h, nil, fmt.Errorf("version %d is unknown: this program reads version %d", data[start-1], saveVersion)
	case crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]):
		return h, nil, errors.New("the file is damaged")
	}
	decoder := gob.NewDecoder(bytes.NewReader(data[start:end]))
	for err = decoder.Decode(&h); err == nil && len(metrics) < h.Metrics; {
		m := &metric{}
		if err = decoder.Decode(m); len(m.Series) > len(h.Lines) {
			err = errors.New("there are more baselines than lines")
		}
		metrics = append(metrics, m)
	}
	return h, metrics, err
}

// Clone returns a Detector with the same lines, metric ids and baselines, and no waiting samples.
func (d *Detector) Clone() *Detector {
	clone := New(d.config, time.Duration(d.buffer.length))
	clone.lines, clone.unnamed, clone.buffer.closed = slices.Clip(d.lines), d.unnamed, d.buffer.closed
	for id, m := range d.metrics {
		twin := new(*m)
		twin.Series, twin.byKey = slices.Clone(m.Series), [poolKeys]*pool{}
		twin.Pools = make(map[poolKey]*pool, len(m.Pools))
		for key, p := range m.Pools {
			twin.Pools[key] = new(*p)
		}
		clone.metrics = append(clone.metrics, twin)
		clone.ids[m.Name] = MetricID(id)
	}
	return clone
}
