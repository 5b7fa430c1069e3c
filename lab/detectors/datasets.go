package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/support/table"
)

// eachRow calls do with the named columns of each row of a CSV file.
func eachRow(path string, do func(rows *table.Reader, fields []string) error, columns ...table.Column) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := table.Each(file, columns, do); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func filesIn(pattern ...string) ([]string, error) {
	files, err := filepath.Glob(filepath.Join(pattern...))
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("no files match %s", filepath.Join(pattern...))
	}
	return files, err
}

// rowTime lines up traces that were recorded on different days: row n of each is in window n.
func (d *dataset) rowTime(row int) time.Time { return time.Unix(0, int64(row+1)*int64(d.length)) }

// loadRIPE reads round-trip times. An event is the six samples from a labelled change point.
func loadRIPE(folder string) (*dataset, error) {
	d := newDataset("RIPE Atlas", 4*time.Minute)
	files, err := filesIn(folder, "ripe-rtt", "*.csv*")
	for line, file := range files {
		row := 0
		err = errors.Join(err, eachRow(file, func(rows *table.Reader, fields []string) error {
			rtt, err := rows.Float(fields[0])
			row++
			if rtt > 0 { // The rest are error codes.
				d.add(line, d.rowTime(row), rtt)
			}
			if window := d.windowOf(d.rowTime(row)); fields[1] == "1" {
				d.events = append(d.events, event{line, window - 1, window + 5})
			}
			return err
		}, table.Column{Name: "rtt"}, table.Column{Name: "cp"}))
	}
	return d, err
}

// loadNAB reads the Numenta benchmark's series, with its own anomaly windows as events.
func loadNAB(folder string) (*dataset, error) {
	d := newDataset("NAB", 5*time.Minute)
	text, err := os.ReadFile(filepath.Join(folder, "nab", "combined_windows.json"))
	if err != nil {
		return nil, err
	}
	var labels map[string][][2]string
	if err := json.Unmarshal(text, &labels); err != nil {
		return nil, err
	}
	files, err := filesIn(folder, "nab", "*", "*.csv")
	for line, file := range files {
		var times []string
		err = errors.Join(err, eachRow(file, func(rows *table.Reader, fields []string) error {
			value, err := rows.Float(fields[1])
			d.add(line, d.rowTime(len(times)), value)
			times = append(times, fields[0])
			return err
		}, table.Column{Name: "timestamp"}, table.Column{Name: "value"}))
		windowAt := func(label string) int64 {
			row, _ := slices.BinarySearch(times, strings.TrimSuffix(label, ".000000"))
			return d.windowOf(d.rowTime(row))
		}
		for _, span := range labels[filepath.Base(filepath.Dir(file))+"/"+filepath.Base(file)] {
			d.events = append(d.events, event{line, windowAt(span[0]), windowAt(span[1])})
		}
	}
	return d, err
}

// loadCisco reads one router's received-bytes counters. An event is the two
// minutes after a link or a BFD session goes down or up, on any interface.
func loadCisco(folder string) (*dataset, error) {
	d := newDataset("Cisco", 10*time.Second)
	d.cumulative = true
	var names []string
	err := eachRow(filepath.Join(folder, "cisco-telemetry", "leaf7_generic-counters.csv.gz"), func(rows *table.Reader, fields []string) error {
		if !slices.Contains(names, fields[1]) {
			names = append(names, fields[1])
		}
		at, badTime := rows.Time(fields[0])
		value, badValue := rows.Float(fields[2])
		d.add(slices.Index(names, fields[1]), at, value)
		return errors.Join(badTime, badValue)
	}, table.Column{Name: "time", Aliases: []string{""}}, table.Column{Name: "interface-name"}, table.Column{Name: "bytes-received"})
	if err != nil {
		return nil, err
	}
	return d, eachRow(filepath.Join(folder, "cisco-telemetry", "events.csv"), func(rows *table.Reader, fields []string) error {
		at, err := rows.Time(fields[0])
		window := d.windowOf(at)
		// Events outside the recording, or in its first five or last one minute, cannot be found.
		recorded := func(near int64) bool { return d.windows[near] != nil || d.windows[near+1] != nil }
		if (strings.HasSuffix(fields[1], "_bfd") || strings.HasSuffix(fields[1], "_interface")) && recorded(window-30) && recorded(window+6) {
			d.events = append(d.events, event{anyLine, window, window + 12})
		}
		return err
	}, table.Column{Name: "timestamp"}, table.Column{Name: "event"})
}
