// Package routes reads from an Alertmanager's config when it passes an alert on to nobody.
//
// A route can be muted at certain hours. Alertmanager then drops the ends of its alerts, and yet lists those as active.
// Only its newer versions say that they are muted, but all show their config.
package routes

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// Tree is the routes of one config. A nil Tree mutes nothing.
type Tree struct {
	root  *route
	hours map[string][]interval // by name
	// takesEnds has the receivers with send_resolved.
	takesEnds map[string]bool
}

type route struct {
	Receiver string
	Matchers []matcher
	Match    map[string]string
	MatchRE  map[string]pattern `yaml:"match_re"`
	Continue bool
	Mute     []string       `yaml:"mute_time_intervals"`
	Active   []string       `yaml:"active_time_intervals"`
	Interval model.Duration `yaml:"group_interval"`
	Repeat   model.Duration `yaml:"repeat_interval"`
	Routes   []*route
}

// Parse takes a config and the time of Alertmanager's start as its status gives them, in which every value has one spelling.
func Parse(config, started string) (*Tree, error) {
	type named struct {
		Name      string
		Intervals []interval `yaml:"time_intervals"`
	}
	var top struct {
		Route     *route
		Receivers []map[string]any
		Current   []named `yaml:"time_intervals"`
		Former    []named `yaml:"mute_time_intervals"`
	}
	if err := yaml.Unmarshal([]byte(config), &top); err != nil || top.Route == nil {
		return nil, err
	}
	t := &Tree{root: top.Route, hours: map[string][]interval{}, takesEnds: takersOfEnds(top.Receivers)}
	t.root.inherit(&defaults)
	for _, n := range slices.Concat(top.Current, top.Former) {
		for i, hours := range n.Intervals {
			if hours.Location.Location == time.Local {
				n.Intervals[i].Location.Location = zoneOf(started)
			}
		}
		t.hours[n.Name] = n.Intervals
	}
	return t, nil
}

// Muted reports whether all the routes of an alert are muted at a time, and whether they are by their next notifications.
func (t *Tree) Muted(labels map[string]string, at time.Time) (now, soon bool) {
	if t == nil {
		return false, false
	}
	now, soon = true, true
	t.root.visit(labels, func(r *route) {
		now, soon = now && t.mutes(r, at), soon && t.mutes(r, at.Add(r.interval()))
	})
	return now, soon
}

func (t *Tree) mutes(r *route, at time.Time) bool {
	within := func(name string) bool {
		return slices.ContainsFunc(t.hours[name], func(i interval) bool { return i.has(at) })
	}
	return slices.ContainsFunc(r.Mute, within) || len(r.Active) > 0 && !slices.ContainsFunc(r.Active, within)
}

// visit calls take for the deepest routes that match an alert, from one that does.
func (r *route) visit(labels map[string]string, take func(*route)) {
	taken := false
	for _, child := range r.Routes {
		if child == nil || !child.matches(labels) {
			continue
		}
		child.visit(labels, take)
		taken = true
		if !child.Continue {
			break
		}
	}
	if !taken {
		take(r)
	}
}

func (r *route) matches(labels map[string]string) bool {
	for name, value := range r.Match {
		if labels[name] != value {
			return false
		}
	}
	for name, p := range r.MatchRE {
		if !p.matches(labels[name]) {
			return false
		}
	}
	return matchAll(r.Matchers, labels)
}

// pattern must match the whole of a value.
type pattern struct{ whole *regexp.Regexp }

func (p *pattern) UnmarshalText(text []byte) (err error) {
	p.whole, err = regexp.Compile("^(?:" + string(text) + ")$")
	return err
}

func (p pattern) matches(value string) bool {
	return p.whole == nil && value == "" || p.whole != nil && p.whole.MatchString(value)
}

type matcher struct {
	name    string
	value   pattern
	negated bool
}

var matcherParts = regexp.MustCompile(`(?s)^(".*?"|[^=!]+)(=~|!~|!=|=)(".*")$`)

func (m *matcher) UnmarshalText(text []byte) error {
	parts := matcherParts.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("%q is no matcher", text)
	}
	name, operator := parts[1], parts[2]
	quotedName, _ := strconv.Unquote(name) // Most names have no quotes.
	value, err := strconv.Unquote(parts[3])
	if err != nil {
		return fmt.Errorf("the matcher %q: %w", text, err)
	}
	if operator == "=" || operator == "!=" {
		value = regexp.QuoteMeta(value)
	}
	m.name, m.negated = cmp.Or(quotedName, name), operator[0] == '!'
	return m.value.UnmarshalText([]byte(value))
}
