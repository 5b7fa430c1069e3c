package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/sim/watch"
)

// A window has what all machines noted of one. Its times are milliseconds after its close.
type window struct {
	storm, newLeader bool
	// marks has each aggregator's logged numbers, by their names in its log.
	marks map[*machine]map[string]float64
	reads []float64
}

// A machine runs an aggregator.
type machine struct {
	name     string
	readings []reading
	// closes has when each window closed by this machine's clock, in Unix milliseconds.
	closes map[*window]float64
}

// run has the scored windows by their numbers.
type run map[int64]*window

func load(folders []string) (run, error) {
	r := run{}
	for _, step := range []func(string) error{r.loadScore, r.loadAggregator} {
		for _, folder := range folders {
			if err := step(folder); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, fmt.Errorf("%s: %w", folder, err)
			}
		}
	}
	if len(r) == 0 {
		return nil, errors.New("no folder has a score.json with windows")
	}
	return r, nil
}

func (r run) loadScore(folder string) error {
	text, err := os.ReadFile(filepath.Join(folder, "score.json"))
	if err != nil {
		return err
	}
	var result watch.Result
	if err := json.Unmarshal(text, &result); err != nil {
		return err
	}
	for i, row := range result.Rows {
		w := cmp.Or(r[row.Window], &window{marks: map[*machine]map[string]float64{}})
		w.storm, w.newLeader = row.Storm, w.newLeader || i > 0 && row.Term > result.Rows[i-1].Term
		w.reads, r[row.Window] = append(w.reads, row.LatenciesMS...), w
	}
	return nil
}

var (
	markLine = regexp.MustCompile(`time=(\S+) level=\S+ msg="(?:reports in|window readable|set applied)" window=(\d+)(.*)`)
	mark     = regexp.MustCompile(`(\w+_ms)=(\d+)`)
)

func (r run) loadAggregator(folder string) error {
	log, err := os.ReadFile(filepath.Join(folder, "aggregator.log"))
	if err != nil {
		return err
	}
	m := &machine{name: folder, closes: map[*window]float64{}}
	for _, line := range markLine.FindAllStringSubmatch(string(log), -1) {
		number, _ := strconv.ParseInt(line[2], 10, 64) // The pattern allows only digits.
		logged, err := time.Parse(time.RFC3339, line[1])
		if err != nil {
			return err
		}
		if w := r[number]; w != nil {
			w.note(m, logged, line[3])
		}
	}
	text, err := os.ReadFile(filepath.Join(folder, "readings.json"))
	for in := json.NewDecoder(bytes.NewReader(text)); err == nil && in.More(); {
		m.readings = append(m.readings, reading{})
		err = in.Decode(&m.readings[len(m.readings)-1])
	}
	return err
}

// note takes the marks of one line of a log. A restarted aggregator logs some again, and the first stand.
func (w *window) note(m *machine, logged time.Time, text string) {
	if strings.HasPrefix(text, " reports=0 tenth_ms") { // Beside many mergers, voters own no committees.
		return
	}
	if w.marks[m] == nil {
		w.marks[m] = map[string]float64{}
	}
	for _, pair := range mark.FindAllStringSubmatch(text, -1) {
		name := pair[1]
		value, _ := strconv.ParseFloat(pair[2], 64) // The pattern allows only digits.
		if _, again := w.marks[m][name]; again {
			continue
		}
		w.marks[m][name] = value
		if name == "applied_ms" {
			m.closes[w] = float64(logged.UnixMilli()) - value
		}
	}
}

// all returns every aggregator's mark of a name. It leaves out those that came long after the last read: their aggregators were down.
func (w *window) all(name string) (marks []float64) {
	for m := range w.marks {
		if value, ok := w.marks[m][name]; ok && w.tookPart(m) {
			marks = append(marks, value)
		}
	}
	return marks
}

func (w *window) tookPart(m *machine) bool {
	applied, ok := w.marks[m]["applied_ms"]
	return ok && len(w.reads) > 0 && applied < 2*slices.Max(w.reads)
}

// at returns a machine's counters at some time after a window's close, between two readings.
func (m *machine) at(w *window, ms float64) (r reading, ok bool) {
	t := m.closes[w] + ms
	i, _ := slices.BinarySearchFunc(m.readings, t, func(r reading, t float64) int { return cmp.Compare(r.At, t) })
	if i == 0 || i == len(m.readings) || m.readings[i].At-m.readings[i-1].At > 1000 {
		return r, false
	}
	before, after := m.readings[i-1], m.readings[i]
	return before.plus((t-before.At)/(after.At-before.At), after.plus(-1, before)), true
}

// plus adds a multiple of another's counters.
func (r reading) plus(times float64, o reading) reading {
	return reading{
		r.At + times*o.At, r.Program + times*o.Program, r.Machine + times*o.Machine, r.Stolen + times*o.Stolen,
		r.Disk + times*o.Disk, r.Sent + times*o.Sent, r.Received + times*o.Received, max(r.Cores, o.Cores),
	}
}
