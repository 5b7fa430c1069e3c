package profile

import (
	"cmp"
	"regexp"
	"strings"
	"time"
)

// These rules guess what a name means when no profile declares it. They are frozen: saved baselines and operators' configs
// rely on them, and testdata/guesses.txt holds them to that. A name that they get wrong belongs in a profile.

// lossEndings are the words after "packet loss" that leave it a share of probes.
const lossEndings = `(?:_?(?:percent(?:age)?|pct|ratio|rate|fraction|avg|average|mean|median|min|max|value))*`

var (
	// counterName and rateName decide the kind only of a series that has hardly moved.
	counterName = regexp.MustCompile(`(?i)total|count|err|crc|fec|drop|discard|octets|bytes|packets|retr|correct|violations|gigaword|wraps|rollover`)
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
	lossName    = regexp.MustCompile(`(?i)(packet|ping|probe)_?loss` + lossEndings + `$|(^|_)loss(_(percent|pct|ratio|rate|fraction))*$`)
	ratioName   = regexp.MustCompile(`(?i)ratio|fraction|rate$`)
	percentName = regexp.MustCompile(`(?i)percent|pct`)
	resultName  = regexp.MustCompile(`(?i)(^|_)result_code$`)
	statusName  = regexp.MustCompile(`(?i)(status|state)(_?(code|value|info))?$`)
	linkName    = regexp.MustCompile(`(?i)(oper|link)_?(up|status|state)$|(network|interface|port)_(up|carrier)$`)

	trafficName = regexp.MustCompile(`(?i)octets|bytes|packets|pkts|traffic|bps|throughput`)
	proberName  = regexp.MustCompile(`(?i)ping|probe|icmp`)
	// quarterName and dayName are of counts for the present quarter of an hour, or day. A period may also end a name of errors.
	periodEnding = regexp.MustCompile(`(?i)_(cur(r|rent)?_?)?(15_?m(in)?|quarter|1?_?day|24_?h)(_cur(r|rent)?)?$`)
	quarterName  = regexp.MustCompile(`(?i)cur(r|rent)?_?(15_?m|quarter)|15_?min(ute)?s?_?cur`)
	dayName      = regexp.MustCompile(`(?i)cur(r|rent)?_?(1?_?day|24_?h)|(1_?day|24_?h(our)?s?)_?cur`)

	// clockName is of the time of an event, which never goes back to its old value.
	clockName = regexp.MustCompile(`(?i)last_?(change|flap|seen|reboot|reset|restart|sync|update)d?(_?(time|at|seconds))?$|` +
		`timestamp|(boot|start|discontinuity)_?time|_created$`)

	// labelled finds the labels that --metric-label puts after a well-known ending. They say nothing of what is measured.
	labelled = regexp.MustCompile(`(?i)^(.*(?:oper_?(?:status|state)|link_?(?:up|status|state)|(?:network|interface|port)_(?:up|carrier)|` +
		`(?:probe|ping|icmp)_(?:success|up)|duration_seconds|(?:(?:packet|ping|probe)_?loss|loss_(?:percent|pct|ratio|rate|fraction))` + lossEndings + `|` +
		`_(?:dbm?|dbmv|ms|total|count|state|status)|errors|errs|errored_seconds|discards|retransmits|corrected|uncorrectables|violations|last_?change))(?:_(.+))?$`)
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

// guess fills in what a name suggests and the config leaves open.
func (m *Meaning) guess(name string) {
	stem, since := m.Stem, strings.Contains(strings.ToLower(name), "since")
	if m.Key == "" && clockName.MatchString(stem) && !since {
		m.Ignore = true
	}
	m.LikelyCounter = counterName.MatchString(stem) && !rateName.MatchString(stem)
	census := censusName.MatchString(stem)
	m.Events = census && eventName.MatchString(presentName.ReplaceAllString(stem, "_"))
	m.LikelyGauge = (census && !m.Events || timeName.MatchString(stem)) && !counterName.MatchString(stem)
	m.Physical = gaugeName.MatchString(stem) && !counterName.MatchString(stem)
	if m.Declared() {
		return
	}
	whole := stem
	if errors := periodEnding.ReplaceAllString(stem, ""); errorName.MatchString(errors) {
		stem = errors
	}
	isDelay := delayName.MatchString(stem)
	isGauge := m.Physical || isDelay && !strings.HasSuffix(stem, "_total")
	if m.Kind != Counter && isGauge && (!timeName.MatchString(stem) || isDelay) {
		m.Kind = Gauge
	}
	if m.Measures = outcomeOf(stem, m.Stated); m.Measures == Loss && m.Scale == 0 {
		if m.Scale = 0.01; ratioName.MatchString(stem) && !percentName.MatchString(stem) {
			m.Scale = 1
		}
	}
	if m.Measures != "" {
		return
	}
	switch {
	case m.Bad != "":
	case isDelay, errorName.MatchString(stem) && !isGauge && !since:
		m.Bad = High
	case signalName.MatchString(stem):
		m.Bad = Low
	}
	if m.Measures = quantityOf(stem, m.Bad); m.Measures == Delay {
		m.Scale = cmp.Or(m.Scale, unitOf(wordsOf(stem), Delay))
	}
	switch {
	case isGauge || m.Kind == Gauge:
	case quarterName.MatchString(whole):
		m.Restarts = cmp.Or(m.Restarts, 15*time.Minute)
	case dayName.MatchString(whole):
		m.Restarts = cmp.Or(m.Restarts, 24*time.Hour)
	}
}

// outcomeOf returns the measure of a name that suggests a link or a probe, unless the config says otherwise.
func outcomeOf(name string, stated Metric) Measure {
	switch {
	case strings.HasSuffix(name, "_total"):
	case linkName.MatchString(name) && stated.allows(State):
		return State
	case successName.MatchString(name) && stated.allows(Success):
		return Success
	case lossName.MatchString(name) && stated.allows(Loss) && !strings.Contains(name, "return_loss") && !strings.Contains(name, "path_loss"):
		return Loss
	}
	return ""
}

func quantityOf(name string, bad Direction) Measure {
	switch errors := bad == High && errorName.MatchString(name); {
	case decibelName.MatchString(name):
		return Decibels
	case errors && correctedName.MatchString(name):
		return Corrections
	case errors && impulseName.MatchString(name):
		return Errors
	case errors:
		return Failures
	case delayName.MatchString(name):
		return Delay
	case resultName.MatchString(name):
		return PollError
	case statusName.MatchString(name):
		return Code
	case usageName.MatchString(name):
		return Usage
	case trafficName.MatchString(name) && !proberName.MatchString(name):
		return Traffic
	}
	return ""
}
