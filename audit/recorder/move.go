package recorder

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// mover changes the committees, one change after another.
type mover struct {
	*operator
	cluster *client.Client
	fleet   *fleet
}

// move changes the committees in the way that the fleet's Config names, until ctx ends.
func (o *operator) move(ctx context.Context, f *fleet) error {
	cluster, err := o.client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	m := mover{o, cluster, f}
	how := map[string]func(context.Context, shown) error{"rotate": m.rotate, "evacuate": m.evacuate, "widen": m.widen}[f.Move]
	for pace.Sleep(ctx, pause) {
		var table shown
		asking, cancel := context.WithTimeout(ctx, readTimeout)
		code := o.ask(asking, o.anyReplica(), committeesPath, &table)
		if cancel(); code != http.StatusOK {
			continue
		}
		if err := how(ctx, table); err != nil && ctx.Err() == nil {
			return fmt.Errorf("changing the committees: %w", err)
		}
	}
	return nil
}

// rotate must leave no committee as it was.
func (m mover) rotate(ctx context.Context, table shown) error {
	began := now()
	if err := m.stage(ctx, client.ChangeRequest{Rotate: true}); err != nil {
		return err
	}
	return m.finish(ctx, record.Rotate, began, func(members []string) bool {
		return !slices.ContainsFunc(table.seating(), func(old []string) bool { return slices.Equal(old, members) })
	})
}

// widen adds two seats to every committee, for as long as the fleet can fill two, and one for each region.
func (m mover) widen(ctx context.Context, table shown) error {
	began, size := now(), len(table.Items[0].Members)+2
	regions := map[string]bool{}
	for _, vantage := range m.Setup.Vantages {
		regions[vantage.Region] = true
	}
	if max(2, len(regions))*size > len(m.fleet.seats) {
		<-ctx.Done()
		return nil
	}
	if err := m.stage(ctx, client.ChangeRequest{PerLine: size}); err != nil {
		return err
	}
	return m.finish(ctx, record.Widen, began, func(members []string) bool { return len(members) >= size })
}

// evacuate empties a committee, and then enrols as many collectors, who behave as its members did.
func (m mover) evacuate(ctx context.Context, table shown) error {
	began, at := now(), rand.N(len(table.Items))
	evacuees, request := table.seating()[at], client.ChangeRequest{Evacuate: []int{int(table.Items[at].Committee)}}
	confirmed, err := stage(ctx, m.cluster, m.briskly(request))
	if err != nil {
		return err
	}
	for _, name := range evacuees {
		ban := record.Change{Key: record.Key{Kind: record.Quarantine, Subject: name}, Began: began, Ended: now(), Code: http.StatusGatewayTimeout}
		if confirmed {
			ban.Code = http.StatusOK
		}
		m.out.Write(record.Event{Change: &ban})
	}
	if err := m.finish(ctx, record.Evacuate, began, func(members []string) bool {
		return !slices.ContainsFunc(members, func(name string) bool { return slices.Contains(evacuees, name) })
	}); err != nil {
		return err
	}
	return m.rebuild(ctx, evacuees)
}

func (m mover) rebuild(ctx context.Context, evacuees []string) error {
	began, request := now(), client.ChangeRequest{Trust: true}
	var heirs []seat
	for _, old := range m.fleet.seats {
		if slices.Contains(evacuees, old.name) {
			heirs = append(heirs, m.heir(old))
			request.Enrol = append(request.Enrol, heirs[len(heirs)-1].enrolment())
		}
	}
	for _, c := range m.fleet.collectors {
		if slices.Contains(evacuees, c.name) {
			c.leave()
		}
	}
	if err := m.stage(ctx, request); err != nil {
		return err
	}
	for _, heir := range heirs {
		if err := m.host(ctx, m.fleet, heir); err != nil {
			return err
		}
	}
	return m.finish(ctx, record.Enrol, began, func([]string) bool { return true })
}

func (m mover) briskly(request client.ChangeRequest) client.ChangeRequest {
	request.AcceptRisks, request.WarmUpMS = true, 2000
	return request
}

func (m mover) stage(ctx context.Context, request client.ChangeRequest) error {
	_, err := stage(ctx, m.cluster, m.briskly(request))
	return err
}

// finish waits until the cluster says that what was asked so far is done. From then on every committee must show the outcome.
func (m mover) finish(ctx context.Context, kind record.Kind, began record.Time, outcome func(members []string) bool) error {
	var first *client.ChangeProgress
	if err := m.seeThrough(ctx, m.cluster, string(kind), func() bool {
		progress, err := m.cluster.Progress(ctx)
		if err != nil {
			return false
		}
		first = cmp.Or(first, &progress)
		done, err := m.cluster.Finished(ctx, *first, progress)
		return err == nil && done
	}); err != nil {
		return err
	}
	key := record.Key{Kind: kind, Subject: fmt.Sprint("of ", began)}
	m.out.Write(record.Event{Change: &record.Change{Key: key, Began: began, Ended: now(), Code: http.StatusOK}})
	m.watch(ctx, change{Key: key, see: m.countAt(committeesPath, func(s shown) int {
		if slices.ContainsFunc(s.seating(), func(members []string) bool { return !outcome(members) }) {
			return 0
		}
		return 1
	})})
	return nil
}
