package profile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Causes lists the codes that say why a line is down.
type Causes struct {
	Power  Codes `yaml:"power"`
	Signal Codes `yaml:"signal"`
	// Hangup says that the modem ended its own session. It does so as it is shut down, but also when it hears nothing.
	Hangup Codes `yaml:"hangup"`
	// Starting are the steps of a modem on its way up.
	Starting Codes `yaml:"starting"`
}

// These words give a cause in any state. dgi and lobi are the defects of Broadband Forum TR-385.
var (
	powerWords  = strings.Fields("dyinggasp dgi powerfail")
	signalWords = strings.Fields("los losi lobi lof lofi")
)

// Their codes, unless a profile or the config has others.
const powerWord, signalWord = -2, -3

// Any reports whether some code is listed.
func (c Causes) Any() bool { return len(c.Power)+len(c.Signal)+len(c.Hangup)+len(c.Starting) > 0 }

func (c Causes) has(code float64) bool {
	return slices.Contains(c.Power, code) || slices.Contains(c.Signal, code) || slices.Contains(c.Hangup, code) || slices.Contains(c.Starting, code)
}

func (c Causes) String() string {
	list := func(codes []float64) string { return strings.ReplaceAll(fmt.Sprint(codes), " ", ", ") }
	hangup := ""
	if len(c.Hangup) > 0 {
		hangup = ", hangup: " + list(c.Hangup)
	}
	return fmt.Sprintf("{power: %s, signal: %s, starting: %s%s}", list(c.Power), list(c.Signal), list(c.Starting), hangup)
}

// CauseOf returns the cause that a code stands for, if any. worded says that the metric comes as words.
func (m *Meaning) CauseOf(code float64, worded bool) wire.Cause {
	switch {
	case m.Measures == State && slices.Contains(m.Healthy, code):
		return ""
	case slices.Contains(m.Causes.Power, code), slices.Contains(m.Causes.Hangup, code), worded && code == powerWord:
		return wire.PowerLost
	case slices.Contains(m.Causes.Signal, code), worded && code == signalWord:
		return wire.SignalLost
	}
	return ""
}

func (m Metric) checkCauses() error {
	codes := slices.Concat(m.Causes.Power, m.Causes.Signal, m.Causes.Hangup, m.Causes.Starting)
	for at, code := range codes {
		if slices.Contains(codes[:at], code) {
			return fmt.Errorf("causes has %g twice", code)
		}
		if slices.Contains(m.Healthy, code) {
			return fmt.Errorf("causes has %g, which is healthy", code)
		}
	}
	isLevel := m.Kind == Counter || m.Limit != nil
	switch {
	case m.Causes.Any() && (isLevel || m.Measures != "" && m.Measures != State && m.Measures != Cause):
		return errors.New("causes is for a metric that measures state or cause")
	case len(m.Causes.Hangup) > 0 && m.Measures == State:
		return errors.New("hangup is for a metric that measures cause")
	case m.Measures == Cause && (isLevel || m.OnChange || m.Healthy != nil):
		return errors.New("a metric that measures cause is not tested, so it takes no kind, limit, healthy or on_change")
	}
	return nil
}
