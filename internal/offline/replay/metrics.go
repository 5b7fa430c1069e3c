package replay

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/support/table"
)

// maxNames bounds the metrics that are remembered. The rest can only be ignored ones.
const maxNames = 1000

// A metric is one name in a file's metric column, less any labels.
type metric struct {
	name     string
	meaning  profile.Meaning
	id       detect.MetricID
	tested   bool
	labelled bool // in some row
	firstRow int
	rows     int
	on       []bool // by line
	lines    int    // that it is on
}

// note counts a row of a line.
func (m *metric) note(line uint32) {
	if m.rows++; !m.tested {
		return
	}
	if missing := int(line) + 1 - len(m.on); missing > 0 {
		m.on = append(m.on, make([]bool, missing)...)
	}
	if !m.on[line] {
		m.on[line], m.lines = true, m.lines+1
	}
}

// replaces reports whether the metric is on just a few lines, which are lines that lack a commoner one.
func (m *metric) replaces(common *metric) bool {
	for line, on := range m.on[:min(len(m.on), len(common.on))] {
		if on && common.on[line] {
			return false
		}
	}
	return m.lines == 1 && common.lines > 1 || m.lines > 0 && 10*m.lines <= common.lines
}

// rare says that no line has enough of the metric for a verdict.
func (m *metric) rare() bool { return m.rows <= detect.WarmUp }

// metrics are those of a file. The test takes any name for a new metric, so a
// slip in one would silently split a series, or lose its settings.
type metrics struct {
	config detect.Config
	byName map[string]*metric
	list   []*metric // in the order in which they first appear
	byID   []*metric // those that are tested
}

func (ms *metrics) find(rows *table.Reader, name string, detector *detect.Detector) (*metric, error) {
	if m := ms.byName[name]; m != nil {
		return m, nil
	}
	m := &metric{name: strings.Clone(name), meaning: ms.config.Of(name, 0), firstRow: rows.Row()}
	if m.id, m.tested = detector.Metric(name); !m.tested && !m.meaning.Ignore {
		return nil, rows.Errorf("metric %q is one too many: name it in the config, or ignore some (%d are tested without)", name, detect.MaxMetrics)
	}
	if m.tested {
		ms.byID = append(ms.byID, make([]*metric, max(int(m.id)+1-len(ms.byID), 0))...)
		ms.byID[m.id] = m
	}
	if m.tested || len(ms.list) < maxNames {
		ms.byName[m.name], ms.list = m, append(ms.list, m)
	}
	return m, nil
}

// check refuses a name that looks like a slip for a commoner one that is tested,
// unless the config names it.
func (ms *metrics) check() error {
	for _, m := range ms.list {
		if _, named := ms.config.Metrics[m.name]; named || m.meaning.Profile != "" && !ms.respelt(m) {
			continue
		}
		for _, meant := range ms.list {
			if meant.tested && meant != m && ms.slip(m, meant) {
				return fmt.Errorf("row %d: metric %q (%d rows) looks like a slip for %q (%d rows): correct it, or name it in the config if it is another metric",
					m.firstRow, m.name, m.rows, meant.name, meant.rows)
			}
		}
	}
	return nil
}

// respelt reports whether a metric's name is another's but for case and punctuation. A profile takes both, as two series.
func (ms *metrics) respelt(m *metric) bool {
	return slices.ContainsFunc(ms.list, func(other *metric) bool { return other != m && table.Fold(other.name) == table.Fold(m.name) })
}

func (ms *metrics) slip(m, meant *metric) bool {
	if _, named := ms.config.Metrics[meant.name]; m.tested && !named && m.rows > meant.rows {
		return false
	}
	typed, wanted := norm.NFKC.String(m.name), norm.NFKC.String(meant.name)
	if !slices.Equal(numbersIn(typed), numbersIn(wanted)) { // Such as queue_1 and queue_2.
		return false
	}
	typed, wanted = table.Fold(typed), table.Fold(wanted)
	return typed == wanted || (m.rare() && !meant.rare() || m.replaces(meant)) && oneKeyApart(typed, wanted)
}

func numbersIn(name string) []string {
	return strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsDigit(r) })
}

// oneKeyApart reports whether one letter added, dropped, changed or swapped with the next makes a into b.
func oneKeyApart(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	swapped := len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
	return swapped || max(len(a), len(b)) == 1
}

// Names sorts the metrics of a file by what became of them.
type Names struct {
	// Tested metrics can give verdicts, and Rare ones have too few rows for any.
	Tested, Rare []string
	// Ignored metrics are dropped by the config or a profile.
	Ignored []string
	// Absent are the config's names and patterns that match no metric.
	Absent []string
}

func (ms *metrics) names() (names Names) {
	for _, m := range ms.list {
		switch {
		case !m.tested:
			names.Ignored = append(names.Ignored, m.name)
		case m.rare():
			names.Rare = append(names.Rare, m.name)
		default:
			names.Tested = append(names.Tested, m.name)
		}
	}
	for _, pattern := range slices.Sorted(maps.Keys(ms.config.Metrics)) {
		matches := func(m *metric) bool {
			matched, _ := path.Match(pattern, m.name) // The config has no bad pattern.
			return matched || pattern == m.name
		}
		if !ms.config.Metrics[pattern].Ignore && !slices.ContainsFunc(ms.list, matches) {
			names.Absent = append(names.Absent, pattern)
		}
	}
	return names
}
