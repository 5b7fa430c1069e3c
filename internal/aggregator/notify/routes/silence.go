package routes

import (
	"regexp"
	"slices"
	"time"
)

// Silence is one of Alertmanager's own, as its API lists it.
type Silence struct {
	Matchers []struct {
		Name, Value string
		IsRegex     bool
		IsEqual     *bool // true if absent
	}
	Status struct{ State string }
	EndsAt time.Time
}

// InForce reports whether it has begun, and is not over.
func (s Silence) InForce() bool { return s.Status.State != "pending" && s.Status.State != "expired" }

// Selector returns a test of whether it is for an alert with some labels.
func (s Silence) Selector() func(labels map[string]string) bool {
	matchers := make([]matcher, len(s.Matchers))
	for at, m := range s.Matchers {
		if !m.IsRegex {
			m.Value = regexp.QuoteMeta(m.Value)
		}
		matchers[at] = matcher{name: m.Name, negated: m.IsEqual != nil && !*m.IsEqual}
		_ = matchers[at].value.UnmarshalText([]byte(m.Value)) // Alertmanager has compiled it already.
	}
	return func(labels map[string]string) bool { return matchAll(matchers, labels) }
}

func matchAll(matchers []matcher, labels map[string]string) bool {
	return !slices.ContainsFunc(matchers, func(m matcher) bool { return m.value.matches(labels[m.name]) == m.negated })
}
