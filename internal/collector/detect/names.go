package detect

import (
	"regexp"
	"strings"
)

// lossEndings are the words after "packet loss" that leave it a share of probes.
const lossEndings = `(?:_?(?:percent(?:age)?|pct|ratio|rate|fraction|avg|average|mean|median|min|max|value))*`

// This file holds what a metric's name says when its config does not.
var (
	// counterName and rateName decide the kind only of a series that has hardly moved.
	counterName = regexp.MustCompile(`(?i)total|count|err|crc|fec|drop|discard|octets|bytes|packets|retr|correct|violations`)
	rateName    = regexp.MustCompile(`(?i)(^|[^a-z])(rate|ratio|pct|percent|per)([^a-z]|$)`)
	// gaugeName is of quantities that are never added up, however steadily they rise.
	gaugeName = regexp.MustCompile(`(?i)(^|[^a-z])(dbm?|dbmv|celsius|volts|amperes|ber|[kmg]?bps|ms)$|snr|attenuation|temperature`)
	// Of those, a time may be the sum of many.
	timeName = regexp.MustCompile(`(?i)(^|[^a-z])ms$`)
	// censusName is of things that come and go, though for days they may only come. With eventName it counts what has happened to them.
	eventName   = regexp.MustCompile(`(?i)(^|[^a-z])(new|lost|[a-z]+ed)_`)
	presentName = regexp.MustCompile(`(?i)(^|[^a-z])(registered|connected|established|associated|activated|provisioned|configured)_`)
	censusName  = regexp.MustCompile(`(?i)(^|[^a-z])(on[tu]s|modems|subscribers|stations|peers|neighbou?rs)(_(online|active|registered|connected))?$|` +
		`(active|current|connected|online)_(calls|sessions|clients|users|connections)$`)
	decibelName = regexp.MustCompile(`(?i)(^|[^a-z])(dbm?|dbmv)$`)

	// Of errors and delays, less is never worse. The word for errors must end the name, as it does not in an alarm's margin.
	errorName = regexp.MustCompile(`(?i)(errors|errs|errored_seconds|discards|retransmits|corrected|uncorrectables|violations|alarm|failures|timeouts|` +
		`(^|[^a-z])(crc|drops|dropped|lost|(lost|dropped)_(probes|pings|packets|frames)))(_(total|count|percent|ratio|rate))?$`)
	// Of those, these are caused by impulse noise, and these do no harm of themselves.
	impulseName   = regexp.MustCompile(`(?i)errors|errs|crc|correct|violations`)
	correctedName = regexp.MustCompile(`(?i)(^|[^a-z])fec[^a-z]|(^|[^n])corrected`)
	// usageName is of counts that start from nothing, and so look like flags at first.
	usageName = regexp.MustCompile(`(?i)calls|sessions|clients|users|connections|requests`)
	delayName = regexp.MustCompile(`(?i)rtt|latency|jitter|duration_seconds$|response_(ms|time)`)
	// Of a signal, more is never worse.
	signalName = regexp.MustCompile(`(?i)snr|rx_?power|rx_dbm|rssi|rsrp|cqi|sync_rate`)

	successName = regexp.MustCompile(`(?i)(^|_)(success|reachable|alive)$|^up$|(^|_)(ping|probe|icmp)_up$`)
	lossName    = regexp.MustCompile(`(?i)(packet|ping|probe)_?loss` + lossEndings + `$|(^|_)loss(_(percent|pct|ratio|rate|fraction))?$`)
	ratioName   = regexp.MustCompile(`(?i)ratio|fraction|rate$`)
	statusName  = regexp.MustCompile(`(?i)(status|state)$`)
	linkName    = regexp.MustCompile(`(?i)(oper|link)_?(up|status|state)$|(network|interface|port)_(up|carrier)$`)

	// clockName is of the time of an event, which never goes back to its old value.
	clockName = regexp.MustCompile(`(?i)last_?(change|flap|seen|reboot|reset|restart|sync|update)d?(_?(time|at|seconds))?$|` +
		`timestamp|(boot|start|discontinuity)_?time|_created$`)

	// labelled finds the labels that --metric-label puts after a well-known ending. They say nothing of what is measured.
	labelled = regexp.MustCompile(`(?i)^(.*(?:oper_?(?:status|state)|link_?(?:up|status|state)|(?:network|interface|port)_(?:up|carrier)|` +
		`(?:probe|ping|icmp)_(?:success|up)|duration_seconds|(?:(?:packet|ping|probe)_?loss|loss_(?:percent|pct|ratio|rate|fraction))` + lossEndings + `|` +
		`_(?:dbm?|dbmv|ms|total|count)|errors|errs|errored_seconds|discards|retransmits|corrected|uncorrectables|violations|last_?change))(?:_(.+))?$`)
	// qualifier is of the words that go on with a name, and so are no label.
	qualifier = regexp.MustCompile(`(?i)(^|_)(total|count|sum|bucket|rate|ratio|fraction|percent|pct|per|seconds|ms|time|duration|age|since|last|` +
		`changes?|flaps?|events?|transitions?|code|info|margin|threshold|limit|speed|bytes|[kmg]?bps|sent|transmitted|received|samples|probes|packets)($|_)`)
	// labelLike is of the words that can only be labels: a direction, a side, something with a number, such as a port, or Telegraf's field for a gauge.
	labelLike = regexp.MustCompile(`(?i)^(_(up|down|upstream|downstream|us|ds|in|out|inbound|outbound|ingress|egress|rx|tx|near|far|local|remote|` +
		`gauge|wan|lan|uplink|downlink|primary|secondary|backup|[a-z-]*[0-9]([0-9a-z/.:-]*[0-9])?))+$`)
)

// stemOf returns a metric's name without any labels at its end. The name's last bytes, so many, are known to come from labels.
// Otherwise an unknown word is part of the name, and may change what is measured.
func stemOf(name string, ofLabels int) string {
	parts := labelled.FindStringSubmatch(name)
	if parts == nil || qualifier.MatchString(parts[2]) || errorName.MatchString(parts[2]) || gaugeName.MatchString(parts[2]) {
		return name
	}
	if rest := name[len(parts[1]):max(len(parts[1]), len(name)-ofLabels)]; rest != "" && !labelLike.MatchString(rest) {
		return name
	}
	return parts[1]
}

// NoteLabels says that so many bytes at the end of a metric's name come from labels.
func (d *Detector) NoteLabels(name string, bytes int) {
	if bytes <= d.ofLabels[name] || len(d.ofLabels) >= mostLabelled && !d.knows(name) || stemOf(name, bytes) == d.stem(name) {
		return
	}
	d.ofLabels[name] = bytes
	for id, old := range d.ranks(name) { // It was saved by a release that did not know, or was inherited.
		d.beforeChange()
		m := d.newRanked(name, old.rank)
		m.series, m.tails, m.scaled = old.series, old.tails, old.scaled
		m.takeRole()
		m.advance()
		d.metrics[id] = m
	}
}

// mostLabelled bounds the names that NoteLabels remembers before they are tested.
const mostLabelled = 1024

func (d *Detector) knows(name string) bool { _, known := d.ids[name]; return known }

func (d *Detector) stem(name string) string { return stemOf(name, d.ofLabels[name]) }

// A role is what a metric with a well-known name measures. A role brings its own limit.
type role uint8

const (
	noRole      role = iota
	success          // 1 for a probe that was answered, 0 for one that was not
	lossRatio        // the share of probes lost, from 0 to 1
	lossPercent      // the same, from 0 to 100
	linkState        // 1 for up, and any other number for a way of being down
)

// connectionResult is 0 if Telegraf could connect to a line, and 1 or more if it could not.
const connectionResult = "net_response_result_code"

// roleOf returns the role that a name suggests, unless the config says otherwise.
func roleOf(name string, c MetricConfig) role {
	switch {
	case c.Kind == Counter || c.Limit != nil || strings.HasSuffix(name, "_total"):
		return noRole
	case linkName.MatchString(name):
		return linkState
	case successName.MatchString(name) && c.Bad != High:
		return success
	case strings.HasSuffix(name, connectionResult) && c.Bad != Low:
		return lossRatio
	case !lossName.MatchString(name) || c.Bad == Low || strings.Contains(name, "return_loss") || strings.Contains(name, "path_loss"):
		return noRole
	case ratioName.MatchString(name):
		return lossRatio
	}
	return lossPercent
}

// failure returns how much of a sample was a failure, from 0 to 1.
func (r role) failure(v float64) float64 {
	switch r {
	case success:
		v = 1 - v
	case lossPercent:
		v /= 100
	case linkState:
		return oneIf(v != 1)
	}
	return min(max(v, 0), 1)
}

// suggestsGauge reports whether a name is more often a gauge's than a counter's. A series' own moves can overrule it.
func suggestsGauge(name string) bool {
	census := censusName.MatchString(name) && !eventName.MatchString(presentName.ReplaceAllString(name, "_"))
	return (census || timeName.MatchString(name)) && !counterName.MatchString(name)
}

// completed fills in what a metric's name settles and its config leaves open.
func (c MetricConfig) completed(name string, r role) MetricConfig {
	isGauge := gaugeName.MatchString(name) && !counterName.MatchString(name) || delayName.MatchString(name) && !strings.HasSuffix(name, "_total")
	if c.Kind != Counter && (isGauge && (!timeName.MatchString(name) || delayName.MatchString(name)) || r != noRole) {
		c.Kind = Gauge
	}
	switch {
	case c.Bad != "":
	case r == lossRatio, r == lossPercent, delayName.MatchString(name),
		errorName.MatchString(name) && !isGauge && !strings.Contains(strings.ToLower(name), "since"):
		c.Bad = High
	case r == success, signalName.MatchString(name):
		c.Bad = Low
	}
	return c
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
