package detect

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// feedEach runs windows in which line 0 sends some metrics, and the rest send others. It returns line 0's last p-value.
func (b *bench) feedEach(windows int, first, others map[string]float64) (p float64) {
	for range windows {
		for line := range b.Lines() {
			values := others
			if line == 0 {
				values = first
			}
			for name, v := range values {
				id, _ := b.Metric(name)
				b.Observe(line, id, timeOf(10*b.window), v)
			}
		}
		p = b.Seal(int64(firstTest + b.window))[0]
		b.window++
	}
	return p
}

func TestALineIsNotHealthyOnceNothingShowsThatItIsUp(t *testing.T) {
	type sent = map[string]float64
	for name, c := range map[string]struct {
		before, after sent
		blind         bool
	}{
		"its ping errs":        {sent{"ping_result_code": 0, "ping_percent_packet_loss": 0}, sent{"ping_result_code": 2}, true},
		"its ping always did":  {sent{"ping_result_code": 2}, sent{"ping_result_code": 2}, true},
		"its probe stops":      {sent{"probe_success": 1, "temperature": 40}, sent{"temperature": 40}, true},
		"its delay stops":      {sent{"rtt_ms": 20, "temperature": 40}, sent{"temperature": 40}, true},
		"its link stops":       {sent{"ifOperStatus": 1, "temperature": 40}, sent{"temperature": 40}, true},
		"only its link is up":  {sent{"probe_success": 1, "ifOperStatus": 1}, sent{"ifOperStatus": 1}, true},
		"its probe goes on":    {sent{"probe_success": 1, "ifOperStatus": 1, "temperature": 40}, sent{"probe_success": 1, "temperature": 40}, false},
		"its probe is renamed": {sent{"probe_success": 1, "temperature": 40}, sent{"ping_loss": 0, "temperature": 40}, false},
	} {
		for _, others := range []sent{c.before, c.after} {
			b := newBench(t, 5, Config{})
			b.feedEach(2*WarmUp, c.before, c.before)
			if p := b.feedEach(3*WarmUp, c.after, others); math.IsNaN(p) != c.blind {
				t.Errorf("%s: p = %g", name, p)
			}
			if p := b.feedEach(3, c.before, c.before); math.IsNaN(p) && c.before["ping_result_code"] == 0 {
				t.Errorf("%s: it is still blind once all is as before", name)
			}
		}
	}
}

func TestAProbeStandsInForAnUndeclaredGaugeOnlyIfThatStopsEverywhere(t *testing.T) {
	all, probe := map[string]float64{"probe_success": 1, "ifOperStatus": 1, "temperature": 40}, map[string]float64{"probe_success": 1}
	for blind, others := range map[bool]map[string]float64{true: all, false: probe} {
		b := newBench(t, 5, Config{})
		b.feedEach(2*WarmUp, all, all)
		if p := b.feedEach(3*WarmUp, probe, others); math.IsNaN(p) != blind {
			t.Errorf("the others send %v, and p = %g", others, p)
		}
		if math.IsNaN(b.feedEach(3, all, all)) {
			t.Error("it is still blind once all is as before")
		}
	}
}

func TestAProbeThatWasStoppedOnPurposeIsNotAwaitedForGood(t *testing.T) {
	both, one := map[string]float64{"probe_success": 1, "temperature": 40}, map[string]float64{"temperature": 40}
	b := newBench(t, 3, Config{})
	b.feedEach(2*WarmUp, both, both)
	b.feedEach(5, one, both)
	if b.Accept(0); math.IsNaN(b.feedEach(1, one, both)) {
		t.Error("the line is blind after an acceptance")
	}
	b.feedEach(5, both, both)
	if p := b.feedEach(2*WarmUp, one, one); !math.IsNaN(p) {
		t.Errorf("the acceptance covers a later stop: p = %g", p)
	}
	if warnings := b.Warnings(); !slices.ContainsFunc(warnings, func(w string) bool { return strings.HasPrefix(w, "probe_success is no longer sent") }) {
		t.Errorf("the warnings are %q", warnings)
	}
	if math.IsNaN(b.feedEach(int(retiredAfter/testWindow), one, one)) {
		t.Error("the line is blind a day after all probes stopped")
	}
}

func TestAResultCodeOfZeroIsNeverAFault(t *testing.T) {
	for _, name := range []string{"net_response_result_code", "ping_result_code", "http_response_result_code"} {
		b := newBench(t, 20, Config{})
		b.metric = name
		b.blind(60, with(constant(1), constant(0)))
		b.quiet(2, constant(0))
		b.sighted(100, constant(0))
	}
}

func TestALineThatRefusesTelegrafsConnectionsAlerts(t *testing.T) {
	for _, code := range []float64{1, 2} {
		b := newBench(t, 20, Config{})
		b.metric = "net_response_result_code"
		b.quiet(30, constant(0))
		b.alerting(20, with(constant(code), constant(0)))
		b.sighted(20, constant(0))
	}
}
