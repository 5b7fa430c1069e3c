package replay

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A file may write a series with its labels, as Prometheus or Influx does: errors{way="down"}, or errors,way=down.
// Such samples take the path that a collector's do, so the labels mean the same.

// maxLabelSets bounds the memory that labels take.
const maxLabelSets = 1 << 20

// labelled is a metric's name, and the number of its labels. That is 0 for none.
type labelled struct {
	metric string
	labels uint32
}

// labelSets numbers the labels of a file.
type labelSets struct {
	byText  map[string]labelled
	numbers map[stream.Labels]uint32
	list    []stream.Labels
}

func newLabelSets() labelSets {
	return labelSets{map[string]labelled{}, map[stream.Labels]uint32{"": 0}, []stream.Labels{""}}
}

func (sets *labelSets) number(labels stream.Labels) uint32 {
	number, known := sets.numbers[labels]
	if !known {
		number = uint32(len(sets.list))
		sets.numbers[labels], sets.list = number, append(sets.list, labels)
	}
	return number
}

var (
	inBraces    = regexp.MustCompile(`(?s)^([^{}]*)\{(.*=.*)\}$`)
	afterCommas = regexp.MustCompile(`^([^{}\[\]=,]+),([^{}]*=[^{}]*)$`)
	firstLabel  = regexp.MustCompile(`^\s*([^\s=,"]+)\s*=\s*("(?:[^"\\]|\\.)*"|[^,"]*)\s*(?:,\s*|$)`)
)

// cut splits the text of a metric column. A name that the config has whole stays whole.
func (sets *labelSets) cut(text string, config detect.Config) (labelled, error) {
	if !strings.Contains(text, "=") {
		return labelled{metric: text}, nil
	}
	if known, has := sets.byText[text]; has {
		return known, nil
	}
	if len(sets.byText) == maxLabelSets {
		return labelled{}, fmt.Errorf("the file has over %d sets of labels: leave out those that keep changing", maxLabelSets)
	}
	text = strings.Clone(text)
	series := labelled{metric: text}
	if _, named := config.Metrics[text]; !named {
		metric, labels, err := parseSeries(text)
		if err != nil {
			return labelled{}, err
		}
		series = labelled{metric, sets.number(labels)}
	}
	sets.byText[text] = series
	return series, nil
}

// parseSeries leaves out a label with no value, as a collector's feed does.
func parseSeries(text string) (metric string, _ stream.Labels, _ error) {
	parts := inBraces.FindStringSubmatch(text)
	if parts == nil {
		parts = afterCommas.FindStringSubmatch(text)
	}
	if parts == nil {
		return text, "", nil
	}
	metric = strings.TrimSpace(parts[1])
	var pairs []string
	for rest := parts[2]; rest != ""; {
		label := firstLabel.FindStringSubmatch(rest)
		if label == nil {
			return "", "", fmt.Errorf(`metric %.80q has a malformed label at %.40q: write it like errors{way="down"}`, text, rest)
		}
		name, value := label[1], strings.TrimSpace(label[2])
		if unquoted, err := strconv.Unquote(value); err == nil {
			value = unquoted
		}
		if name == "__name__" {
			metric = cmp.Or(metric, value)
		} else if value != "" {
			pairs = append(pairs, stream.Pair([]byte(name), []byte(value)))
		}
		rest = rest[len(label[0]):]
	}
	if metric == "" {
		return "", "", fmt.Errorf("metric %.80q has labels, but no name", text)
	}
	return metric, stream.Join(pairs), nil
}

// A streamKey stands for one set of labels of a line's metric.
type streamKey struct{ line, metric, labels uint32 }

// takeLabelled gives the test a window's samples in time order, as a poller would have sent them.
func (r *Recording) takeLabelled(start int64, samples []sample) {
	slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.offset, b.offset) })
	for _, s := range samples {
		key := streamKey{s.line, s.metric, s.labels}
		if r.streams[key] == nil {
			r.streams[key] = &detect.Stream{Metric: r.metrics.byID[s.metric].name, Labels: r.labels.list[s.labels]}
		}
		at := start + s.offset
		r.detector.Take(int(s.line), r.streams[key], detect.Sample{Time: time.Unix(0, at), Value: s.value, Arrived: time.Duration(at)})
	}
}

// nameOf returns a sample's metric with its labels.
func (r *Recording) nameOf(s sample) string {
	name := r.metrics.byID[s.metric].name
	if s.labels == 0 {
		return name
	}
	return name + "{" + string(r.labels.list[s.labels]) + "}"
}
