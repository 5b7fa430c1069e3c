package pages

import "slices"

// A cause is an open bug of the tracker. A random story is put down to it only once it is shrunk, so that it needs every one of its acts.
// Once its bug is fixed, take it out, and keep its example in TestPlainStoriesPass.
type cause struct {
	name string
	// example is the story that its known issue plays.
	example string
	rules   []rule
	// needs has some sets of verbs. A story must have one of each.
	needs [][]verb
	// sign, if set, must hold as well.
	sign func(story, *failure) bool
}

var (
	unpaged   = []rule{placeUnpaged, ruleUnpaged, neverFound, delayRemoves, ruleRemoves}
	needless  = []rule{noReason, ringsTwice, delayAdds, silenceAdds}
	anyRule   = []verb{hospitals, schools, splitters}
	anyDelay  = []verb{outage, late, lag}
	lateAlert = []verb{late, lag}
)

// plain says that a story has nothing but trouble, repairs and acknowledgements.
func plain(s story, _ *failure) bool {
	return !slices.ContainsFunc(s, func(a act) bool { return !slices.Contains([]verb{wait, cut, dark, repair, ack}, a.verb) })
}

// endsWithRule says that a story's rule comes after its trouble.
func endsWithRule(s story, _ *failure) bool {
	return slices.IndexFunc(s, func(a act) bool { return slices.Contains(anyRule, a.verb) }) > slices.IndexFunc(s, func(a act) bool { return a.verb == wait })
}

// These hide an outage, or delay its page.
var (
	oldPage = &cause{
		name: "lines that join an old page do not count for their node", rules: []rule{placeUnpaged}, sign: plain,
		example: "cut n0/p0/16-31; wait 45; ack; cut n0/p0/8-15; wait 1; cut n0/p2/8-15",
	}
	outageMovesOnset = &cause{
		name: "a fault that began in an outage is dated to its end", rules: append([]rule{delayAdds}, unpaged...), needs: [][]verb{anyDelay},
		sign:    func(s story, f *failure) bool { return !s.has(power) && (s.has(outage) || f.rule == delayAdds) },
		example: "cut n0/p2/8-15; wait 22; cut n0/p1/16-23; outage 12 3",
	}
	coverSplitsCut = &cause{
		name: "lines whose --up-to ends do not join the rest of their cut", rules: unpaged, needs: [][]verb{{spare}},
		example: "spare n0/p0 90 42; cut n0/p0-1/16-23; wait 60",
	}
	linesNotLent = &cause{
		name: "a rule's lines do not count with blind, silenced or moved ones", rules: []rule{ruleRemoves, placeUnpaged, ruleUnpaged}, needs: [][]verb{anyRule, {dark, silence, move}},
		example: "splitters; cut n0/p0/0-7; wait 1; dark n0/p0/8-15",
	}
	freedStayApart = &cause{
		name: "lines whose silence ends do not always join the rest of their cut", rules: []rule{placeUnpaged}, needs: [][]verb{{silence}},
		sign: func(s story, _ *failure) bool {
			return s.has(lateAlert...) || len(those(s, func(a act) bool { return a.verb == silence })) > 1
		},
		example: "cut n0/p0-2/0-7; silence n0/p0 60; silence n0/p0-1 12",
	}
	freedBesidePage = &cause{
		name: "lines whose silence ends do not join their cut's page", rules: []rule{placeUnpaged}, needs: [][]verb{{silence}, {repair}},
		example: "silence n0/p0 30; cut n0/p0-2/0-7; wait 45; repair n0/p2",
	}
	newRule = &cause{
		name: "a new rule overlooks the lines of a place's page", rules: []rule{ruleUnpaged}, needs: [][]verb{anyRule, {wait}}, sign: endsWithRule,
		example: "cut n0/p0-1/16-23; wait 1; ack; cut n0/p0/31; wait 11; hospitals",
	}
)

// These page for nothing, or twice, or for the wrong lines.
var (
	movedFromSilence = &cause{
		name: "a line that is moved as it fails takes silenced ones into a page", rules: []rule{noReason, outlasts}, needs: [][]verb{{move}, {silence}},
		example: "silence n0/p0 60; cut n0/p0; move n0/p0/12",
	}
	noMinute = &cause{
		name: "lines that were in no muted incident get no minute after their silence", rules: []rule{noReason}, needs: [][]verb{{silence}},
		example: "silence n0/p0 30; cut n0/p0-1/8-15; wait 31; repair n0/p0",
	}
	coverInOutage = &cause{
		name: "a fault under --up-to that began in an outage pages twice", rules: needless, needs: [][]verb{{spare}, anyDelay},
		example: "spare n0/p0 90 18; outage 1 3; cut n0/p0",
	}
	repairedUnderCover = &cause{
		name: "lines that were repaired just before their --up-to ended count", rules: []rule{noReason}, needs: [][]verb{{spare}, {repair}},
		example: "spare n0/p0 90 6; cut n0/p0-2/24-27; wait 2; repair n0/p0/24-27",
	}
	fewLines = &cause{
		name: "under ten lines page beside a page that their place has", rules: needless,
		sign:    func(_ story, f *failure) bool { return f.page.rule == "" && len(f.page.lines) < pageLines },
		example: "dark n0/p0-1; repair n0/p1/16-23; wait 35; dark n0/p1",
	}
	ruleMerges = &cause{ // TestKnownIssueARulesPageEndsWhenItsPortNeedsItsLines
		name: "a rule's page merges into its port's, and rings again after it", rules: []rule{ringsTwice}, needs: [][]verb{anyRule},
		sign:    func(_ story, f *failure) bool { return f.page.rule != "" },
		example: "splitters; cut n0/p0/16-21; wait 1; cut n0/p0/8-15; wait 1; repair n0/p0/8-15",
	}
	coverSplitsPage = &cause{
		name: "an --up-to gives the blind ports of a node's page their own", rules: []rule{silenceAdds}, needs: [][]verb{{spare}, {dark}},
		example: "spare n0/p0 30 42; cut n0/p2-3; dark n0/p0-1",
	}
	followsRepaired = &cause{
		name: "a page follows lines that are moved just after their repair", rules: []rule{outlasts}, needs: [][]verb{{move}, {repair}},
		example: "cut n0/p0/0-7; cut n0/p0/16-31; wait 1; repair n0/p0/16-31; move n0/p0/16-31",
	}
	holdRegroups = &cause{
		name: "held lines are grouped anew", rules: []rule{holdDiffers},
		example: "hold 60; cut n0/p0-2/10-13; cut n4/p0-1/16-21",
	}
	leaderRejudges = &cause{
		name: "a new leader applies the rules to windows that were judged", rules: []rule{failoverDiffers}, needs: [][]verb{anyRule},
		example: "cut n0/p0/0-7; wait 2; repair n0/p0; wait 4; splitters; failover",
	}
)

// causes has the narrower before the wider.
var causes = []*cause{
	oldPage, outageMovesOnset, coverSplitsCut, linesNotLent, freedStayApart, newRule,
	movedFromSilence, noMinute, coverInOutage, repairedUnderCover,
	fewLines, ruleMerges, holdRegroups, leaderRejudges,
	freedBesidePage, coverSplitsPage, followsRepaired,
}

// causeOf returns the first cause that fits a shrunk story, or nil.
func causeOf(s story, f *failure) *cause {
	for _, c := range causes {
		lacks := slices.ContainsFunc(c.needs, func(verbs []verb) bool { return !s.has(verbs...) })
		if slices.Contains(c.rules, f.rule) && !lacks && (c.sign == nil || c.sign(s, f)) {
			return c
		}
	}
	return nil
}
