package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/support/must"
)

// agedWindows is how many windows with samples make a series and its metric's tails mature.
const agedWindows = 400

// age polls the lines in simulated time, up to the present. It returns the baselines that a collector would have saved by then.
func (p *poller) age() []byte {
	const window = 10 * time.Second
	d := detect.New(detect.Config{}, window)
	var streams []detect.Stream
	for line := range p.lines {
		d.AddLine(fmt.Sprint("L", line))
		for _, metric := range metrics {
			streams = append(streams, detect.Stream{Metric: metric, Labels: p.labels(line)})
		}
	}
	now := time.Now().Add(-agedWindows * max(p.Every, window)).Truncate(window)
	for line := range p.lines {
		p.lines[line].polled = now.Add(-p.Every)
	}
	for began := now; now.Before(time.Now()); now = now.Add(time.Second) {
		if now.Truncate(window).Equal(now) {
			d.Close(now.UnixNano()/int64(window) - 1)
		}
		for _, one := range p.due(nil, now, p.Every, int(now.Unix())) {
			for i, value := range one.values {
				d.Take(one.line, &streams[one.line*len(metrics)+i], detect.Sample{Time: now, Value: value, Arrived: now.Sub(began)})
			}
		}
	}
	var saved bytes.Buffer
	must.Do(d.SaveLast(&saved))
	return saved.Bytes()
}

// labels returns those of a line's series, besides its name and the line.
func (p *poller) labels(line int) stream.Labels {
	if p.Source == "remote-write" {
		return stream.Join([]string{"instance=" + address(line), "job=lines"})
	}
	return "host=poller"
}

// plantBaselines gives the collector some before it starts.
func (r *rig) plantBaselines(saved []byte) {
	data := filepath.Join(r.folder(0), "data")
	must.Do(os.MkdirAll(data, 0o700))
	must.Do(os.WriteFile(filepath.Join(data, "baselines"), saved, 0o600))
}
