// Package story makes up a carrier's telemetry. Each story says how a device
// behaves and how its agent reports that, in health and in an obvious fault.
// It imports nothing of the product, so that the data owes nothing to the test.
package story

import "slices"

// A Sensor gives a metric's value at second t, counted from a midnight. It has
// a memory, so it is called once for each poll, in order.
type Sensor func(t float64, faulty bool) float64

// A Model draws one line's own level and habits.
type Model func(Line) Sensor

// A Metric is a model under the name that a poller would give it.
type Metric struct {
	Name  string
	Model Model
}

// A Story is what every line of a fleet reports.
type Story struct {
	Name    string
	Metrics []Metric
	// HasFault is false if the sensors are the same whether faulty or not.
	HasFault bool
}

// All returns every story.
func All() []Story {
	return slices.Concat(dslStories, cableStories, fibreStories, radioStories, probeStories, trafficStories, deviceStories)
}

func failing(name, metric string, model Model) Story {
	return Story{Name: name, Metrics: []Metric{{metric, model}}, HasFault: true}
}

func healthy(name, metric string, model Model) Story {
	return Story{Name: name, Metrics: []Metric{{metric, model}}}
}
