package aggregator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	pagingCall peer.Method[checkup, paging]                 = "paging"
	relayCall  peer.Method[notify.Request, notify.Response] = "relay"
)

// paging is what an aggregator knows of the way from windows to the pager.
type paging struct {
	Paths   []notify.Path
	Failing bool
	// Dropping has the trouble of each Alertmanager that does not keep its alerts, by URL.
	Dropping map[string]string
}

// linkedConsole returns the console to which an incident's page leads.
func (c *Config) linkedConsole() string {
	console := "https://" + c.Folder.Address()
	if c.SignOn != nil {
		console = c.SignOn.ConsoleFor(c.Folder.Address())
	}
	return strings.TrimSuffix(cmp.Or(c.ConsoleURL, console), "/")
}

// wireAlertmanagers is needed without any Alertmanager too, since a peer may have one.
func (s *Server) wireAlertmanagers(holds *incidents.Holds) {
	notifier := &notify.Notifier{
		Targets: s.Alertmanagers, Cluster: s.Folder.ID, Console: "https://" + s.Folder.Address(), Link: s.linkedConsole(),
		Schedule: s.Folder.Schedule, Store: s.store, Holds: holds, Barrier: s.Barrier, Commit: s.commit, Peers: pagingPeers{s},
		WatchdogFile: s.Folder.WatchdogPath,
		Apart:        func() bool { return s.raftLog.Status().Apart || s.contact.removed.Load() }, Now: s.Now, Transport: s.Host.transport(), Logger: s.Logger,
	}
	pagingCall.Serve(s.mesh, func(context.Context, checkup) (paging, error) {
		return paging{Paths: notifier.Paths(), Failing: notifier.Failing(), Dropping: notifier.Dropping()}, nil
	})
	relayCall.Serve(s.mesh, notifier.Relay)
	s.duties = append(s.duties, duty{"notifying", func(leading context.Context) error {
		notifier.Lead(leading)
		return nil
	}})
	if len(s.Alertmanagers) > 0 {
		s.chores = append(s.chores, notifier.Probe, func(ctx context.Context) { notifier.Watch(ctx, s.latestAnywhere) })
		s.chores = append(s.chores, func(ctx context.Context) { notifier.WatchDisk(ctx, s.diskTrouble) })
	}

	gauge := func(name, help string, value func() float64) {
		s.metrics.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "quorvet", Name: name, Help: help}, value))
	}
	gauge("alertmanagers_unreachable", "The Alertmanagers that take no alerts from this aggregator.", func() float64 {
		return float64(len(slices.DeleteFunc(notifier.Paths(), func(p notify.Path) bool { return p.Trouble == "" })))
	})
	gauge("pages_failing", "1 on a leader that can deliver incidents to no Alertmanager.", func() float64 { return number(notifier.Failing()) })
	gauge("untracked_windows", "Decided windows that incidents are overdue to follow.", func() float64 { return float64(incidents.Overdue(s.store)) })
}

// pagingPeers implements notify.Peers.
type pagingPeers struct{ *Server }

func (s pagingPeers) Paths(ctx context.Context) map[uint64][]notify.Path {
	paths := map[uint64][]notify.Path{}
	for _, answer := range s.askPaging(ctx) {
		if answer.ID != s.id {
			paths[answer.ID] = answer.Reply.Paths
		}
	}
	return paths
}

func (s pagingPeers) Relay(ctx context.Context, id uint64, request notify.Request) (notify.Response, error) {
	return relayCall.Call(ctx, s.mesh, id, request)
}

// askPaging returns the answers of the aggregators that give one.
func (s *Server) askPaging(ctx context.Context) []peer.Answer[paging] {
	ctx, cancel := context.WithTimeout(ctx, pulse)
	defer cancel()
	answers := pagingCall.CallAll(ctx, s.mesh, memberIDs(s.raftLog.Status()), checkup{})
	return slices.DeleteFunc(answers, func(a peer.Answer[paging]) bool { return a.Err != nil })
}

// pagingWarnings returns what stands between a fault and its page.
func (s *Server) pagingWarnings(ctx context.Context) (warnings []string) {
	answers := s.askPaging(ctx)
	used := slices.ContainsFunc(answers, func(a peer.Answer[paging]) bool { return len(a.Reply.Paths) > 0 })
	for _, answer := range answers {
		if answer.Reply.Failing {
			warnings = append(warnings, "The leader can deliver incidents to no Alertmanager, so nobody is paged.")
		}
		if used && len(answer.Reply.Paths) == 0 {
			warnings = append(warnings, fmt.Sprintf("Aggregator %d was started without --alertmanager.", answer.ID-1))
		}
		for _, url := range slices.Sorted(maps.Keys(answer.Reply.Dropping)) {
			warnings = append(warnings, fmt.Sprintf("The Alertmanager at %s lacks some alerts: %s.", url, answer.Reply.Dropping[url]))
		}
		for _, path := range answer.Reply.Paths {
			if path.Trouble != "" {
				warnings = append(warnings, fmt.Sprintf("Aggregator %d cannot send to the Alertmanager at %s: %s", answer.ID-1, path.URL, path.Trouble))
			}
		}
	}
	if overdue := incidents.Overdue(s.store); overdue > 1 && s.Serving() {
		warnings = append(warnings, fmt.Sprintf("Incidents are over %d windows behind, so new faults do not page yet.", overdue))
	}
	return warnings
}

// latestAnywhere returns the newest decided window. It asks the peers when its
// own is old, so that an aggregator that is only catching up raises no outage.
func (s *Server) latestAnywhere(ctx context.Context) int64 {
	latest := s.store.Head().Latest
	if s.Now().Sub(s.Folder.Schedule.Close(latest+1)) < wire.Deadline/3 {
		return latest
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, answer := range healthCall.CallAll(ctx, s.mesh, memberIDs(s.raftLog.Status()), checkup{}) {
		latest = max(latest, answer.Reply.LastWindow)
	}
	return latest
}
