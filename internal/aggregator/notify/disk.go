package notify

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

const diskName = "QuorvetDiskFilling"

// WatchDisk raises an alert for as long as trouble returns a description, until ctx ends. Every aggregator
// runs it. Its labels name none, so that disks which fill together page once.
func (n *Notifier) WatchDisk(ctx context.Context, trouble func() (description string, urgent bool)) {
	d := n.connect(ctx, nil)
	defer unwind.Wait(&d.running)
	// A full disk could not keep these in a file.
	d.raised = &raisedAlerts{logger: n.Logger, changed: make(chan struct{}, 1), byURL: map[string][]raised{}}
	d.offer(&bulletin{})
	var last alert
	var sent time.Time
	for ticks := time.Tick(look); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		switch description, urgent := trouble(); {
		case description == "" && last.Labels.get().Name != "":
			last = alert{}
			d.offer(&bulletin{})
		case description != "":
			a := n.diskAlert(description, urgent)
			if a.Labels == last.Labels && time.Since(sent) < resend {
				continue
			}
			if a.Labels == last.Labels {
				a.StartsAt = last.StartsAt
			}
			last, sent = a, time.Now()
			d.offer(&bulletin{raised: &a})
		}
	}
}

func (n *Notifier) diskAlert(description string, urgent bool) alert {
	severity := incident.Warning
	if urgent {
		severity = incident.Critical
	}
	return alert{
		Labels:   labelSet{Name: diskName, Cluster: n.Cluster, Severity: severity}.shared(),
		StartsAt: n.Now(), GeneratorURL: n.Console,
		Annotations: annotate(map[string]string{"summary": "the aggregators are running out of disk space", "description": description}),
	}
}
