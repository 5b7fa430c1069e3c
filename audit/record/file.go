package record

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// Extension ends the name of each recorder's file, and FaultsFile lists the faults.
const (
	Extension  = ".jsonl"
	FaultsFile = "faults.txt"
)

// Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	mu     sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	bodies map[string]bool
	err    error
}

// Create starts a new file.
func Create(path string, header Header) (*Writer, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, buffer: bufio.NewWriterSize(file, 1<<16), bodies: map[string]bool{}}
	header.Version = Version
	w.Write(Event{Header: &header})
	return w, nil
}

// Write adds an event. Close reports the first failure.
func (w *Writer) Write(event Event) {
	line, err := json.Marshal(event)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.buffer.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Keep adds an answer's body unless the file has it, and returns its Sum.
func (w *Writer) Keep(body []byte) string {
	hash := sha256.Sum256(body)
	sum := hex.EncodeToString(hash[:12])
	w.mu.Lock()
	known := w.bodies[sum]
	w.bodies[sum] = true
	w.mu.Unlock()
	if !known {
		if !json.Valid(body) {
			body, _ = json.Marshal(string(body)) // A string always encodes.
		}
		w.Write(Event{Body: &Body{Sum: sum, JSON: body}})
	}
	return sum
}

// Close finishes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.buffer.Flush(), w.file.Close())
}

type sending struct {
	collector string
	window    int64
	at        Time
}

func (r Report) sending() sending { return sending{r.Collector, r.Window, r.Sent} }

// Record is all that was written down about one run.
type Record struct {
	Header
	// Span holds the windows that every recorder played.
	Span
	Duties  []Duty
	Tables  []Table
	Reports []Report
	heldUp  map[sending]bool
	// Reads are of windows, EventReads of the incidents' events, and Explanations of the rest.
	Reads, EventReads, Explanations []Read
	Bodies                          map[string]json.RawMessage
	Probes                          []Probe
	Changes                         []Change
	Looks                           []Look
	Settings                        []Setting
	Tasks                           []Task
	Pagers                          []Pager
	Edits                           []Edit
	Exports                         []Export
	Polled                          []Polled
	Told                            []Told
	Faults                          []Fault
	Outages                         []Outage
	Retired                         Retirements
}

// Load reads every recorder's file and every list of faults, outages or retired lines in or under dir.
func Load(dir string) (*Record, error) {
	r := &Record{Span: Span{Last: 1<<63 - 1}, Bodies: map[string]json.RawMessage{}, heldUp: map[sending]bool{}}
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case filepath.Base(path) == FaultsFile:
			err = withFile(path, r.readFaults)
		case filepath.Base(path) == OutagesFile:
			err = withFile(path, r.readOutages)
		case filepath.Base(path) == RetiredFile:
			err = withFile(path, r.readRetired)
		case strings.HasSuffix(path, Extension):
			err = withFile(path, r.readEvents)
		}
		return err
	})
	for i, report := range r.Reports {
		r.Reports[i].HeldUp = r.heldUp[report.sending()]
	}
	if err == nil && r.Cluster == "" {
		err = fmt.Errorf("%s holds no *%s file", dir, Extension)
	}
	return r, err
}

func withFile(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (r *Record) readEvents(file io.Reader) error {
	finished := false
	for decoder := json.NewDecoder(file); decoder.More(); {
		var event Event
		if err := decoder.Decode(&event); err != nil {
			return err
		}
		if err := r.add(event); err != nil {
			return err
		}
		finished = finished || event.Span != nil
	}
	if !finished {
		return errors.New("its recorder did not finish, so it may lack reports that were sent")
	}
	return nil
}

func (r *Record) add(e Event) error {
	switch {
	case e.Header != nil && e.Header.Version != Version:
		return fmt.Errorf("its format is version %d, and this program reads version %d", e.Header.Version, Version)
	case e.Header != nil && r.Cluster != "" && r.Cluster != e.Header.Cluster:
		return fmt.Errorf("it is of cluster %s, and another file is of %s", e.Header.Cluster, r.Cluster)
	case e.Header != nil:
		r.Header = *e.Header
	case e.Span != nil:
		r.First, r.Last = max(r.First, e.Span.First), min(r.Last, e.Span.Last)
		r.EarlierLists, r.EarlierOpenUntil = append(r.EarlierLists, e.Span.EarlierLists...), max(r.EarlierOpenUntil, e.Span.EarlierOpenUntil)
	case e.Duty != nil:
		if r.Duties = append(r.Duties, *e.Duty); r.Vantages != nil {
			r.Vantages[e.Duty.Collector] = e.Duty.Vantage // It may have been enrolled since.
		}
	case e.HeldUp != nil:
		r.heldUp[e.HeldUp.sending()] = true
	case e.Table != nil:
		r.Tables = append(r.Tables, *e.Table)
	case e.Report != nil:
		r.Reports = append(r.Reports, *e.Report)
	case e.Read != nil && e.Read.Ask == AskEvents:
		r.EventReads = append(r.EventReads, *e.Read)
	case e.Read != nil && slices.Contains([]Ask{AskEvidence, AskHistory, AskSuspects, AskKept, AskAddendum}, e.Read.Ask):
		r.Explanations = append(r.Explanations, *e.Read)
	case e.Read != nil:
		r.Reads = append(r.Reads, *e.Read)
	case e.Body != nil:
		r.Bodies[e.Body.Sum] = e.Body.JSON
	case e.Probe != nil:
		r.Probes = append(r.Probes, *e.Probe)
	case e.Change != nil:
		r.Changes = append(r.Changes, *e.Change)
	case e.Setting != nil:
		r.Settings = append(r.Settings, *e.Setting)
	case e.Task != nil:
		r.Tasks = append(r.Tasks, *e.Task)
	case e.Pager != nil:
		r.Pagers = append(r.Pagers, *e.Pager)
	case e.Edit != nil:
		r.Edits = append(r.Edits, *e.Edit)
	case e.Export != nil:
		r.Exports = append(r.Exports, *e.Export)
	case e.Polled != nil:
		r.Polled = append(r.Polled, *e.Polled)
	case e.Told != nil:
		r.Told = append(r.Told, *e.Told)
	case e.Look != nil:
		r.Looks = append(r.Looks, *e.Look)
	}
	return nil
}
