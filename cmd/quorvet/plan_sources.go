package main

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

// sourcePlan says what it costs to feed a committee from shared sources.
type sourcePlan struct {
	// Sources counts the lines by how many independent ones they have.
	Sources []client.SourceCount `json:"sources,omitempty"`
	// LiarsBesideRelay is how many members may lie while one of three relays does. BeyondThat is the share of committees that have more.
	LiarsBesideRelay int     `json:"liars_beside_a_relay"`
	BeyondThat       float64 `json:"committees_with_more_liars"`
	// noThreeRelays says that relays were listed, and no node has three.
	noThreeRelays bool
}

func (c planCommand) sources(p *fleetPlan, lists *folder.Options) (sourcePlan, error) {
	if c.Relays == "" {
		return planSources(p, nil, c.Kafka, nil), nil
	}
	if lists == nil {
		return sourcePlan{}, errors.New("with --relays, --lines must be a file that gives the lines their nodes")
	}
	table, err := readRelays(c.Relays)
	return planSources(p, table, c.Kafka, lists.Inventory), err
}

// planSources needs an inventory only if there is a table of relays.
func planSources(p *fleetPlan, table *relays.Table, kafka bool, inventory *topology.Inventory) sourcePlan {
	liars := int(math.Ceil(float64(p.Hosts)*float64(p.Compromised) - 1e-9))
	plan := sourcePlan{LiarsBesideRelay: relays.Spare(p.PerLine), BeyondThat: relays.ChanceBeyondSpare(p.PerLine, p.Hosts, liars)}
	var readers uint64
	if kafka {
		readers = 1<<p.PerLine - 1
	}
	lines := map[int]int{}
	if inventory == nil {
		lines[table.Sources("", p.PerLine, readers)] = p.Lines
	} else {
		plan.noThreeRelays = true
		for place, count := range inventory.Places() {
			plan.noThreeRelays = plan.noThreeRelays && len(table.Of(place.Node)) < 3
			lines[table.Sources(place.Node, p.PerLine, readers)] += count
		}
	}
	for _, sources := range slices.Sorted(maps.Keys(lines)) {
		if lines[sources] > 0 {
			plan.Sources = append(plan.Sources, client.SourceCount{Sources: sources, Lines: lines[sources]})
		}
	}
	return plan
}

func (p sourcePlan) describeSources() string {
	text := []string{"Independent sources: " + display.Sources(p.Sources) + ". Kafka, or one relay, is one source, which can mislead a whole committee."}
	if p.noThreeRelays {
		return text[0]
	}
	if p.LiarsBesideRelay < 0 {
		return strings.Join(append(text, "At this size, so can one of three relays."), "\n")
	}
	return strings.Join(append(text, fmt.Sprintf("One of three relays changes no clear verdict while at most %d of the other members lie. More do in %s of committees.",
		p.LiarsBesideRelay, percentOf(p.BeyondThat))), "\n")
}
