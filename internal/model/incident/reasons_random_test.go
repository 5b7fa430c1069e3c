package incident_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/must"
)

const townLines, townPort = 640, 16

// mishaps is a random story of a town. Each mishap takes some lines for a while, and the later of two prevails.
type mishaps struct {
	random *rand.Rand
	kinds  []string
	active []mishap
	told   []string
}

type mishap struct {
	kind  string
	lines []uint32
	left  int
}

func newMishaps(seed uint64, kinds ...string) *mishaps {
	return &mishaps{random: rand.New(rand.NewPCG(seed, 79)), kinds: kinds}
}

func (m *mishaps) next(window int64) (w seen) {
	if r := m.random; r.IntN(10) == 0 {
		size := []int{1, 1, 1, 1, 2, 4, 4, 8, townPort, 4 * townPort}[r.IntN(10)]
		lines := span(r.IntN(townLines/size)*size, size)
		if r.IntN(6) == 0 {
			lines = every(townLines/4, r.IntN(townLines/4), 4)
		}
		m.active = append(m.active, mishap{m.kinds[r.IntN(len(m.kinds))], lines, 5 + r.IntN(150)})
		m.told = append(m.told, fmt.Sprint(window, m.active[len(m.active)-1]))
	}
	var now [townLines]string
	for n := range m.active {
		m.active[n].left--
		for _, line := range m.active[n].lines {
			now[line] = m.active[n].kind
		}
	}
	m.active = slices.DeleteFunc(m.active, func(m mishap) bool { return m.left == 0 })
	for line, kind := range now {
		switch {
		case kind == "cut", kind == "off" && line%11 == 0: // Those lose their gasps.
			w.clear = append(w.clear, uint32(line))
		case kind == "off":
			w.off = append(w.off, uint32(line))
		case kind == "dark":
			w.blind = append(w.blind, uint32(line))
		}
	}
	return w
}

// labelTown has splitters of four lines, cables of four that cross the town, and some hospitals.
func labelTown(t *testing.T, policy string) *scene {
	s, labels := newTown(t), map[string][]uint32{"tier=hospital": every(23, 0, townLines/23)}
	for n := range townLines / 4 {
		labels[fmt.Sprint("splitter=S", n)], labels[fmt.Sprint("cable=K", n)] = span(4*n, 4), every(townLines/4, n, 4)
	}
	s.label(policy, labels)
	return s
}

const townRules = "page: [{by: splitter, share: 100%}, {by: cable, lines: 4}, {label: tier=hospital}]"

// paging returns the lines that are in pages.
func (s *scene) paging() (lines [townLines]bool) {
	for _, i := range s.saved {
		for _, line := range i.Members {
			lines[line] = i.Paging()
		}
	}
	return lines
}

func TestARulePagesForWhatMeetsItAndForNothingElse(t *testing.T) {
	t.Parallel()
	for seed := range *stories / 3 {
		s, story := labelTown(t, townRules), newMishaps(seed, "cut")
		fail := func(what string, args ...any) {
			t.Fatalf("seed %d, window %d: %s\n%q\n%q", seed, s.window, fmt.Sprintf(what, args...), s.titles(), story.told)
		}
		var last seen
		var paged [townLines]bool // What is left of a place's page gets its own in the next window.
		calm := 0
		for range 400 {
			w, rung := story.next(s.window+1), s.pages()
			if calm++; !slices.Equal(w.clear, last.clear) {
				calm = 0
			}
			last = w
			s.play(1, w)
			if calm > 50 && s.pages() > rung {
				fail("it pages though nothing has changed")
			}
			paging := s.paging()
			unheard := func(lines []uint32) bool {
				down := slices.DeleteFunc(slices.Clone(lines), func(line uint32) bool { return !slices.Contains(w.clear, line) })
				return len(down) == len(lines) && !slices.ContainsFunc(lines, func(line uint32) bool { return paging[line] || paged[line] })
			}
			for n := range townLines / 4 {
				if unheard(span(4*n, 4)) || unheard(every(townLines/4, n, 4)) || n < townLines/23 && unheard(span(23*n, 1)) {
					fail("splitter, cable or hospital %d is down, and in no page", n)
				}
			}
			paged = paging
			for _, i := range s.saved {
				name, value, _ := strings.Cut(i.PagedFor, "=")
				if name != "" && slices.ContainsFunc(i.Members, func(line uint32) bool { return s.labels.Label(line, name) != value }) {
					fail("the page for %s has the lines %v", i.PagedFor, i.Members)
				}
				if i.State.Live() && len(i.Ever) == 0 {
					fail("incident %d has never had a line", i.ID)
				}
			}
		}
		if s.play(800, seen{}); slices.ContainsFunc(s.saved, func(i saved) bool { return i.State.Live() }) {
			fail("all is well, and some incidents are live")
		}
	}
}

// pieces returns a story whose few steps only just make a page: on a port, beside its blind lines, in its old page, or in a storm.
func pieces(seed uint64) (story []seen) {
	r, now := rand.New(rand.NewPCG(seed, 80)), seen{}
	hold := func(windows int) {
		story = append(story, slices.Repeat([]seen{{clear: slices.Clone(now.clear), blind: now.blind}}, windows)...)
	}
	lines := span(r.IntN(60)*port, port)
	switch seed % 4 {
	case 0:
		lines = span(r.IntN(townLines/townPort)*townPort, townPort)
		cut := 5 + r.IntN(2)
		now.blind, lines = lines[cut:10+r.IntN(2)], lines[:cut]
	case 1:
		now.clear, lines = lines[32:44], lines[:13]
		hold(40)
	case 2:
		now.clear = lines
		hold(40)
		now.clear, lines = nil, lines[:13]
		hold(8)
	case 3:
		lines = every(3*port, r.IntN(port), 58+r.IntN(8))
	}
	first := 4
	if seed%4 == 3 {
		first = 16
	}
	now.clear = slices.Concat(now.clear, lines[:first])
	hold(1 + r.IntN(5))
	now.clear = slices.Concat(now.clear, lines[first:])
	hold(50)
	return story
}

// placeCalls counts the places' and storms' pages, and the outages that would end their acknowledgements.
func placeCalls(s *scene, story []seen) (pages int, struck bool) {
	s.play(1, story[0])
	began := s.window
	for _, w := range story[1:] {
		s.play(1, w)
	}
	for _, i := range s.saved {
		if !i.Ruled {
			pages, struck = pages+i.pages, struck || i.Paging() && i.Struck > began+39
		}
	}
	return pages, struck
}

// The same story is told with no policy, with held tickets and with rules.
func TestAPolicyTakesNoPageAwayAndHeldTicketsAddNone(t *testing.T) {
	t.Parallel()
	for seed := range *stories / 3 {
		story, plain, ruled := pieces(seed), newScene(t, 10*node), newScene(t, 10*node)
		if seed%4 == 0 {
			plain, ruled = newTown(t), newTown(t)
		}
		first := story[len(story)-51].clear // A rule pages for the step before the last.
		if seed%4 == 1 {
			first = first[12:]
		}
		ruled.label("page: [{by: customer, lines: 4}]", map[string][]uint32{"customer=K": first})
		pages, struck := placeCalls(plain, story)
		if got, again := placeCalls(ruled, story); pages == 0 || got != pages || again != struck {
			t.Errorf("seed %d: a rule makes %d pages of %d, and struck %t of %t:\n%q of\n%q", seed, got, pages, again, struck, ruled.titles(), plain.titles())
		}
	}
	for seed := range *stories / 3 {
		plain, held, ruled := labelTown(t, ""), labelTown(t, "ticket_after: 20m"), labelTown(t, townRules)
		story := newMishaps(seed, "cut", "cut", "off", "dark")
		for range 400 {
			w, before := story.next(plain.window+1), slices.Clone(plain.saved)
			for _, s := range []*scene{plain, held, ruled} {
				s.play(1, w)
			}
			if held.pages() != plain.pages() {
				t.Fatalf("seed %d, window %d: held tickets make\n%q of\n%q\n%q", seed, plain.window, held.titles(), plain.titles(), story.told)
			}
			paging := ruled.paging()
			for n, i := range plain.saved {
				rings := i.Kind == incident.Fault && i.pages > 0 && (n >= len(before) || i.pages > before[n].pages)
				unheard := slices.DeleteFunc(slices.Clone(i.Members), func(line uint32) bool { return paging[line] })
				if rings && len(unheard) >= 10 {
					t.Fatalf("seed %d, window %d: rules make\n%q of\n%q\n%q", seed, plain.window, ruled.titles(), plain.titles(), story.told)
				}
			}
		}
	}
}

// Whatever holds or explains lines, a port that stays cut is in a page once its longest wait is over.
func TestNoHoldOrPowerCutHidesADeadPort(t *testing.T) {
	t.Parallel()
	for seed := range *stories {
		s, story := labelTown(t, []string{"", "ticket_after: 20m", townRules}[seed%3]), newMishaps(seed, "cut", "cut", "off", "off", "dark")
		play, wait := s.play, 2
		if seed%2 == 0 {
			play, wait = s.plan(30*time.Minute, incident.Plan{UpTo: 7 * time.Minute}), 44
		}
		var deadFor [townLines / townPort]int
		for range 400 {
			w := story.next(s.window + 1)
			play(1, w)
			paging := s.paging()
			for p := range deadFor {
				lines := span(p*townPort, townPort)
				if deadFor[p]++; slices.ContainsFunc(lines, func(line uint32) bool { return !slices.Contains(w.clear, line) }) {
					deadFor[p] = 0
				}
				if deadFor[p] >= wait && !slices.ContainsFunc(lines, func(line uint32) bool { return paging[line] }) {
					t.Fatalf("seed %d, window %d: port %d has no page\n%q\n%q", seed, s.window, p, s.titles(), story.told)
				}
			}
		}
	}
}

func TestANewLeaderHoldsAndPagesAsTheLastWouldHave(t *testing.T) {
	t.Parallel()
	for seed := range *stories / 3 {
		policy := []string{"", "ticket_after: 15m", townRules}[seed%3]
		s, story := labelTown(t, policy), newMishaps(seed, "cut", "cut", "off", "dark")
		from := schedule.End(s.window + 50)
		silences := []incident.Silence{{ID: 1, From: from, Until: from.Add(10 * time.Minute), Plan: incident.Plan{UpTo: 12 * time.Minute}}}
		var records []incident.Window
		for n := range 400 {
			record := s.record(story.next(s.window + 1))
			s.tracker.Heed(silences, schedule.End(record.Window), s.epoch.Inventory)
			if n < incident.Memory || story.random.IntN(4) > 0 {
				s.step(record)
			} else {
				next := s.rebuild(incident.DefaultPolicy(), records, nil)
				next.SetRules(must.Get(incident.ParseRules([]byte(policy))))
				next.Heed(silences, schedule.End(record.Window), s.epoch.Inventory)
				if got, want := must.Get(next.Step(record, s.epoch)), s.step(record); !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d, window %d:\n%+v, want\n%+v\n%q", seed, s.window, got, want, story.told)
				}
			}
			records = append(records, record)
		}
	}
}

// A power cut has 100,000 lines, a tenth of which have lost their gasps. Beside it, 80 lines fail in each window, and as many come back.
func BenchmarkAWindowWithAPowerCutAndAPolicy(b *testing.B) {
	for name, policy := range map[string]string{"none": "", "held tickets": "ticket_after: 8h"} {
		b.Run(name, func(b *testing.B) {
			s, cut := newScene(b, 2_000_000), powerCut(span(0, 100_000), 1)
			s.tracker.SetRules(must.Get(incident.ParseRules([]byte(policy))))
			strays := rand.New(rand.NewPCG(1, 1)).Perm(1_900_000)
			next := func() incident.Window {
				w := seen{off: cut.off, clear: slices.Clone(cut.clear)}
				for n := range 4000 {
					w.clear = append(w.clear, uint32(100_000+strays[(80*int(s.window)+n)%len(strays)]))
				}
				return s.record(w)
			}
			for range 3 * incident.Memory {
				s.step(next())
			}
			for b.Loop() {
				b.StopTimer()
				w := next()
				b.StartTimer()
				must.Get(s.tracker.Step(w, s.epoch))
			}
		})
	}
}
