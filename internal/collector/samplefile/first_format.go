package samplefile

import (
	"encoding/gob"
	"os"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// A page of format 1 has some samples, in columns. They refer to series by the order in which the file's pages have named them.
type page struct {
	Subjects []feed.Subject
	Names    []feed.Name
	Series   []int
	Times    []int64
	Values   []float64
	Words    []string
}

// ReadFirstFormat is Read for a file that 0.6.0 has left: a gob stream of pages.
func ReadFirstFormat(path string, take func([]feed.Sample)) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	var series []*feed.Series
	for decoder := gob.NewDecoder(file); ; {
		var p page
		if decoder.Decode(&p) != nil {
			return
		}
		for i := range min(len(p.Subjects), len(p.Names)) {
			series = append(series, &feed.Series{Subject: &p.Subjects[i], Name: &p.Names[i]})
		}
		samples := make([]feed.Sample, min(len(p.Series), len(p.Times), len(p.Values), len(p.Words)))
		for i := range samples {
			if uint(p.Series[i]) >= uint(len(series)) {
				return
			}
			samples[i] = feed.Sample{Series: series[p.Series[i]], Time: time.Unix(0, p.Times[i]), Value: p.Values[i], Word: p.Words[i]}
		}
		take(samples)
	}
}
