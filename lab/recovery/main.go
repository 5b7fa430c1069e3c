// Command recovery checks the log's recovery guard, and the designs that lost to
// it, by visiting every state of a small abstract cluster.
//
//	go run ./lab/recovery -nodes 5 -campaigns 1 -restarts 1 -design outline
//	go run ./lab/recovery -nodes 5 -witnessed untimed
//
// The model is of the protocol, not of the code: internal/raftlog/core's
// simulation runs that. It has no clock, any message may take any time, and each
// leader writes one entry. It checks safety only. Where it simplifies, it allows
// more than the code does, never less.
//
// Witnessed starts, moves and vouches have a model of their own: see [witnessModel].
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
)

// design is a set of rules for recovery.
type design struct {
	// fenceGap is how far above the highest term heard the fence is. 0 is no guard.
	fenceGap uint8
	// maxExtra caps the answers that are needed beyond a majority.
	maxExtra int
	// plainPreVote grants a pre-vote from any lower term, as Raft does.
	plainPreVote bool
	skipLevel    bool
	// countsLate counts a suspect that started during the round.
	countsLate bool
	// byFloor joins Raft before copying, and votes as if the floor were its log.
	byFloor bool
	// skipCopy lifts the guard as soon as the floor is known.
	skipCopy bool
}

var designs = map[string]design{
	"shipped":  {fenceGap: 2, maxExtra: 2},
	"no-guard": {plainPreVote: true},
	// Two polls and a fence one term up. It also waits for old votes to
	// expire, which a paused candidate defeats, so the wait is not modelled.
	"outline":        {fenceGap: 1, maxExtra: 2, plainPreVote: true, skipLevel: true, countsLate: true},
	"fence-by-one":   {fenceGap: 1, maxExtra: 2},
	"plain-pre-vote": {fenceGap: 2, maxExtra: 2, plainPreVote: true},
	"no-level":       {fenceGap: 2, maxExtra: 2, skipLevel: true},
	"bare-majority":  {fenceGap: 2},
	"vote-by-floor":  {fenceGap: 2, maxExtra: 2, byFloor: true},
	"no-copy":        {fenceGap: 2, maxExtra: 2, skipCopy: true},
	"one-extra":      {fenceGap: 2, maxExtra: 1},
	"counts-late":    {fenceGap: 2, maxExtra: 2, countsLate: true},
}

// model is a design, and the bounds within which it is checked.
type model struct {
	design
	nodes, campaigns, restarts int
	// maxTerm is the highest that an election may reach. Fences go beyond it.
	maxTerm       uint8
	cleanRestarts bool
	lemmas        bool
	// change is 1 if a voter is added, and -1 if one is removed.
	change int
}

func main() {
	var m model
	name := flag.String("design", "shipped", fmt.Sprint("one of ", slices.Sorted(maps.Keys(designs))))
	flag.IntVar(&m.nodes, "nodes", 5, "replicas, from 3 to 6")
	flag.IntVar(&m.campaigns, "campaigns", 1, "elections that may be won after the first, up to 3")
	flag.IntVar(&m.restarts, "restarts", 1, "restarts on a wiped disk, up to 3")
	flag.BoolVar(&m.cleanRestarts, "clean", false, "let restarts keep their disks too")
	flag.BoolVar(&m.lemmas, "lemmas", false, "check too the claims that the promises rest on")
	flag.IntVar(&m.change, "change", 0, "1 adds the last voter, and -1 removes it")
	maxTerm := flag.Uint("max-term", 4, "the highest term of an election, up to 9")
	witnessed := flag.String("witnessed", "", fmt.Sprint("check witnessed starts instead, with up to 9 nodes, by one of ", slices.Sorted(maps.Keys(witnessDesigns))))
	flag.Parse()
	if design, known := witnessDesigns[*witnessed]; known && m.nodes >= 3 && m.nodes <= maxOthers+1 {
		os.Exit(int(bit(!witnessModel{design, m.nodes}.report(*witnessed))))
	}
	var known bool
	m.maxTerm = uint8(*maxTerm)
	if m.design, known = designs[*name]; !known || *witnessed != "" || m.nodes < 3 || m.nodes > maxNodes ||
		m.campaigns >= maxCampaigns || m.restarts > maxRestarts || *maxTerm > 9 {
		flag.Usage()
		os.Exit(2)
	}
	states, path := m.check()
	if path == nil {
		fmt.Printf("%s: safe in all %d states\n", *name, states)
		return
	}
	for _, s := range slices.Backward(path) {
		fmt.Println(s.describe(m.nodes))
	}
	fmt.Printf("%s: %s, after %d states\n", *name, m.verdict(&path[0]), states)
	os.Exit(1)
}
