package intake

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// jsonReport is the body of POST /v1/reports. Pointers tell null and absent from
// 0, which as a p-value is the strongest claim there is.
type jsonReport struct {
	Epoch  *uint64             `json:"epoch"`
	Window *int64              `json:"window"`
	P      map[string]*float64 `json:"p"`
	NoData []string            `json:"no_data"`
}

// jsonLimit is the largest JSON report of the caller: 4 KiB, and for each line
// 40 bytes and its name. A byte that encoders may escape counts as six.
func (c caller) jsonLimit() (limit int) {
	for _, term := range []*state.Term{c.head.Current, c.head.Next} {
		committee, size := c.committee(term), 0
		if committee < 0 {
			continue
		}
		for _, line := range term.Committees[committee].Lines {
			size += 40
			for _, b := range []byte(term.Inventory.Name(line)) {
				if size++; b < '0' && b != '-' && b != '.' || b == '<' || b == '>' || b == '\\' || b > '~' {
					size += 5
				}
			}
		}
		limit = max(limit, size)
	}
	return limit + 4096
}

func (in *Intake) takeJSON(c caller, body []byte) (window int64, refusal *wire.Refusal) {
	if len(body) > smallBody {
		in.heavy.Lock()
		defer in.heavy.Unlock()
	}
	report, err := parseJSON(body)
	if err != nil {
		return 0, wire.Refuse(0, http.StatusBadRequest, "bad report: %v", err)
	}
	key := shard.Key{Window: *report.Window, Epoch: *report.Epoch}
	term, committee, _, refusal := in.Shard.Admit(c.id, key)
	if refusal != nil {
		return 0, refusal
	}
	findings, err := report.findings(func(name string) (uint32, bool) {
		line, known := term.Inventory.Lookup(name)
		position, own := slices.BinarySearch(term.Committees[committee].Lines, line)
		return uint32(position), known && own
	}, term.Merger.Cut())
	if err != nil {
		return 0, wire.Refuse(key.Window, http.StatusUnprocessableEntity, "bad report: %v", err)
	}
	return key.Window, in.Shard.Take(c.id, key, findings)
}

// parseJSON refuses unknown fields: a misspelt "p" would otherwise read as all clear.
func parseJSON(body []byte) (*jsonReport, error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	var report jsonReport
	if err := decoder.Decode(&report); err != nil {
		return nil, fmt.Errorf("%.200s", err.Error())
	}
	if len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return nil, errors.New("there is more after the JSON object")
	}
	if report.Epoch == nil || report.Window == nil {
		return nil, errors.New(`it needs "epoch" and "window"`)
	}
	return &report, nil
}

// findings encodes the report. position finds a name among the caller's lines.
func (r *jsonReport) findings(position func(name string) (uint32, bool), cut evidence.P) (wire.Findings, error) {
	const notOwn = "line %.80q is not assigned to this collector"
	var report evidence.Report
	values := make(map[uint32]evidence.P, len(r.P))
	for name, value := range r.P {
		at, own := position(name)
		if !own {
			return nil, fmt.Errorf(notOwn, name)
		}
		if value == nil {
			return nil, fmt.Errorf(`the p-value of line %q is null: list it under "no_data"`, name)
		}
		p, err := evidence.ParseP(*value)
		if err != nil {
			return nil, fmt.Errorf("line %q: %w", name, err)
		}
		if p >= cut {
			values[at] = p
		}
	}
	for _, name := range r.NoData {
		at, own := position(name)
		if !own {
			return nil, fmt.Errorf(notOwn, name)
		}
		if _, both := r.P[name]; both {
			return nil, fmt.Errorf("line %q has both a p-value and no data", name)
		}
		report.NoData = append(report.NoData, at)
	}
	slices.Sort(report.NoData)
	report.NoData = slices.Compact(report.NoData)
	report.Lines = slices.Sorted(maps.Keys(values))
	for _, at := range report.Lines {
		report.P = append(report.P, values[at])
	}
	return wire.AppendFindings(nil, &report), nil
}
