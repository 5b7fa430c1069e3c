package ingest

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Reasons takes what collectors say of why their lines are outliers.
type Reasons interface {
	// Answer takes the answer to a [wire.KindWhy].
	Answer(collector uint32, answer wire.Why)
	// AnswerGraph takes a [wire.KindGraph], which is decoded only if it was asked for.
	AnswerGraph(collector uint32, question uint64, graph []byte)
	// Tell takes the reasons that came with a JSON report, from one of so many collectors.
	Tell(collector uint32, collectors int, window int64, reasons []wire.LineReason)
}

// usualWhy is the size of an answer with a few reasons of ordinary names.
const usualWhy = 320

// awaitsWhy implements handling.
func (l *link) awaitsWhy(body []byte) bool {
	l.whys.mu.Lock()
	defer l.whys.mu.Unlock()
	return l.whys.open > 0 && len(body) <= usualWhy
}

func (l *link) answerWhy(c caller, body []byte) (reply []byte, _ *wire.Refusal) {
	answer, err := wire.DecodeWhy(tameExponents(body))
	if err != nil {
		return nil, wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	if l.Reasons != nil {
		l.Reasons.Answer(c.id, answer)
	}
	return nil, nil
}

func (l *link) answerGraph(c caller, body []byte) error {
	question, graph, err := wire.SplitGraph(body)
	if err != nil {
		return wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	if l.Reasons != nil {
		l.Reasons.AnswerGraph(c.id, question, graph)
	}
	return nil
}

// AskWhy sends a KindWhy frame to those of the collectors that are linked here, and returns them. It never blocks.
func (in *Server) AskWhy(frame []byte, collectors []uint32) (asked []uint32) {
	const patience = 10 * time.Millisecond // A page may be waiting for the answers.
	links := slices.DeleteFunc(in.directory.find(collectors), func(l *link) bool { return !l.whys.ask() })
	for _, l := range links {
		asked = append(asked, l.id.Load())
	}
	go sendEach(links, patience, func(l *link) { l.send(frame) })
	return asked
}

// whys counts the questions that a link has not answered.
type whys struct {
	mu    sync.Mutex
	open  int
	since time.Time // of the last answer, or of the first question after it
}

// ask counts a question, unless the link has been silent for so long that nobody should wait for it.
func (w *whys) ask() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open == 0 {
		w.since = time.Now()
	} else if time.Since(w.since) > wire.LinkTimeout {
		return false
	}
	w.open++
	return true
}

// answer reports whether an answer was asked for.
func (w *whys) answer() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	asked := w.open > 0
	w.open, w.since = max(0, w.open-1), time.Now()
	return asked
}

// A JSON report has room for the reasons of so many lines, at so many bytes each.
const whyLines, whyPerLine = 256, 256

func whyRoom(lines int) int { return min(lines, whyLines) * whyPerLine }

// parseReasons reads a JSON report's "why", in the order of the lines' positions,
// so that a committee's members are cut short alike.
func parseReasons(why jsontext.Value, position func(name string) (uint32, bool)) ([]wire.LineReason, error) {
	var given map[string]struct {
		Metric   string  `json:"metric"`
		Value    *number `json:"value"`
		Expected *number `json:"expected"`
	}
	if err := json.Unmarshal(why, &given); err != nil {
		return nil, fmt.Errorf("%.200s", err.Error())
	}
	reasons, at := make([]wire.LineReason, 0, len(given)), make(map[string]uint32, len(given))
	for line, r := range given {
		var own bool
		if at[line], own = position(line); !own {
			return nil, notAssigned(line)
		}
		if r.Value == nil || r.Expected == nil {
			return nil, fmt.Errorf(`line %q needs a "metric", a "value" and an "expected"`, line)
		}
		reason := wire.Reason{Metric: r.Metric, Value: float64(*r.Value), Expected: float64(*r.Expected)}
		if !reason.Valid() {
			return nil, fmt.Errorf(`line %q needs a "metric" of 1 to %d bytes, and numbers under 1e38`, line, wire.MaxMetricName)
		}
		reasons = append(reasons, wire.LineReason{Line: line, Reason: reason})
	}
	slices.SortFunc(reasons, func(a, b wire.LineReason) int { return cmp.Compare(at[a.Line], at[b.Line]) })
	return reasons, nil
}
