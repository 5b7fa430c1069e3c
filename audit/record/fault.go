package record

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Never is the End of a fault that was not undone.
const Never = Time(1 << 62)

// Effect is what a fault takes away, which is all that the checker allows for.
type Effect string

// The effects.
const (
	// Down aggregators do not run, or reach nobody.
	Down Effect = "down"
	// Cut separates two sets of aggregators. Mute keeps only the second from hearing the first.
	Cut  Effect = "cut"
	Mute Effect = "mute"
	// Stranded is a Cut whose first side no collector reaches either.
	Stranded Effect = "stranded"
	// Split leaves each collector only some of the aggregators.
	Split Effect = "split"
	// Slow aggregators may be of no help to a majority: their disks take seconds to sync, their links are impaired, or several have wrong clocks.
	Slow Effect = "slow"
	// Joins and Leaves give and take the aggregators' votes for good, at some moment between the start and the end.
	Joins  Effect = "joins"
	Leaves Effect = "leaves"
	// Undone runs from the start of a backup until the cluster is started on it.
	Undone Effect = "undone"
	// Unpaged keeps the aggregators from Alertmanager.
	Unpaged Effect = "unpaged"
	// Dark cuts off the collectors of the region that the fault's name gives.
	Dark Effect = "dark"
	// None excuses nothing: one wrong clock, a disk that syncs within a second, a change of inventory.
	None Effect = "none"
)

// Fault is one row of the list of faults:
//
//	START END NAME EFFECT [NODES[/NODES]] [leader]
//
// Times are Unix seconds, and END may be "never". NODES are aggregators'
// indexes with commas. A last word "leader" says that the fault took the leader.
type Fault struct {
	Start, End Time
	Name       string
	Effect     Effect
	// Nodes are down, or cut from Others.
	Nodes, Others []int
	Leader        bool
}

// Faults is a list of faults that is being made.
type Faults []Fault

// Begin lists a fault as starting now, and returns the function that lists its end.
func (list *Faults) Begin(f Fault, leader int) (ended func()) {
	at := len(*list)
	f.Start, f.End, f.Leader = At(time.Now()), Never, slices.Contains(f.Victims(), leader)
	*list = append(*list, f)
	return func() { (*list)[at].End = At(time.Now()) }
}

// Save writes the list into a record's folder.
func (list *Faults) Save(dir string) error {
	var text []byte
	for _, f := range *list {
		text = fmt.Appendf(text, "%v # %v\n", f, f.Start)
	}
	return os.WriteFile(filepath.Join(dir, FaultsFile), text, 0o644)
}

// Silences reports whether the fault keeps one aggregator from being heard by another.
func (f Fault) Silences(from, to int) bool {
	switch f.Effect {
	case Down:
		return slices.Contains(f.Nodes, from) || slices.Contains(f.Nodes, to)
	case Cut, Stranded, Mute:
		return slices.Contains(f.Nodes, from) && slices.Contains(f.Others, to) || f.Effect != Mute && slices.Contains(f.Nodes, to) && slices.Contains(f.Others, from)
	}
	return false
}

// Victims returns the aggregators that the fault is aimed at: of a Mute, the smaller side.
func (f Fault) Victims() []int {
	if f.Effect == Mute && len(f.Others) < len(f.Nodes) {
		return f.Others
	}
	return f.Nodes
}

// Stopping names the time that a clean stop takes. It is the start of another fault, and does not count as one.
const Stopping = "stopping"

// CutOff and a collector's name, as a fault's name, say that a Split of the same time leaves it no aggregator. It does not count as a fault.
const CutOff = "cut-off/"

// These names say more of a Split. CommitteeCutOff befalls only the collectors that are named CutOff.
// Scattered leaves each collector some aggregators, and not the same ones.
const CommitteeCutOff, Scattered = "committee-cut-off", "split-collectors"

// Impaired begins the name of a Slow fault that leaves aggregators their heartbeats, on links that are slow or drop large packets.
const Impaired = "impaired/"

// SafeStop names the stop of an aggregator that the status had just called safe to stop.
const SafeStop = "safe-stop"

// Disturbs reports whether the fault excuses anything of a window.
func (f Fault) Disturbs() bool { return f.Effect != None && f.Effect != Unpaged && f.Effect != Dark }

// Separates reports whether the fault keeps any aggregators from working together.
func (f Fault) Separates() bool { return f.Effect == Down || f.hasSides() }

func (f Fault) hasSides() bool { return f.Effect == Cut || f.Effect == Stranded || f.Effect == Mute }

func (f Fault) String() string {
	end, nodes := "never", joinNodes(f.Nodes)
	if f.End != Never {
		end = seconds(f.End)
	}
	if f.Others != nil {
		nodes += "/" + joinNodes(f.Others)
	}
	row := strings.TrimSpace(strings.Join([]string{seconds(f.Start), end, f.Name, string(f.Effect), nodes}, " "))
	if f.Leader {
		row += " leader"
	}
	return row
}

func seconds(t Time) string { return fmt.Sprintf("%d.%06d", t/1e6, t%1e6) }

func joinNodes(nodes []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(nodes), "[]"), " ", ",")
}

func (r *Record) readFaults(file io.Reader) error {
	return eachRow(file, func(row string) error {
		fault, err := ParseFault(row)
		r.Faults = append(r.Faults, fault)
		return err
	})
}

// eachRow passes on the rows of a list, less its comments and blank rows.
func eachRow(file io.Reader, take func(row string) error) error {
	rows := bufio.NewScanner(file)
	for number := 1; rows.Scan(); number++ {
		row, _, _ := strings.Cut(rows.Text(), "#")
		if strings.TrimSpace(row) == "" {
			continue
		}
		if err := take(row); err != nil {
			return fmt.Errorf("row %d: %w", number, err)
		}
	}
	return rows.Err()
}

// ParseFault reads one row.
func ParseFault(row string) (f Fault, err error) {
	words := strings.Fields(row)
	if f.Leader = len(words) > 4 && words[len(words)-1] == "leader"; f.Leader {
		words = words[:len(words)-1]
	}
	if len(words) != 4 && len(words) != 5 {
		return f, errors.New("a fault is START END NAME EFFECT [NODES[/NODES]] [leader]")
	}
	f.Name, f.Effect = words[2], Effect(words[3])
	nodes, others, _ := strings.Cut(strings.Join(words[4:], ""), "/")
	var errs [4]error
	f.Start, errs[0] = parseTime(words[0])
	f.End, errs[1] = parseTime(words[1])
	f.Nodes, errs[2] = parseNodes(nodes)
	f.Others, errs[3] = parseNodes(others)
	switch err := errors.Join(errs[:]...); {
	case err != nil:
		return f, err
	case f.End < f.Start:
		return f, errors.New("the fault ends before it starts")
	case !slices.Contains([]Effect{Down, Cut, Stranded, Mute, Split, Slow, Joins, Leaves, Undone, Unpaged, Dark, None}, f.Effect):
		return f, fmt.Errorf("the effect %q is not down, cut, stranded, mute, split, slow, joins, leaves, undone, unpaged, dark or none", f.Effect)
	case slices.Contains([]Effect{Down, Slow, Joins, Leaves}, f.Effect) && f.Nodes == nil, f.hasSides() && (f.Nodes == nil || f.Others == nil):
		return f, errors.New("name the aggregators, as in `down 0,3` or `cut 0,1/2,3,4`")
	}
	return f, nil
}

func parseTime(word string) (Time, error) {
	if word == "never" {
		return Never, nil
	}
	seconds, err := strconv.ParseFloat(word, 64)
	if err != nil || !(seconds > 0 && seconds < 1e11) {
		return 0, fmt.Errorf("%q is not a time in Unix seconds", word)
	}
	return Time(math.Round(seconds * 1e6)), nil
}

func parseNodes(list string) (nodes []int, err error) {
	for _, word := range strings.FieldsFunc(list, func(r rune) bool { return r == ',' }) {
		node, err := strconv.Atoi(word)
		if err != nil || node < 0 {
			return nil, fmt.Errorf("%q is not an aggregator's index", word)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}
