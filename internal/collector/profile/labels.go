package profile

import (
	"path"
	"slices"
	"strings"
	"sync"
)

// Identifying returns the labels that identify a metric's series. Of the names in one entry, only the first that a series has counts.
// The caller must not change them. It is asked for every new series, so it makes little garbage.
func (c Config) Identifying(m Meaning) (entries [][]string) {
	if len(c.Labels)+len(m.Labels) == 0 {
		return shippedEntries()
	}
	return slices.Concat(splitEntries(c.Labels), splitEntries(m.Labels), shippedEntries())
}

var shippedEntries = sync.OnceValue(func() [][]string { return splitEntries(shipped().labels) })

func splitEntries(labels []string) (entries [][]string) {
	for _, entry := range labels {
		entries = append(entries, strings.Split(entry, "|"))
	}
	return entries
}

// NamesPoller reports whether a label says who measures.
func (c Config) NamesPoller(label string) bool {
	matches := func(pattern string) bool {
		ok, _ := path.Match(strings.ToLower(pattern), strings.ToLower(label)) // Parse has checked it.
		return ok
	}
	return slices.ContainsFunc(c.Replicas, matches) || slices.ContainsFunc(shipped().replicas, matches)
}

// channelLabels is the shipped entry that has the label "channel", folded.
var channelLabels = sync.OnceValue(func() (folded []string) {
	for _, entry := range shipped().labels {
		if names := strings.Split(entry, "|"); slices.Contains(names, "channel") {
			for _, name := range names {
				folded = append(folded, Fold(name))
			}
		}
	}
	return folded
})

// NamesChannel reports whether a label says which channel a modem or a radio is tuned to.
func NamesChannel(label string) bool { return slices.Contains(channelLabels(), Fold(label)) }

// targetLabels say what a poller measures.
var targetLabels = []string{"server", "url", "target", "agent_host", "source", "hostname"}

// NamesTarget reports whether a label does. Beside one, host is the poller, as in Telegraf. Otherwise it may be the target, as in Zabbix.
func NamesTarget(label string) bool { return slices.Contains(targetLabels, label) }

// GivesResult reports whether a label is one in which Telegraf's probes say how a poll went. It changes with the value.
func (m Meaning) GivesResult(label string) bool {
	probes := m.Measures.Probes() || m.Measures == PollError || m.Measures == Delay && !m.LikelyCounter
	return probes && (label == "result" || label == "rcode" || label == "status_code")
}

// GivesState reports whether a label holds the state of the metric that has it, as in ifOperStatus{ifOperStatus="down"}.
func (m Meaning) GivesState(label, value string) bool {
	label = Fold(label)
	if !slices.ContainsFunc([]string{"state", "status", "value"}, func(end string) bool { return strings.HasSuffix(label, end) }) ||
		!strings.Contains(Fold(m.Stem), label) {
		return false
	}
	_, known := m.CodeOf(value)
	vague := m.States != nil && (label == "state" || label == "status") // It may be the subscriber's.
	return m.Measures == State && (known || !vague) || m.Measures == Code && m.TakesText(value)
}

// NamesSubscription reports whether a label is the one in which gnmic names a subscription.
func NamesSubscription(label string) bool { return Fold(label) == "subscriptionname" }

// ShowsGNMI reports whether a label is one that Telegraf or gnmic gives to what a device streams. They name it after its subscription, which may be anything.
func ShowsGNMI(label, value string) bool {
	return NamesSubscription(label) || label == "path" && (strings.Contains(value, "interface") || strings.HasPrefix(value, "#"))
}
