package pages

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// A verb is a kind of act. README.md says what each does.
type verb string

const (
	wait      verb = "wait"
	cut       verb = "cut"
	dark      verb = "dark"
	power     verb = "power"
	repair    verb = "repair"
	ack       verb = "ack"
	silence   verb = "silence"
	spare     verb = "spare"
	lift      verb = "lift"
	hospitals verb = "hospitals"
	schools   verb = "schools"
	splitters verb = "splitters"
	hold      verb = "hold"
	norules   verb = "norules"
	retire    verb = "retire"
	putBack   verb = "putback"
	move      verb = "move"
	failover  verb = "failover"
	outage    verb = "outage"
	late      verb = "late"
	lag       verb = "lag"
)

// A form says whether a verb takes a target, and how many numbers.
type form struct {
	target  bool
	numbers int
}

var forms = map[verb]form{
	wait: {false, 1}, cut: {true, 0}, dark: {true, 0}, power: {true, 2}, repair: {true, 0},
	ack: {}, silence: {true, 1}, spare: {true, 2}, lift: {}, hospitals: {}, schools: {}, splitters: {}, hold: {false, 1}, norules: {},
	retire: {true, 0}, putBack: {true, 0}, move: {true, 0}, failover: {}, outage: {false, 2}, late: {false, 1}, lag: {false, 1},
}

// An act is one event. Only a wait takes time, and all times are in windows.
type act struct {
	verb verb
	on   target
	n    [2]int
}

func (a act) String() string {
	words := []string{string(a.verb)}
	if forms[a.verb].target {
		words = append(words, a.on.String())
	}
	for _, n := range a.n[:forms[a.verb].numbers] {
		words = append(words, strconv.Itoa(n))
	}
	return strings.Join(words, " ")
}

// A story is written as "cut n0/p1; wait 6; ack".
type story []act

func (s story) String() string {
	var acts []string
	for _, a := range s {
		acts = append(acts, a.String())
	}
	return strings.Join(acts, "; ")
}

func (s story) has(verbs ...verb) bool {
	return slices.ContainsFunc(s, func(a act) bool { return slices.Contains(verbs, a.verb) })
}

func parseStory(text string) (s story, err error) {
	for written := range strings.SplitSeq(text, ";") {
		name, rest, _ := strings.Cut(strings.TrimSpace(written), " ")
		a, words := act{verb: verb(name)}, strings.Fields(rest)
		f, known := forms[a.verb]
		if f.target && len(words) > 0 {
			a.on, err = parseTarget(words[0])
			words, f.target = words[1:], false
		}
		if !known || f.target || len(words) != f.numbers {
			return nil, fmt.Errorf("%q is no act: README.md lists them", written)
		}
		for n := 0; n < len(words) && err == nil; n++ {
			a.n[n], err = strconv.Atoi(words[n])
		}
		if err != nil {
			return nil, err
		}
		s = append(s, a)
	}
	return s, nil
}

// Each story has only some themes, so that any few of them meet often.
var themes = [][]verb{
	{dark, dark}, {power, power}, {ack, ack, ack}, {silence, silence, lift}, {spare, spare},
	{hospitals}, {schools}, {splitters}, {hold}, {norules}, {retire, putBack}, {move}, {failover, failover}, {outage, outage}, {late, late}, {lag},
}

// A teller makes a random story. It keeps to a few places, so that the acts bear on one another.
type teller struct {
	*rand.Rand
	struck []target
	narrow bool // it keeps to one node
}

func pick[T any](t *teller, from ...T) T { return from[t.IntN(len(from))] }

func randomStory(seed uint64) (s story) {
	t, verbs := &teller{Rand: rand.New(rand.NewPCG(seed, 79))}, []verb{cut, cut, cut, cut, repair, repair}
	t.narrow = t.IntN(2) == 0
	for _, theme := range themes {
		if t.IntN(3) > 0 {
			continue
		}
		verbs = append(verbs, theme...)
		if slices.Contains([]verb{hospitals, schools, splitters, hold}, theme[0]) && t.IntN(4) > 0 {
			s = append(s, t.act(theme[0]))
		}
	}
	for range 6 + t.IntN(10) {
		s = append(s, t.act(pick(t, verbs...)))
		if windows := pick(t, 0, 0, 1, 2, 4, 8, 10, 15, 22, 35, 45); windows > 0 {
			s = append(s, act{verb: wait, n: [2]int{windows}})
		}
	}
	return s
}

func (t *teller) act(v verb) act {
	a := act{verb: v}
	switch v {
	case cut:
		a.on = t.strike(t.some())
	case dark:
		a.on = t.strike(pick(t, t.whole(), t.whole(), t.some()))
	case power:
		a.on, a.n = t.strike(t.whole()), [2]int{pick(t, 0, 1, 3), pick(t, 0, 0, 3)}
	case repair:
		a.on = pick(t, t.again(), t.again(), t.again(), t.some(), t.whole())
	case silence:
		a.on, a.n = pick(t, t.whole(), t.whole(), t.again(), target{span{0, regionNodes - 1}, everyPort, everyLine}), [2]int{pick(t, 5, 12, 30, 60)}
	case spare:
		a.on, a.n = pick(t, t.whole(), t.again()), [2]int{pick(t, 12, 30, 90), pick(t, 6, 18, 42)}
	case hold:
		a.n[0] = pick(t, 6, 30, 60)
	case retire, putBack, move:
		a.on = pick(t, t.again(), t.some())
		a.on.nodes, a.on.ports = only(a.on.nodes.first), only(a.on.ports.first)
	case outage:
		a.n = [2]int{pick(t, 2, 5, 12, 20, 40), pick(t, 0, 1, 3)}
	case lag:
		a.n[0] = pick(t, 10, 40, 120)
	case late:
		a.n[0] = pick(t, 1, 2, 5, 12)
	}
	return a
}

func (t *teller) strike(on target) target {
	if len(t.struck) > 0 && t.IntN(5) == 0 {
		return t.again()
	}
	t.struck = append(t.struck, on)
	return on
}

func (t *teller) again() target {
	if len(t.struck) == 0 {
		return t.some()
	}
	return pick(t, t.struck...)
}

func (t *teller) node() span {
	if t.narrow {
		return only(0)
	}
	return only(pick(t, 0, 0, 0, 0, 1, 1, 2, regionNodes))
}

// whole returns whole ports or nodes.
func (t *teller) whole() target {
	if !t.narrow && t.IntN(8) == 0 {
		return target{span{0, 2}, everyPort, everyLine}
	}
	return target{t.node(), pick(t, only(0), only(0), only(1), span{0, 1}, span{2, 7}, everyPort, everyPort), everyLine}
}

// some returns a hospital, a splitter, a few lines, enough for a page, or more.
func (t *teller) some() target {
	if t.IntN(6) == 0 {
		return t.whole()
	}
	lines := pick(t, only(0), only(31), only(12), span{0, 7}, span{8, 15}, span{16, 23}, span{16, 21}, span{24, 27}, span{10, 13}, span{4, 15}, span{16, 31})
	return target{t.node(), pick(t, only(0), only(0), only(0), only(1), only(1), only(2), span{0, 1}, span{0, 2}), lines}
}
