package pages

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The network has two regions. A line's number gives the place in which it starts.
const (
	splitterLines, portLines   = 8, 32
	nodePorts, regionNodes     = 16, 4
	nodes                      = 2 * regionNodes
	ports, allLines            = nodes * nodePorts, nodes * nodePorts * portLines
	hospitalLabel, schoolLabel = "tier=hospital", "tier=school"
	splitterName               = "splitter"
)

// A port is numbered through the whole network.
type port int

func (p port) node() int   { return int(p) / nodePorts }
func (p port) region() int { return p.node() / regionNodes }

func (p port) place() place {
	return place{fmt.Sprint("r", p.region()), fmt.Sprint("n", p.node()), fmt.Sprint("p", int(p)%nodePorts)}
}

func homeOf(line int) port { return port(line / portLines) }

// spareOf returns where a line is moved to: a port of a node that no story names otherwise.
func spareOf(line int) port { return port((nodes-1)*nodePorts) + homeOf(line)%nodePorts }

// A place is named down to its own level. The whole network has no name.
type place struct{ region, node, port string }

var placeOfPort = func() (places [ports]place) {
	for p := range port(ports) {
		places[p] = p.place()
	}
	return places
}()

func (p place) holds(at port) bool {
	in := placeOfPort[at]
	return p == place{} || p == place{region: in.region} || p == place{in.region, in.node, ""} || p == in
}

// width is 0 for a port, and 3 for the network.
func (p place) width() int { return 3 - slices.Index([]string{p.region, p.node, p.port, ""}, "") }

func (p place) String() string {
	return []string{p.node + "/" + p.port, p.node, p.region, "the network"}[p.width()]
}

// The first two ports of each node have a hospital on their first and last lines.
func isHospital(line int) bool {
	return homeOf(line)%nodePorts < 2 && (line%portLines == 0 || line%portLines == portLines-1)
}

// They also have four schools, across two splitters.
func isSchool(line int) bool {
	return homeOf(line)%nodePorts < 2 && slices.Contains([]int{10, 12, 13, 16}, line%portLines)
}

func splitterOf(line int) string { return splitterName + "=s" + strconv.Itoa(line/splitterLines) }

// A span is the numbers from one to another, both included.
type span struct{ first, last int }

func only(n int) span { return span{n, n} }

func (s span) size() int { return s.last - s.first + 1 }

func (s span) String() string {
	if s.size() == 1 {
		return strconv.Itoa(s.first)
	}
	return fmt.Sprint(s.first, "-", s.last)
}

// A target is some lines of some ports of some nodes, such as n0/p1-2/0-7. A part that is left out stands for all.
type target struct{ nodes, ports, lines span }

var everyPort, everyLine = span{0, nodePorts - 1}, span{0, portLines - 1}

func (t target) all() (lines []int) {
	for node := t.nodes.first; node <= t.nodes.last; node++ {
		for p := t.ports.first; p <= t.ports.last; p++ {
			for line := t.lines.first; line <= t.lines.last; line++ {
				lines = append(lines, (node*nodePorts+p)*portLines+line)
			}
		}
	}
	return lines
}

// place returns the port, node or region that a target is, if it is one.
func (t target) place() (_ place, is bool) {
	p := homeOf(t.all()[0]).place()
	switch {
	case t.lines != everyLine:
		return p, false
	case t.ports != everyPort:
		return p, t.ports.size() == 1 && t.nodes.size() == 1
	case t.nodes.size() == 1:
		return place{p.region, p.node, ""}, true
	}
	return place{region: p.region}, t.nodes.size() == regionNodes && t.nodes.first%regionNodes == 0
}

func (t target) isSplitter() bool {
	return len(t.all()) == splitterLines && t.lines.size() == splitterLines && t.lines.first%splitterLines == 0
}

func (t target) String() string {
	switch {
	case t.lines != everyLine:
		return fmt.Sprintf("n%v/p%v/%v", t.nodes, t.ports, t.lines)
	case t.ports != everyPort:
		return fmt.Sprintf("n%v/p%v", t.nodes, t.ports)
	}
	return fmt.Sprint("n", t.nodes)
}

func parseTarget(text string) (target, error) {
	t := target{ports: everyPort, lines: everyLine}
	parts, limits := strings.SplitN(text, "/", 3), []int{nodes, nodePorts, portLines}
	for n, s := range []*span{&t.nodes, &t.ports, &t.lines}[:len(parts)] {
		first, last, isRange := strings.Cut(strings.TrimLeft(parts[n], "np"), "-")
		if !isRange {
			last = first
		}
		if _, err := fmt.Sscan(first+" "+last, &s.first, &s.last); err != nil || s.size() < 1 || s.last >= limits[n] {
			return t, fmt.Errorf("%q names no lines: write it as n0/p1-2/0-7", text)
		}
	}
	return t, nil
}

// describe names some ascending lines by the places in which they start.
func describe(lines []int) string {
	var runs []string
	for len(lines) > 0 {
		n := 1
		for n < len(lines) && lines[n] == lines[0]+n && homeOf(lines[n]) == homeOf(lines[0]) {
			n++
		}
		home := homeOf(lines[0])
		runs = append(runs, target{only(home.node()), only(int(home) % nodePorts), span{lines[0] % portLines, lines[n-1] % portLines}}.String())
		lines = lines[n:]
	}
	if len(runs) > 4 {
		runs = append(runs[:4], "...")
	}
	return strings.Join(runs, " ")
}

func those[T any](all []T, is func(T) bool) (some []T) {
	for _, one := range all {
		if is(one) {
			some = append(some, one)
		}
	}
	return some
}

func hasLabel(line int, label string) bool {
	return label == splitterOf(line) || label == hospitalLabel && isHospital(line) || label == schoolLabel && isSchool(line)
}
