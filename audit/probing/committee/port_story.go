package committee

import (
	"math"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/model/fdr"
)

// An incident opens at these e-values, for each line of the inventory, under the default policy.
const pagingE, ticketE = 2000, 2000 / 11.0

// A PortStory is a committee's ports, of which the first may fail.
type PortStory struct {
	Config
	// From Warm on, the first port loses a share of its pings for as long as it Lasts. The story ends After that.
	Warm, Lasts, After time.Duration
	Loss               float64
	// Through is how far through a window the fault begins, from 0 up to 1.
	Through float64
}

// A PortOutcome is what the cluster made of a PortStory.
type PortOutcome struct {
	// Found is the seconds from the onset to the first window that would open an incident, and Overhang from the repair to the last alert.
	Found, Overhang float64
	// Lapses counts the windows without an alert between those.
	Lapses int
	// FalsePages and FalseTickets count the healthy places that would have had one, and FalseAlerts all their alerts.
	FalsePages, FalseTickets, FalseAlerts int
	// Load is the pings a second that a healthy line got.
	Load float64
}

// Run plants the fault.
func (s PortStory) Run() (o PortOutcome) {
	onset := s.Warm + time.Duration(s.Through*float64(Window))
	faulty := map[fdr.PlaceKey]bool{}
	if key := s.Topology.Key(0); s.Loss > 0 {
		for i := range s.Topology.PerPort {
			s.Lines[i].Fault = access.Fault{From: onset, Until: onset + s.Lasts, Loss: s.Loss}
		}
		faulty[key], faulty[key.Dead()] = s.Loss < 1, s.Loss == 1
	}
	plain := map[fdr.PlaceKey]bool{}
	for port := range len(s.Lines) / s.Topology.PerPort {
		plain[s.Topology.Key(port)] = true
	}
	c, blamed := New(s.Config), map[fdr.PlaceKey]bool{}
	for c.Now < s.Warm {
		c.Next()
	}
	before := meanPings(s.Lines)
	for o.Found = math.Inf(1); c.Now < s.Warm+s.Lasts+s.After; {
		c.Next()
		alerting := false
		for _, place := range c.Places {
			e := place.E.Float() / float64(s.Inventory)
			opens := e >= pagingE || plain[place.Key] && e >= ticketE
			switch {
			case e < 1/0.05:
			case faulty[place.Key] && c.Now > onset:
				alerting, o.Overhang = true, max((c.Now-onset-s.Lasts).Seconds(), 0)
				if opens {
					o.Found = min(o.Found, (c.Now - onset).Seconds())
				}
			default:
				o.FalseAlerts++
				blamed[place.Key] = blamed[place.Key] || opens
			}
		}
		if !alerting && !math.IsInf(o.Found, 1) && c.Now < onset+s.Lasts {
			o.Lapses++
		}
	}
	for key, opened := range blamed {
		if opened && plain[key] {
			o.FalseTickets++
		} else if opened {
			o.FalsePages++
		}
	}
	o.Load = (meanPings(s.Lines) - before) / (c.Now - s.Warm).Seconds()
	return o
}

// meanPings returns those that a line without a fault has had.
func meanPings(lines []access.Line) float64 {
	sum, healthy := 0, 0
	for i := range lines {
		if lines[i].Fault.Loss == 0 {
			sum, healthy = sum+lines[i].Pings, healthy+1
		}
	}
	return float64(sum) / float64(healthy)
}
