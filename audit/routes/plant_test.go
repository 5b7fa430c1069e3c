package routes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

const (
	window       = 10 * time.Second
	metricConfig = "version: 1\nmetrics:\n  link_up: {on_change: true}\n  session_seconds: {ignore: true}\n"
)

var nodes = []string{"east", "west"}

// A line has a link that is sent on change, one that is polled, and a count of errors.
type line struct {
	name, node        string
	down, cut, erring bool
	// changed is when down last did.
	changed time.Time
	errors  int
}

// A plant is the lines with their pollers.
type plant struct {
	random *rand.Rand
	lines  []*line
	format feed.Format
	send   func(write)
	// pods has the pollers that run. Each takes over with the labels of the job.
	pods []string
	job  string
	// ownStamps says that states are dated with their last changes, and not with the time of their writes.
	ownStamps, stopped bool
	// lastChanges has the last two writes that were made for a change of state.
	lastChanges []write
	names       int
}

func newPlant(seed uint64) *plant {
	p := &plant{random: rand.New(rand.NewPCG(seed, 77)), pods: []string{"first"}, job: "first"}
	p.ownStamps, p.format = p.random.IntN(2) == 0, pick(p.random, feed.Influx, feed.OTLPJSON)
	for i := range 6 {
		p.lines = append(p.lines, &line{name: string(rune('a' + i)), node: nodes[i/3]})
	}
	return p
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (p *plant) inventory() string {
	text := "line,node,port\n"
	for _, l := range p.lines {
		text += fmt.Sprintf("%s,%s,%s\n", l.name, l.node, l.name)
	}
	return text
}

func (p *plant) start(send func(write)) {
	p.send = send
	for _, l := range p.lines {
		l.changed = time.Now().Add(-48 * time.Hour)
	}
	p.sendStates()
}

func (p *plant) labels(pod string) [][2]string { return [][2]string{{"job", p.job}, {"pod", pod}} }

func (p *plant) state(l *line) (points []point) {
	one := point{line: l.name, table: "link", field: "up", at: time.Now(), value: 1}
	if p.ownStamps {
		one.at = l.changed
	}
	if l.down {
		one.value = 0
	}
	for _, pod := range p.pods {
		one.labels = p.labels(pod)
		points = append(points, one)
	}
	return points
}

func (p *plant) sendStates() { p.sendAll(p.state) }

func (p *plant) sendAll(pointsOf func(*line) []point) {
	for _, node := range nodes {
		var points []point
		for _, l := range p.lines {
			if l.node == node {
				points = append(points, pointsOf(l)...)
			}
		}
		p.send(encode(node, p.format, points))
	}
}

func (p *plant) poll() {
	if p.stopped {
		return
	}
	now := time.Now().Truncate(time.Second)
	p.sendAll(func(l *line) (points []point) {
		status, errors := 1, 0
		if l.cut {
			status = 2
		}
		if l.erring {
			errors = 100_000
		}
		l.errors += errors
		for _, pod := range p.pods {
			points = append(points, point{line: l.name, table: "if", field: "ifOperStatus", labels: p.labels(pod), at: now, value: status})
		}
		return append(points, point{line: l.name, table: "crc", field: "errors", at: now, since: now.Add(-window), value: l.errors, delta: errors})
	})
}

// A fact is how the plant stood in one window.
type fact struct {
	// truth has a letter for each line: alerting if a link is down, erring if it only has errors, or else healthy.
	truth    string
	stopped  bool
	happened string
	// relabelled says that the pollers' labels changed.
	relabelled bool
}

const erring = 'e'

// play plays one window, from its start.
func (p *plant) play(calm bool) (f fact) {
	time.Sleep(2100 * time.Millisecond)
	job, pods := p.job, p.pods
	if calm {
		p.stopped = false
	} else {
		f.happened = p.change()
	}
	time.Sleep(time.Second)
	p.poll()
	f.stopped, f.relabelled = p.stopped, job != p.job || !slices.Equal(pods, p.pods)
	for _, l := range p.lines {
		switch {
		case l.down || l.cut:
			f.truth += string(alerting)
		case l.erring:
			f.truth += string(erring)
		default:
			f.truth += string(healthy)
		}
	}
	time.Sleep(time.Until(time.Now().Truncate(window).Add(window)))
	return f
}

func (p *plant) newName() string {
	p.names++
	return fmt.Sprint("n", p.names)
}

// change draws what happens to the lines and their pollers, and says what that was.
func (p *plant) change() string {
	l := pick(p.random, p.lines...)
	switch draw := p.random.IntN(48); {
	case draw == 0, p.stopped && draw < 8:
		p.stopped = !p.stopped
		return fmt.Sprint("the pollers are stopped: ", p.stopped)
	case p.stopped:
	case draw < 7:
		l.down, l.changed = !l.down, time.Now()
		change := encode(l.node, p.format, p.state(l))
		p.lastChanges = append(p.lastChanges[max(0, len(p.lastChanges)-1):], change)
		p.send(change)
		return fmt.Sprintf("%s is down: %t", l.name, l.down)
	case draw < 9:
		l.cut = !l.cut
		return fmt.Sprintf("%s is cut: %t", l.name, l.cut)
	case draw < 11:
		l.erring = !l.erring
		return fmt.Sprintf("%s has errors: %t", l.name, l.erring)
	case draw < 14 && p.lastChanges != nil:
		p.send(pick(p.random, p.lastChanges...))
		return "a write is repeated"
	case draw < 17:
		p.pods = append(p.pods[len(p.pods)-p.random.IntN(2):], p.newName())
		p.sendStates()
		return fmt.Sprint("the pods are ", p.pods)
	case draw == 17:
		p.job = p.newName()
		p.sendStates()
		return "the job is " + p.job
	case draw == 18:
		var sessions []point
		for range 600 {
			sessions = append(sessions, point{line: l.name, table: "session", field: "seconds", labels: [][2]string{{"id", p.newName()}}, at: time.Now(), value: 1})
		}
		p.send(encode(l.node, p.format, sessions))
		return l.name + " has sessions"
	}
	return ""
}
