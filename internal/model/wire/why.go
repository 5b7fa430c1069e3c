package wire

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// KindWhy is a frame that holds a Why. It goes both ways, and gets no Status.
const KindWhy Kind = 9

const (
	// MaxReasons is how many metrics a collector may name for one line.
	MaxReasons = 3
	// MaxMetricName is the longest name of a metric in a Reason, in bytes.
	MaxMetricName = 200
	// maxWhySize bounds a collector's answer, in which any byte of a name may be escaped.
	maxWhySize = 4 << 10
)

// A question about the window Now asks why a line has no verdict.
// The value of WarmingUp is the seconds between the line's polls. Paused says that it works, but has failed too often to pass yet.
// Recovering says that it may have been faulty, and has not been calm for long enough.
// AddressAnswers says that the address at which it failed answers again, though perhaps for another line.
// Unpolled says that it was down, and its samples have since stopped.
const (
	Now            = 0
	WarmingUp      = "warming up"
	Paused         = "fault paused"
	Recovering     = "recovering"
	AddressAnswers = "shared address answers"
	Unpolled       = "no longer polled"
)

// A Why is an aggregator's question why a line was an outlier in a recent window, or a collector's answer.
type Why struct {
	// ID tells questions apart. An answer has only this, and any Reasons, strongest first.
	ID      uint64   `json:"id"`
	Window  int64    `json:"window,omitempty"`
	Line    string   `json:"line,omitempty"`
	Reasons []Reason `json:"reasons,omitempty"`
	// Graph makes it a question for the line's graph. A collector that keeps none answers as if it had no reasons.
	Graph *GraphQuery `json:"graph,omitempty"`
}

// Frame returns w as a whole frame. Its reasons must be valid.
func (w Why) Frame() []byte {
	body, _ := json.Marshal(w) // It fails only on numbers that are not finite.
	return Frame(KindWhy, body)
}

// DecodeWhy reads the body of a KindWhy frame, and leaves out any reasons that are not allowed.
func DecodeWhy(body []byte) (w Why, err error) {
	if err := json.Unmarshal(body, &w); err != nil {
		return w, fmt.Errorf("why: %w", err)
	}
	w.Reasons = Allowed(w.Reasons)
	return w, nil
}

// A Reason is a metric that made a line an outlier: its value, and the baseline or limit that the value passed.
// The zero Reason stands for none.
type Reason struct {
	Metric   string  `json:"metric"`
	Value    float64 `json:"value"`
	Expected float64 `json:"expected"`
	// Cause is the line's, and not only this metric's.
	Cause Cause `json:"cause,omitempty"`
}

// Valid reports whether the name is fit to show, and the numbers to calculate with.
func (r Reason) Valid() bool {
	return r.Metric != "" && len(r.Metric) <= MaxMetricName && math.Abs(r.Value)+math.Abs(r.Expected) <= math.MaxFloat32 && r.Cause.known()
}

// MetricName cuts a series' name to what an answer may hold.
func MetricName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), MaxMetricName)], "")
}

// Allowed returns the first MaxReasons of the valid reasons, in a new slice.
func Allowed(reasons []Reason) []Reason {
	valid := slices.DeleteFunc(slices.Clone(reasons), func(r Reason) bool { return !r.Valid() })
	return valid[:min(len(valid), MaxReasons)]
}

// noReading is the size from which a value stands for an infinite one, such as no light in dBm.
const noReading = 1e30

// String returns the like of "rx_power_dbm -31.2, expected -19.4", or "" for no reason.
func (r Reason) String() string {
	if r.Metric == "" {
		return ""
	}
	r = r.Rounded(3)
	value := decimal(r.Value)
	if math.Abs(r.Value) >= noReading {
		value = "out of range"
	}
	return fmt.Sprintf("%s %s, expected %s", r.Metric, value, decimal(r.Expected))
}

// Rounded keeps so many digits of the numbers, or as many as show their difference to two.
func (r Reason) Rounded(digits int) Reason {
	if size, gap := max(math.Abs(r.Value), math.Abs(r.Expected)), math.Abs(r.Value-r.Expected); gap > 0 {
		digits = min(max(digits, 2+int(math.Floor(math.Log10(size))-math.Floor(math.Log10(gap)))), 17)
	}
	for _, x := range []*float64{&r.Value, &r.Expected} {
		*x, _ = strconv.ParseFloat(strconv.FormatFloat(*x, 'g', digits, 64), 64)
	}
	return r
}

// decimal writes a number with an exponent only if it would be hard to read without.
func decimal(x float64) string {
	if size := math.Abs(x); size == 0 {
		return "0"
	} else if size < 1e-6 || size >= 1e12 {
		return strconv.FormatFloat(x, 'g', -1, 64)
	}
	return strconv.FormatFloat(x, 'f', -1, 64)
}
