package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

type livePorts struct {
	portWorld
	Loss  []float64     `default:"1,0.3,0.1,0.05" help:"What the faulty ports lose, in turn. They are the first of each node."`
	Hide  int           `help:"So many members report every line and place healthy, and send no ping."`
	Warm  time.Duration `default:"2m"`
	Apart time.Duration `default:"23.7s" help:"The time between two faults' onsets."`
	Lasts time.Duration `default:"80s"`
}

// A plantedPort is a fault, and the seconds from its onset to its incident, and from its repair to that one's end.
type plantedPort struct {
	access.Fault
	opened, ended float64
	title         string
}

func (l *livePorts) Run(r *rig) error {
	lines, planted := l.network(l.Seed), map[string]*plantedPort{}
	var inventory strings.Builder
	inventory.WriteString("line,address,node,port,ping_limit\n")
	for i := range lines {
		node, port := l.topology().Place(i)
		fmt.Fprintf(&inventory, "L%d,%s,%s,%s,%g\n", i, address(i), node, port, lines[i].StatedLimit())
		if n := i / l.PerPort / l.PerNode; i/l.PerPort%l.PerNode == 0 {
			from := l.Warm + time.Duration(n)*l.Apart
			lines[i].Fault = access.Fault{From: from, Until: from + l.Lasts, Loss: l.Loss[n%len(l.Loss)]}
			planted[port] = &plantedPort{Fault: lines[i].Fault, opened: math.Inf(1), ended: math.Inf(1)}
		}
	}
	network := openTunnel(r, lines)
	r.found(inventory.String(), l.Seats, 1, 0)
	for i := range l.Seats {
		if i < l.Hide { // With no probes it has no data, and lists no place.
			r.collector(i)
		} else {
			r.collector(i, "--probe", "icmp")
		}
	}
	operator, others := r.operator(), map[uint64]string{}
	for end := l.Warm + time.Duration(len(planted))*l.Apart + l.Lasts + 2*time.Minute; time.Since(network.began) < end; time.Sleep(200 * time.Millisecond) {
		for incident, err := range operator.Incidents(context.Background(), client.IncidentQuery{}) {
			must.Do(err)
			if fault := planted[incident.Place.Port]; fault != nil && incident.Level == "port" && time.Since(network.began) > fault.From {
				fault.see(incident, time.Since(network.began))
			} else if incident.Level != "line" && incident.Kind != "blind" {
				others[incident.ID] = incident.Title
			}
		}
	}
	l.print(planted, others)
	return nil
}

func (p *plantedPort) see(incident client.Incident, now time.Duration) {
	if p.Loss == 1 && incident.Severity != "critical" {
		return
	}
	p.opened = min(p.opened, (now - p.From).Seconds())
	if p.title == "" && incident.Metric != "" {
		p.title = incident.Title + ": " + incident.Why
	}
	if incident.State != "open" && now > p.Until {
		p.ended = min(p.ended, (now - p.Until).Seconds())
	}
}

func (l *livePorts) print(planted map[string]*plantedPort, others map[uint64]string) {
	for _, loss := range slices.Compact(slices.Clone(l.Loss)) {
		var opened, ended []float64
		example := ""
		for _, p := range planted {
			if p.Loss == loss {
				opened, ended, example = append(opened, p.opened), append(ended, p.ended), p.title
			}
		}
		fmt.Printf("%3.0f%% loss: incident after %s %.1f; recovers %s after the repair; %q\n", 100*loss, spreadOf(opened, "s"), opened, spreadOf(ended, "s"), example)
	}
	fmt.Printf("%d other incidents of ports or nodes: %v\n", len(others), others)
}
