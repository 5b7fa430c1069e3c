package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// anyLines is more lines than a ban can blind.
const anyLines = 1 << 30

// churn changes the collectors until ctx ends. Only liars are quarantined or
// revoked, and a newcomer behaves as the one that it follows, so every clear fault must still be found.
func (o *operator) churn(ctx context.Context, f *fleet) error {
	cluster, err := o.client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	for round := 0; ctx.Err() == nil; round++ {
		o.quarantineLiars(ctx, f)
		lies := round%2 == 0
		own := slices.DeleteFunc(slices.Clone(f.collectors), func(c *collector) bool { return c.lies != lies })
		if len(own) == 0 {
			continue
		}
		if err := o.unseat(ctx, cluster, f, own[rand.N(len(own))]); err != nil && ctx.Err() == nil {
			return fmt.Errorf("changing a collector: %w", err)
		}
	}
	return nil
}

// quarantineLiars bans the second committee's liars for a while. They are a third of it, so all its lines are then degraded.
func (o *operator) quarantineLiars(ctx context.Context, f *fleet) {
	liars := slices.DeleteFunc(slices.Clone(f.seats), func(s seat) bool { return s.committee != 1 || !s.lies || s.name == "" })
	for _, s := range liars {
		o.insist(ctx, record.Key{Kind: record.Quarantine, Subject: s.name}, "/v1/quarantine", map[string]any{"collectors": []string{s.name}, "accept_blind_lines": anyLines})
	}
	pace.Sleep(ctx, 8*time.Second)
	for _, s := range liars {
		o.insist(ctx, record.Key{Kind: record.Release, Subject: s.name}, "/v1/release", map[string]any{"collectors": []string{s.name}})
	}
}

// insist sends a change until it is confirmed, or ctx ends.
func (o *operator) insist(ctx context.Context, key record.Key, path string, body map[string]any) {
	for pace.Sleep(ctx, pause) {
		if attempt, _ := o.attempt(ctx, key, path, body); attempt.Confirmed() {
			return
		}
	}
}

// unseat revokes and replaces a liar, or enrols a spare and removes an honest collector. It returns once the newcomer has the seat.
func (o *operator) unseat(ctx context.Context, cluster *client.Client, f *fleet, old *collector) error {
	done := record.Change{Key: record.Key{Kind: record.Unseat, Subject: old.name}, Began: now(), Code: 200}
	heir := o.heir(old.seat)
	request := client.ChangeRequest{Enrol: []client.Enrolment{heir.enrolment()}, Trust: true, AcceptRisks: true, WarmUpMS: 2000}
	if old.lies {
		request.Enrol[0].Replaces = old.name
		o.insist(ctx, record.Key{Kind: record.Revoke, Subject: old.name}, "/v1/revocations", map[string]any{"role": "collector", "name": old.name, "accept_blind_lines": anyLines})
	} else {
		request.Remove = []string{old.name}
	}
	if _, err := stage(ctx, cluster, request); err != nil {
		return err
	}
	f.seats[slices.IndexFunc(f.seats, func(s seat) bool { return s.name == old.name })].name = ""
	if err := o.host(ctx, f, heir); err != nil {
		return err
	}
	if err := o.seeThrough(ctx, cluster, "replacing "+old.name, func() bool {
		seats, known := seated(ctx, cluster)
		return known && !seats[old.name] && (seats[heir.name] || o.Setup.Vantages != nil) // With regions, there are other spares.
	}); err != nil {
		return err
	}
	old.leave()
	f.collectors = slices.DeleteFunc(f.collectors, func(c *collector) bool { return c == old })
	done.Ended = now()
	o.out.Write(record.Event{Change: &done})
	return nil
}

// heir returns the part of a new collector that behaves as an old one.
func (o *operator) heir(old seat) seat {
	old.name = fmt.Sprint("heir-", o.first, "-", o.serial.Add(1))
	if region := old.vantage.Region; region != "" {
		old.name += "-" + region
	}
	return old
}

func (s seat) enrolment() client.Enrolment {
	return client.Enrolment{Name: s.name, Region: s.vantage.Region, Reaches: s.vantage.Reaches}
}

// host makes a new collector's folder, and starts it.
func (o *operator) host(ctx context.Context, f *fleet, newcomer seat) error {
	if err := o.home.WriteCollectors([]string{newcomer.name}); err != nil {
		return err
	}
	f.seats = append(f.seats, newcomer)
	c, err := f.link()
	if err == nil {
		f.play(ctx, c, o.header.LastClosed(now()))
	}
	return err
}

// seeThrough waits until a change is done. Unless the script is a carrier's it forces it every
// half minute, since storms then trouble most lines.
func (o *operator) seeThrough(ctx context.Context, cluster *client.Client, what string, done func() bool) error {
	task := record.Task{What: what, Began: now()}
	defer func() {
		task.Ended = now()
		o.out.Write(record.Event{Task: &task})
	}()
	for forced := time.Now(); !done(); {
		if !pace.Sleep(ctx, max(time.Second, 2*o.beat())) {
			return ctx.Err()
		}
		if !o.Carrier && time.Since(forced) > 30*time.Second {
			forced = time.Now()
			_, _ = cluster.Change(ctx, client.ChangeRequest{Force: true, AcceptRisks: true}) // It is tried again.
		}
	}
	return nil
}

// stage sends a request until it is taken. A refusal may mean that an earlier attempt was, which is then not confirmed.
func stage(ctx context.Context, cluster *client.Client, request client.ChangeRequest) (confirmed bool, err error) {
	for uncertain := false; pace.Sleep(ctx, pause); {
		asking, cancel := context.WithTimeout(ctx, changeTimeout)
		_, err := cluster.Change(asking, request)
		switch cancel(); {
		case errors.Is(err, client.ErrUncertain), errors.Is(err, context.DeadlineExceeded):
			uncertain = true
		case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrConflict):
		case uncertain:
			return err == nil, nil
		default:
			return err == nil, err
		}
	}
	return false, ctx.Err()
}

// seated returns the collectors that have seats.
func seated(ctx context.Context, cluster *client.Client) (_ map[string]bool, known bool) {
	seats := map[string]bool{}
	for committee, err := range cluster.Committees(ctx) {
		if err != nil {
			return nil, false
		}
		for _, member := range committee.Members {
			seats[member.Name] = true
		}
	}
	return seats, true
}
