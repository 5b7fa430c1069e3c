package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// sweepers is how many looks each replica gets at once in the last sweep.
const sweepers = 8

// A sight fills in what look.Replica shows of a change, and reports whether that replica knew.
type sight func(ctx context.Context, c change, look *record.Look) bool

// shown is what matters of an incident, or of a list of incidents, events, silences or committees.
type shown struct {
	ID, Committee            uint64
	Window                   int64
	Type, Text, Reason, Name string
	Acknowledged, Lifted     any
	Notes, Members, Items    []shown
}

func count(list []shown, match func(shown) bool) (n int) {
	for _, item := range list {
		if match(item) {
			n++
		}
	}
	return n
}

// countAt sees a change in the answer to one path.
func (o *operator) countAt(path string, count func(shown) int) sight {
	return func(ctx context.Context, _ change, look *record.Look) bool {
		var answer shown
		code := o.ask(ctx, look.Replica, path, &answer)
		if code == http.StatusOK {
			look.Count = count(answer)
		}
		return code == http.StatusOK || code == http.StatusNotFound
	}
}

// acknowledgement sees one in the history of the incident at path, which keeps it after it has been
// withdrawn. The incident is read between two looks at that, and must agree with them if they agree.
func (o *operator) acknowledgement(path string) sight {
	type tally struct{ made, ended int }
	history := func(ctx context.Context, replica int) (t tally, code int) {
		var events shown
		code = o.ask(ctx, replica, path+"/events?limit=10000", &events)
		t.made = count(events.Items, func(s shown) bool { return s.Type == "acknowledged" })
		t.ended = count(events.Items, func(s shown) bool { return s.Type == "unacknowledged" })
		return t, code
	}
	return func(ctx context.Context, _ change, look *record.Look) bool {
		before, code := history(ctx, look.Replica)
		if code != http.StatusOK {
			return code == http.StatusNotFound
		}
		// Only after a withdrawal may a second attempt count too.
		look.Count = max(min(1, before.made), before.made-before.ended)
		var incident shown
		if o.ask(ctx, look.Replica, path, &incident) == http.StatusOK {
			after, code := history(ctx, look.Replica)
			look.Contradicts = code == http.StatusOK && after == before && (incident.Acknowledged != nil) != (after.made > after.ended)
		}
		return true
	}
}

// refusal sees a token's revocation as a 401, on any of the reads that a majority confirms.
// A replica that has a window from after the revocation knows of it too.
func (o *operator) refusal(ctx context.Context, c change, look *record.Look) bool {
	// clocks is how far the cluster's time may be from this machine's.
	const clocks = 2 * time.Second
	paths := []string{"/v1/incidents?limit=1", "/v1/silences?limit=1", "/v1/windows/latest", "/v1/windows?limit=1"}
	if later := o.header.LastClosed(c.confirmed.Add(clocks)) + 1; c.confirmed != 0 && later < o.header.LastClosed(now()) {
		paths = append(paths, fmt.Sprint("/v1/windows/", later), fmt.Sprint("/v1/windows/", later, "/blind"))
	}
	code, _ := call(ctx, o.http, o.access.Addresses[look.Replica]+paths[rand.N(len(paths))], o.token(filepath.Join("tokens", c.Subject)), nil)
	if code == http.StatusUnauthorized {
		look.Count = 1
	}
	return code == http.StatusUnauthorized || code == http.StatusOK
}

// look asks a replica whether a change is made, and reports whether it knew.
func (o *operator) look(ctx context.Context, c change, replica int) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	look := record.Look{Key: c.Key, Replica: replica, Began: now()}
	if !c.see(ctx, c, &look) {
		return false
	}
	look.Ended = now()
	o.out.Write(record.Event{Look: &look})
	return true
}

// sweep looks once more for every change on every replica, and gives up on one that stays away.
func (o *operator) sweep(ctx context.Context) {
	var group sync.WaitGroup
	made := o.changes()
	for replica := range o.access.Addresses {
		for first := range sweepers {
			group.Go(func() {
				for i := first; i < len(made); i += sweepers {
					asking, cancel := context.WithTimeout(ctx, readTimeout)
					err := pace.Until(asking, func() bool { return o.look(asking, made[i], replica) })
					if cancel(); err != nil {
						return
					}
				}
			})
		}
	}
	group.Wait()
}
