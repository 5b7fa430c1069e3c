package recorder

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

const committeesPath = "/v1/committees?limit=10000"

// followTables records each epoch's committees. An epoch lasts at least its successor's notice of 10 s.
func (r *readers) followTables(ctx context.Context) {
	for noted := map[uint64]bool{}; pace.Sleep(ctx, min(5*r.beat(), 5*time.Second)); {
		r.noteTable(ctx, r.anyReplica(), noted)
	}
}

// noteTable reads the committees between two looks at the epoch, which must agree.
func (r *readers) noteTable(ctx context.Context, replica int, noted map[uint64]bool) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var before, after struct {
		Epoch   uint64
		Lines   int
		PerLine int `json:"per_line"`
	}
	var committees shown
	if r.ask(ctx, replica, "/v1/status", &before) != http.StatusOK || before.Epoch == 0 || noted[before.Epoch] ||
		r.ask(ctx, replica, committeesPath, &committees) != http.StatusOK ||
		r.ask(ctx, replica, "/v1/status", &after) != http.StatusOK || after != before {
		return
	}
	noted[before.Epoch] = true
	r.out.Write(record.Event{Table: &record.Table{Epoch: before.Epoch, PerLine: before.PerLine, Lines: before.Lines, Committees: committees.seating()}})
}

// ask decodes a replica's answer to an operator. The code is 0 if there was none that parses.
func (r *readers) ask(ctx context.Context, replica int, path string, into any) (code int) {
	code, body := call(ctx, r.http, r.access.Addresses[replica]+path, r.token(string(principal.Operator)), nil)
	if code == http.StatusOK && json.Unmarshal(body, into) != nil {
		return 0
	}
	return code
}

// seating returns the names on each committee of a list.
func (s shown) seating() (committees [][]string) {
	for _, committee := range s.Items {
		var names []string
		for _, member := range committee.Members {
			names = append(names, member.Name)
		}
		committees = append(committees, names)
	}
	return committees
}
