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

// Saved baselines are the magic, a version byte, a gob of saved, and a CRC-32 of all that.
const (
	saveMagic   = "QVBASE"
	saveVersion = 1
)

type saved struct {
	Window  time.Duration
	Lines   []string
	Metrics []*metric
}

// MarshalBinary saves the lines, their baselines and the pools, but no waiting samples.
func (d *Detector) MarshalBinary() ([]byte, error) {
	out := bytes.NewBuffer(append([]byte(saveMagic), saveVersion))
	if err := gob.NewEncoder(out).Encode(saved{time.Duration(d.buffer.length), d.lines, d.metrics}); err != nil {
		return nil, fmt.Errorf("save baselines: %w", err)
	}
	return binary.BigEndian.AppendUint32(out.Bytes(), crc32.ChecksumIEEE(out.Bytes())), nil
}

// UnmarshalBinary replaces the lines and baselines with saved ones, and drops
// any waiting samples; call SetLines afterwards. Metric ids stay as they are. A
// metric whose config has changed starts afresh. On an error nothing changes.
func (d *Detector) UnmarshalBinary(data []byte) error {
	s, err := decode(data)
	if err != nil {
		return fmt.Errorf("load baselines: %w", err)
	}
	if window := time.Duration(d.buffer.length); s.Window != window {
		return fmt.Errorf("load baselines: they are for windows of %v, not %v", s.Window, window)
	}
	d.lines, d.buffer = s.Lines, newBuffer(s.Window)
	for id, m := range d.metrics {
		d.metrics[id] = &metric{Name: m.Name, Config: m.Config}
	}
	for _, m := range s.Metrics {
		if id, ok := d.Metric(m.Name); ok && d.metrics[id].Config == m.Config {
			d.metrics[id] = m
		}
	}
	return nil
}

func decode(data []byte) (saved, error) {
	const header = len(saveMagic) + 1
	end := len(data) - crc32.Size
	switch {
	case end < header || !bytes.HasPrefix(data, []byte(saveMagic)):
		return saved{}, errors.New("this is not a baselines file")
	case data[header-1] != saveVersion:
		return saved{}, fmt.Errorf("version %d is unknown: this program reads version %d", data[header-1], saveVersion)
	case crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]):
		return saved{}, errors.New("the file is damaged")
	}
	var s saved
	if err := gob.NewDecoder(bytes.NewReader(data[header:end])).Decode(&s); err != nil {
		return saved{}, err
	}
	if slices.ContainsFunc(s.Metrics, func(m *metric) bool { return len(m.Series) > len(s.Lines) }) {
		return saved{}, errors.New("there are more baselines than lines")
	}
	return s, nil
}

// Clone returns a Detector with the same lines, metric ids and baselines, and no waiting samples.
func (d *Detector) Clone() *Detector {
	clone := New(d.config, time.Duration(d.buffer.length))
	clone.lines, clone.buffer.closed = slices.Clip(d.lines), d.buffer.closed
	for id, m := range d.metrics {
		twin := &metric{Name: m.Name, Config: m.Config, Series: slices.Clone(m.Series), Rises: m.Rises, Falls: m.Falls}
		twin.Pools = make(map[poolKey]*pool, len(m.Pools))
		for key, p := range m.Pools {
			twin.Pools[key] = new(*p)
		}
		clone.metrics = append(clone.metrics, twin)
		clone.ids[m.Name] = MetricID(id)
	}
	return clone
}
