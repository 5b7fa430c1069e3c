package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

const (
	// operators is how many make changes at once, and how many look for them. A carrier has one.
	operators     = 3
	changeTimeout = 8 * time.Second
)

// operator makes changes on any replica, and keeps looking for them on the others.
type operator struct {
	*readers
	home *folder.Operator

	serial       atomic.Int64
	acknowledged sync.Map // by incident
	mu           sync.Mutex
	made         []change
}

// change is a request, and the way to see its effect.
type change struct {
	record.Key
	path string
	body map[string]any
	see  sight
	// confirmed is when the cluster said that it was made, or 0.
	confirmed record.Time
}

// newOperator returns nil if this recorder makes no changes.
func (c Config) newOperator(r *readers) (*operator, error) {
	if !c.hosts(0) || !c.Operate && !c.Adjust && !c.Churn && !c.Edit && c.Move == "" {
		return nil, nil
	}
	home, err := folder.LoadOperator(c.Dir)
	return &operator{readers: r, home: home}, err
}

// client returns the product's own, for the changes that take many steps.
func (o *operator) client() (*client.Client, error) {
	return client.New(client.Config{Addresses: o.access.Addresses, CA: o.access.CA, Token: o.token(string(principal.Operator)), Dial: o.dialer(ClientsHost)})
}

func (o *operator) run(ctx context.Context) {
	var group sync.WaitGroup
	count := operators
	if o.Carrier {
		count = 1
	}
	for range count {
		group.Go(func() {
			for pace.Sleep(ctx, rand.N(15*o.beat())) {
				o.act(ctx)
			}
		})
		group.Go(func() {
			for pace.Sleep(ctx, 2*o.beat()) {
				if made := o.changes(); len(made) > 0 {
					back := min(len(made), []int{5, 50, len(made)}[rand.N(3)])
					o.look(ctx, made[len(made)-1-rand.N(back)], o.anyReplica())
				}
			}
		})
	}
	group.Wait()
}

func (o *operator) changes() []change {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.made
}

// act makes one change of any kind.
func (o *operator) act(ctx context.Context) {
	name := fmt.Sprint("audit-", o.first, "-", o.serial.Add(1))
	switch draw := rand.N(10); {
	case draw == 0:
		o.revokeToken(ctx, name)
	case draw < 3:
		o.silence(ctx, name)
	default:
		o.annotate(ctx, name)
	}
}

// revokeToken issues a token, sees that it works, and revokes it.
func (o *operator) revokeToken(ctx context.Context, name string) {
	if _, err := o.home.IssueToken(principal.Identity{Role: principal.Reader, Name: name}); err != nil {
		return // The result shows how many were revoked.
	}
	revocation := change{
		Key: record.Key{Kind: record.RevokeToken, Subject: name}, path: "/v1/revocations", body: map[string]any{"role": "reader", "name": name},
		see: o.refusal,
	}
	o.look(ctx, revocation, o.anyReplica())
	o.make(ctx, revocation)
}

// silence makes a silence, and then lifts it.
func (o *operator) silence(ctx context.Context, name string) {
	const list = "/v1/silences?all=true&limit=10000"
	silence, ok := o.make(ctx, change{
		Key: record.Key{Kind: record.Silence, Subject: name}, path: "/v1/silences", body: map[string]any{"everything": true, "seconds": 86400, "reason": name},
		see: o.countAt(list, func(s shown) int { return count(s.Items, func(s shown) bool { return s.Reason == name }) }),
	})
	if ok {
		o.make(ctx, change{
			Key: record.Key{Kind: record.Lift, Subject: name}, path: fmt.Sprintf("/v1/silences/%d/lift", silence.ID), body: map[string]any{},
			see: o.countAt(list, func(s shown) int {
				return count(s.Items, func(s shown) bool { return s.Reason == name && s.Lifted != nil })
			}),
		})
	}
}

// annotate acknowledges one of the latest incidents, or writes a note on it if that may have been tried.
func (o *operator) annotate(ctx context.Context, name string) {
	asking, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var incidents shown
	if _, body := o.get(asking, o.anyReplica(), "/v1/incidents?limit=20"); json.Unmarshal(body, &incidents) != nil || len(incidents.Items) == 0 {
		return
	}
	incident := incidents.Items[rand.N(len(incidents.Items))]
	id := incident.ID
	path := fmt.Sprint("/v1/incidents/", id)
	if _, tried := o.acknowledged.LoadOrStore(id, true); tried || incident.Window < o.first {
		o.make(ctx, change{
			Key: record.Key{Kind: record.Note, Subject: fmt.Sprint(name, " on incident ", id)}, path: path + "/notes", body: map[string]any{"text": name},
			see: o.countAt(path, func(s shown) int { return count(s.Notes, func(s shown) bool { return s.Text == name }) }),
		})
		return
	}
	o.make(ctx, change{
		Key: record.Key{Kind: record.Acknowledge, Subject: fmt.Sprint("incident ", id)}, path: path + "/acknowledge", body: map[string]any{},
		see: o.acknowledgement(path),
	})
}

// make sends a change, again if its fate is unknown, and looks for it at once.
func (o *operator) make(ctx context.Context, c change) (answer shown, confirmed bool) {
	for range 3 {
		attempt, body := o.attempt(ctx, c.Key, c.path, c.body)
		if confirmed = attempt.Confirmed(); confirmed || attempt.Refused() {
			_ = json.Unmarshal(body, &answer) // Some answers are empty.
			break
		}
	}
	if confirmed {
		c.confirmed = now()
	}
	o.watch(ctx, c)
	return answer, confirmed
}

// watch looks for a change now, and from time to time afterwards.
func (o *operator) watch(ctx context.Context, c change) {
	o.mu.Lock()
	o.made = append(o.made, c)
	o.mu.Unlock()
	o.look(ctx, c, o.anyReplica())
}

// target returns the address of any replica, for a change that is about to be sent.
func (o *operator) target() string {
	replica := o.anyReplica()
	select {
	case o.Attempts <- replica:
	default:
	}
	return o.access.Addresses[replica]
}

// attempt sends a change to any replica, and records the answer.
func (o *operator) attempt(ctx context.Context, key record.Key, path string, send map[string]any) (attempt record.Change, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	attempt = record.Change{Key: key, Began: now()}
	attempt.Code, body = call(ctx, o.http, o.target()+path, o.token(string(principal.Operator)), asJSON(send))
	attempt.Ended = now()
	o.out.Write(record.Event{Change: &attempt})
	return attempt, body
}
