package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// jsonReport is the body of POST /v1/reports. P stays raw until the report is
// known to be admissible, and is then read token by token, since floods are large.
type jsonReport struct {
	Epoch       *uint64        `json:"epoch"`
	Window      *int64         `json:"window"`
	P           jsontext.Value `json:"p"`
	NoData      []string       `json:"no_data"`
	Off         []string       `json:"off"`
	PollWindows uint64         `json:"poll_windows"`
	Why         jsontext.Value `json:"why"`
}

// Repeated lines are found by their position, which is cheaper than the library's check.
var repeats = jsontext.AllowDuplicateNames(true)

const (
	jsonOverhead = 4096
	jsonPerLine  = 40
)

// jsonLimit is the largest JSON report of the caller: the overhead, room for reasons, and for each
// line its share and its name. A byte that encoders may escape counts as six.
func (in *Server) jsonLimit(c caller) (limit int, _ *wire.Refusal) {
	for active := range c.head.Listers {
		committee, size := c.committee(active), 0
		if committee < 0 {
			continue
		}
		names, refusal := in.namer(active, committee)
		if refusal != nil {
			return 0, refusal
		}
		for _, line := range active.Committees[committee].Lines {
			size += jsonPerLine
			for _, b := range []byte(names.Name(line)) {
				if size++; b < '0' && b != '-' && b != '.' || b == '<' || b == '>' || b == '\\' || b > '~' {
					size += 5
				}
			}
		}
		retired := max(0, c.head.LongestFolded(committee)-len(active.Committees[committee].Lines))
		limit = max(limit, size+retired*(jsonPerLine+topology.MaxNameLength))
	}
	return limit + jsonOverhead + whyRoom(c.mostLines()), nil
}

// receipt answers a JSON report that was taken.
type receipt struct {
	Window  int64 `json:"window"`
	Decided int64 `json:"decided"`
	// Revision is that of its assignment.
	Revision uint64 `json:"revision"`
	// Warning says why its reasons were left out. A fault in them must not cost the report.
	Warning string `json:"warning,omitempty"`
}

func (in *Server) takeJSON(c caller, body []byte) (*receipt, *wire.Refusal) {
	report, err := parseJSON(body)
	if err != nil {
		return nil, wire.Refuse(0, http.StatusBadRequest, "bad report: %v", err)
	}
	key := reports.Key{Window: *report.Window, Epoch: *report.Epoch}
	in.Census.Told(c.id, in.Now(), jsonReporter)
	active, committee, _, refusal := in.Reports.Admit(c.id, key)
	if refusal != nil {
		in.noteReport(c, key.Window, nil, refusal)
		return nil, refusal
	}
	// A program may fetch its assignment only when it is told to, and would then never learn of a new line.
	// But it could not have heard of an edit during an outage, and the list of a past window may no longer be served.
	_, missed := c.head.FindMissed(key.Window)
	live := !missed && !c.head.Schedule.Overdue(key.Window, in.Now())
	if edits, _ := active.EditsSince(committee, key.Epoch); live && len(edits) > 0 && key.Window >= c.head.Schedule.FirstAnnounceable(c.head.Schedule.Close(edits[0].First-1)) {
		return nil, reports.Outdated(key, active.Revision(committee))
	}
	lister, theirs, _ := reports.Lister(in.Head(), active, c.id, key)
	names, refusal := in.namer(lister, theirs)
	if refusal != nil {
		return nil, refusal
	}
	listed, _ := lister.LinesAt(theirs, key.Epoch)
	findings, err := report.findings(len(listed), positionsIn(names, listed), active.Merger.Cut())
	if err != nil {
		return nil, wire.Refuse(key.Window, http.StatusUnprocessableEntity, "bad report: %v", err)
	}
	in.polling(c, report.PollWindows)
	taken := &receipt{Window: key.Window, Decided: c.head.FinalFor(c.id), Revision: c.head.RevisionsOf(c.id).Latest()}
	refusal = in.Reports.TakePosted(c.id, key, findings)
	in.noteReport(c, key.Window, findings, refusal)
	if refusal != nil || len(report.Why) == 0 || lister.Move() != active.Move() || in.Reasons == nil {
		return taken, refusal
	}
	if reasons, err := parseReasons(report.Why, positionsIn(names, active.Committees[committee].Lines)); err != nil {
		taken.Warning = fmt.Sprintf(`the report was taken without its "why": %v`, err)
	} else {
		in.Reasons.Tell(c.id, len(active.Collectors), key.Window, reasons)
	}
	return taken, nil
}

// positionsIn returns what finds a name in a committee's list of lines.
func positionsIn(inventory namer, lines []uint32) func(name string) (uint32, bool) {
	return func(name string) (uint32, bool) {
		line, known := inventory.Lookup(name)
		position, own := slices.BinarySearch(lines, line)
		if known && !own { // It may have been retired and added again since the list was made.
			position = slices.IndexFunc(lines, func(line uint32) bool { return inventory.Name(line) == name })
		}
		return uint32(position), known && position >= 0
	}
}

func notAssigned(line string) error {
	return fmt.Errorf("line %.80q is not assigned to this collector", line)
}

// parseJSON refuses unknown fields: a misspelt "p" would otherwise read as all clear.
func parseJSON(body []byte) (*jsonReport, error) {
	var report jsonReport
	if err := json.Unmarshal(body, &report, repeats, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("%.200s", err.Error())
	}
	if report.Epoch == nil || report.Window == nil {
		return nil, errors.New(`it needs "epoch" and "window"`)
	}
	return &report, nil
}

// findings encodes the report. position finds a name among the caller's lines.
func (r *jsonReport) findings(lines int, position func(name string) (uint32, bool), cut fdr.P) (wire.Findings, error) {
	type claim struct {
		tested, noData, off bool
		p                   fdr.P
	}
	claims := make([]claim, lines)
	enter := func(name string, c claim) error {
		at, own := position(name)
		switch {
		case !own:
			return notAssigned(name)
		case claims[at].tested:
			return fmt.Errorf("line %q has two p-values, or both a p-value and no data, or is off too", name)
		}
		claims[at] = c
		return nil
	}
	if err := r.eachP(func(name string, p fdr.P) error { return enter(name, claim{tested: true, p: p}) }); err != nil {
		return nil, err
	}
	for _, name := range r.NoData {
		if err := enter(name, claim{noData: true}); err != nil {
			return nil, err
		}
	}
	for _, name := range r.Off {
		if err := enter(name, claim{noData: true, off: true}); err != nil {
			return nil, err
		}
	}
	var report fdr.Report
	for at, c := range claims {
		if c.off {
			report.Off = append(report.Off, uint32(at))
		}
		if c.noData {
			report.NoData = append(report.NoData, uint32(at))
		} else if c.tested && c.p >= cut {
			report.Lines, report.P = append(report.Lines, uint32(at)), append(report.P, c.p)
		}
	}
	return wire.AppendFindings(nil, &report), nil
}

// eachP visits the members of P, which parseJSON has found to be valid JSON.
func (r *jsonReport) eachP(visit func(name string, p fdr.P) error) error {
	if len(r.P) == 0 || r.P.Kind() == 'n' {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(r.P), repeats)
	if start, _ := decoder.ReadToken(); start.Kind() != '{' {
		return errors.New(`"p" must be an object of lines and their p-values`)
	}
	for decoder.PeekKind() == '"' {
		key, _ := decoder.ReadToken()
		name := key.String()
		raw, _ := decoder.ReadValue()
		value, err := parseNumber(raw)
		if err != nil {
			return fmt.Errorf(`line %.80q: %.40s is not a p-value; a line without one goes under "no_data"`, name, raw)
		}
		p, err := fdr.ParseP(value)
		if err != nil {
			return fmt.Errorf("line %.80q: %w", name, err)
		}
		if err := visit(name, p); err != nil {
			return err
		}
	}
	return nil
}
