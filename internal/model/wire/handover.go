package wire

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// KindHandover is a frame that holds a Handover. It goes both ways, and gets no Status.
const KindHandover Kind = 8

const (
	// MaxHandoverSize bounds the body of a KindHandover frame from a collector.
	MaxHandoverSize = 32 << 10
	// MaxAsked is how many lines one Handover may ask about.
	MaxAsked = 256
)

// A Handover asks what is expected of some lines, or answers. An aggregator asks a
// committee about its lines. A collector that is new to a line asks an aggregator.
type Handover struct {
	// Revision and Epoch name the assignment, and the duty in it, that the positions refer to.
	Revision uint64 `json:"revision"`
	Epoch    uint64 `json:"epoch"`
	// Window tells an aggregator's questions apart. An answer repeats it.
	Window int64 `json:"window,omitempty"`
	// Asked holds a question's positions.
	Asked []uint32 `json:"asked,omitempty"`
	// Answers is keyed by position. It may leave out lines that were asked about.
	Answers map[uint32]Expected `json:"answers,omitempty"`
	// Reserve says that the question, or its answer, is about the reserve: the baselines that the cluster keeps of healthy lines.
	Reserve bool `json:"reserve,omitempty"`
	// Accusations asks an aggregator who calls the duty's lines clear faults, or answers.
	Accusations *Accusations `json:"accusations,omitempty"`
}

// Accusations says what other collectors have last reported of a duty's lines. Its bitmaps are by position.
type Accusations struct {
	// Accusers are those whose earlier accusations the asker remembers. Only a question has them.
	Accusers []Alias `json:"accusers,omitempty"`
	// Excluded are those of them whose word no longer counts.
	Excluded []Alias `json:"excluded,omitempty"`
	// Unjudged lines have been blind ever since they were added. Heard has the others of which this aggregator has reports.
	Unjudged lineset.Bitmap `json:"unjudged,omitempty"`
	Heard    lineset.Bitmap `json:"heard,omitempty"`
	// Words has one for each remembered accuser that has reported, and for each new one.
	Words []Word `json:"words,omitempty"`
	// Final is a window that is past its cutoff, or 0. No word is older.
	Final int64 `json:"final,omitempty"`
}

// An Alias stands for a collector, and does not show which.
type Alias string

// A Word lists the lines that one collector calls clear faults, and those that it calls healthy.
type Word struct {
	Of      Alias          `json:"of"`
	Accuses lineset.Bitmap `json:"accuses"`
	Passes  lineset.Bitmap `json:"passes"`
}

// Expected is how a line measures when it is healthy.
type Expected struct {
	// Baselines has none for a metric that needs none, or that can be learnt afresh.
	Baselines []Baseline `json:"baselines,omitempty"`
	// Worked names the probes and links that have been up. One that never was is not faulty when it is down.
	Worked []string `json:"worked,omitempty"`
	// Failing names the metrics that are past their limits. The line is not healthy until they have been tested.
	Failing []string `json:"failing,omitempty"`
	// Complete says that a line which meets these baselines is healthy. A collector
	// that cannot tell the line's fault from its health answers without it.
	Complete bool `json:"complete,omitempty"`
	// Early says that some metric was still being learnt, so this covers only the fault that the line had then.
	Early bool `json:"early,omitempty"`
	// Well says that the line's fault was one run of alerts, and that the last window saw it well. Only an aggregator's answer has it.
	Well bool `json:"well,omitempty"`
	// Own says that the asker measured these levels itself, before it lost them. Only a reserve has it.
	Own bool `json:"own,omitempty"`
	// Blamed has the metrics that an evacuated committee said were alerting. No line is tested against these.
	Blamed []Baseline `json:"blamed,omitempty"`
	// Earlier says that these are the line's reserve, from before its fault. They do not say which metric that is in.
	Earlier bool `json:"earlier,omitempty"`
}

// Baseline is one metric's healthy level, in the metric's units, and how much it varies.
type Baseline struct {
	Metric string  `json:"metric"`
	Usual  float64 `json:"usual"`
	// Noise is how far a sample typically lies from it, and Wander how far the level itself strays.
	Noise  float64 `json:"noise"`
	Wander float64 `json:"wander,omitempty"`
	// Step is that of a quantised metric. Strays is the share of healthy samples that are outside their bound.
	Step   float64 `json:"step,omitempty"`
	Strays float64 `json:"strays,omitempty"`
	// Rate is the healthy number of errors a second, if they come one by one.
	Rate float64 `json:"rate,omitempty"`
	// Evidence is the logarithm of the evidence so far that they have become more frequent.
	Evidence float64 `json:"evidence,omitempty"`
	// Beat is the seconds between the leaps of a cached counter, and Leap their size.
	Beat float64 `json:"beat,omitempty"`
	Leap float64 `json:"leap,omitempty"`
	// Below and Above are how far from Usual the line has been while it was healthy. Only a reserve has them.
	Below float64 `json:"below,omitempty"`
	Above float64 `json:"above,omitempty"`
	// Since is when the oldest of those levels began, in Unix seconds. A reserve without it is taken to have stood for long.
	Since float64 `json:"since,omitempty"`
	// Unknown says that the line has this metric, but that no level is known for it. Only a reserve has such entries.
	// If it has a Noise, its collectors differed by that much around Usual. No line is tested against those.
	Unknown bool `json:"unknown,omitempty"`
	// Alerting says that the line is away from this level, and Now where it is.
	Alerting bool    `json:"alerting,omitempty"`
	Now      float64 `json:"now"`
	// Spare says that another metric shows the line's fault. This one may come to show a second.
	Spare bool `json:"spare,omitempty"`
	// Stopped says that the metric has no samples now or, in a reserve, too few to wait for.
	Stopped bool `json:"stopped,omitempty"`
	// Delay says that collectors in different places may well differ on it. Only a collector's answer has it.
	Delay bool `json:"delay,omitempty"`
	// Reading says how the samples were read, and so what the units are: "gauge", "counter" or "cached". It is empty if unknown.
	Reading string `json:"reading,omitempty"`
}

// Valid reports whether the numbers are in range, and small enough to calculate with.
func (b Baseline) Valid() bool {
	return min(b.Noise, b.Wander, b.Step, b.Strays, b.Rate, b.Evidence, b.Beat, b.Leap, b.Below, b.Above, b.Since) >= 0 && b.Strays <= 1 &&
		max(math.Abs(b.Usual), math.Abs(b.Now), b.Noise, b.Wander, b.Step, b.Rate, b.Evidence, b.Beat, b.Leap, b.Below, b.Above, b.Since) <= math.MaxFloat32
}

// Reply returns an answer to h that has no lines yet.
func (h Handover) Reply() *Handover {
	return &Handover{Revision: h.Revision, Epoch: h.Epoch, Window: h.Window, Reserve: h.Reserve, Answers: map[uint32]Expected{}}
}

// Frame returns h as a whole frame. Its baselines must be valid.
func (h Handover) Frame() []byte {
	body, _ := json.Marshal(h) // It fails only on numbers that are not finite.
	return Frame(KindHandover, body)
}

// DecodeHandover reads the body of a KindHandover frame.
func DecodeHandover(body []byte) (h Handover, err error) {
	if err := json.Unmarshal(body, &h); err != nil {
		return h, fmt.Errorf("handover: %w", err)
	}
	if len(h.Asked) > MaxAsked {
		return h, fmt.Errorf("handover: ask about at most %d lines at a time", MaxAsked)
	}
	for _, expected := range h.Answers {
		for _, baseline := range expected.Baselines {
			if !baseline.Valid() {
				return h, fmt.Errorf("handover: the baseline of %q is out of range", baseline.Metric)
			}
		}
	}
	return h, nil
}
