// Package record defines what an audit writes down: all that its clients sent
// and read, and the faults that were injected meanwhile. It imports nothing of
// the product.
package record

import (
	"encoding/json"
	"time"
)

// Version is that of the files' format.
const Version = 1

// Time is a moment in Unix microseconds.
type Time int64

// At converts a time.
func At(t time.Time) Time { return Time(t.UnixMicro()) }

// Add returns the moment d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns how long after u t is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// Event is one line of a record file. Exactly one member is set.
type Event struct {
	Header  *Header  `json:"header,omitempty"`
	Duty    *Duty    `json:"duty,omitempty"`
	Table   *Table   `json:"table,omitempty"`
	Report  *Report  `json:"report,omitempty"`
	Read    *Read    `json:"read,omitempty"`
	Body    *Body    `json:"body,omitempty"`
	Probe   *Probe   `json:"probe,omitempty"`
	Change  *Change  `json:"change,omitempty"`
	Look    *Look    `json:"look,omitempty"`
	Setting *Setting `json:"setting,omitempty"`
	Task    *Task    `json:"task,omitempty"`
	Pager   *Pager   `json:"pager,omitempty"`
	Edit    *Edit    `json:"edit,omitempty"`
	Export  *Export  `json:"export,omitempty"`
	Polled  *Polled  `json:"polled,omitempty"`
	Told    *Told    `json:"told,omitempty"`
	Span    *Span    `json:"span,omitempty"`
	// HeldUp marks another file's report, by its collector, its window and when it was sent.
	HeldUp *Report `json:"held_up,omitempty"`
}

// Header begins each file, with what the cluster says of itself.
type Header struct {
	Version  int    `json:"version"`
	Cluster  string `json:"cluster"`
	WindowMS int64  `json:"window_ms"`
	LagMS    int64  `json:"lag_ms"`
	PerLine  int    `json:"per_line"`
	// Aggregators counts the replicas, of which the first Voters vote until a fault says otherwise.
	Aggregators int `json:"aggregators"`
	Voters      int `json:"voters"`
	// Mergers counts the aggregators that follow the replicas.
	Mergers int `json:"mergers,omitempty"`
	Setup
}

// Setup is what a recorder's caller knows of the cluster, its machines and its network. The zero value suits real ones.
type Setup struct {
	// Simulated says that work takes no time, and Lossless that no packet is lost either.
	Simulated bool `json:"simulated,omitempty"`
	Lossless  bool `json:"lossless,omitempty"`
	// Sites has each aggregator's, if they have any.
	Sites []string `json:"sites,omitempty"`
	// Founded is the first inventory.
	Founded []Row `json:"founded,omitempty"`
	// Vantages has every collector's, if they have regions. No region may then need half of a committee's seats.
	Vantages map[string]Vantage `json:"vantages,omitempty"`
}

// Horizon is for how long reports are kept.
func (h Header) Horizon() time.Duration {
	return max(5*time.Minute, 90*time.Duration(h.WindowMS)*time.Millisecond)
}

// Close returns when a window's reports are due.
func (h Header) Close(window int64) Time { return Time(((window+1)*h.WindowMS + h.LagMS) * 1000) }

// LastClosed returns the latest window that has closed at t.
func (h Header) LastClosed(t Time) int64 { return (int64(t)/1000-h.LagMS)/h.WindowMS - 1 }

// Span ends each file that was finished. Its collectors played these windows.
type Span struct {
	First int64 `json:"first"`
	Last  int64 `json:"last"`
	// EarlierLists has the digests of the late lists before First that no other of those follows. A missed one can end during the record, and be followed by any.
	EarlierLists []string `json:",omitempty"`
	// EarlierOpenUntil is when the last such missed list was seen to end, or 0 if none was open.
	EarlierOpenUntil Time `json:",omitempty"`
}

// Duty is what a collector was assigned from an epoch on.
type Duty struct {
	Collector string   `json:"collector"`
	Lies      bool     `json:"lies,omitempty"`
	Epoch     uint64   `json:"epoch"`
	Cut       float64  `json:"cut"`
	Lines     []string `json:"lines"`
	// JSON says that it posts its reports, and uses no binary link.
	JSON        bool  `json:"json,omitempty"`
	FirstWindow int64 `json:"first_window,omitempty"`
	// Announced says that it was first given as the next duty.
	Announced bool `json:"announced,omitempty"`
	Vantage
}

// Table is who sits on which committee in an epoch, as an operator was told.
type Table struct {
	Epoch      uint64     `json:"epoch"`
	PerLine    int        `json:"per_line"`
	Lines      int        `json:"lines"`
	Committees [][]string `json:"committees"`
}

// Report is one that a collector sent. Its lists hold positions in its duty's
// lines. A line in neither Lines nor NoData was reported as normal.
type Report struct {
	Collector string    `json:"collector"`
	Epoch     uint64    `json:"epoch"`
	Window    int64     `json:"window"`
	Sent      Time      `json:"sent"`
	Lines     []uint32  `json:"lines,omitempty"`
	P         []float64 `json:"p,omitempty"`
	NoData    []uint32  `json:"no_data,omitempty"`
	// Off has those of NoData that it calls off.
	Off []uint32 `json:"off,omitempty"`
	// Places has its verdicts on ports, if any is under the cut.
	Places []PlaceVerdict `json:"places,omitempty"`
	// Owners are the indexes of the aggregators to which its collector stays connected, if the recorder knew them.
	Owners []int `json:"owners,omitempty"`
	// First is when it was sent under an epoch that proved to be over, if this is the second time.
	First Time `json:"first,omitempty"`
	// HeldUp says that a packet was lost on its way. Only a simulated network knows.
	HeldUp bool `json:"held_up,omitempty"`
	// Faulty is the truth, which was not sent. Only honest collectors note it.
	Faulty []uint32 `json:"faulty,omitempty"`
}

// Ask is what a read asked for.
type Ask string

// The reads.
const (
	AskWindow    Ask = "window"
	AskBlind     Ask = "blind"
	AskLatest    Ask = "latest"
	AskSet       Ask = "set"
	AskUndecided Ask = "undecided"
	AskLate      Ask = "late"
	// AskOff is asked only of a window that counts off lines.
	AskOff Ask = "off"
	// AskPlaces is asked only of one that counts alerts on places.
	AskPlaces Ask = "places"
	// AskKept is what a restore kept of a late list that is gone.
	AskKept Ask = "late/so-far"
	// AskAddendum is the late alerts that came after an incomplete list had ended.
	AskAddendum Ask = "late/addendum"
	// AskEvents is a page of the incidents' events. Its Read has no window.
	AskEvents Ask = "events"
	// These explain the windows. AskEvidence is of a line in a window, and AskHistory of a line.
	AskEvidence Ask = "evidence"
	AskHistory  Ask = "history"
	AskSuspects Ask = "suspects"
)

// Read is one request that a replica answered.
type Read struct {
	Replica int    `json:"replica"`
	Ask     Ask    `json:"ask"`
	Window  int64  `json:"window,omitempty"`
	Line    string `json:"line,omitempty"`
	Began   Time   `json:"began"`
	Ended   Time   `json:"ended"`
	Code    int    `json:"code"`
	// Sum names the Body of an answer with code 200.
	Sum string `json:"sum,omitempty"`
	// After is the last event that the reader of AskEvents did not ask for.
	After int64 `json:"after,omitempty"`
	// Final marks the last sweep, which reads every window from every replica.
	Final bool `json:"final,omitempty"`
}

// Body is an answer, kept once however often it was read.
type Body struct {
	// Sum is a hash of the exact bytes.
	Sum  string          `json:"sum"`
	JSON json.RawMessage `json:"json"`
}

// Probe is a change in whether a replica says that it has recovered.
type Probe struct {
	Replica   int  `json:"replica"`
	At        Time `json:"at"`
	Recovered bool `json:"recovered"`
}

// Pager is what one replica and Alertmanager showed at about one moment.
type Pager struct {
	At Time `json:"at"`
	// Live has the incidents that are open or recovering, and Firing their alerts. Outages are in neither.
	Live   []Page `json:"live,omitempty"`
	Firing []Page `json:"firing,omitempty"`
	// Unattended are lines that alerted as clear faults, and are in no live incident.
	Unattended []string `json:"unattended,omitempty"`
	// Quiet has when each incident opened that is live, is not firing, and has no line that alerts.
	Quiet map[uint64]Time `json:"quiet,omitempty"`
	// QuietLines has all the lines that those incidents have had.
	QuietLines map[uint64][]string `json:"quiet_lines,omitempty"`
	// Covered are the lines that the firing incidents affect. They are noted only beside real collectors.
	Covered []string `json:"covered,omitempty"`
}

// Page is an incident, or its alert.
type Page struct {
	Incident uint64 `json:"incident"`
	Severity string `json:"severity"`
	// Acknowledged is, of an alert, that Alertmanager suppresses it.
	Acknowledged bool `json:"acknowledged,omitempty"`
	// Excused says that an operator's silence covers the incident, or may have since it began to recover.
	Excused bool `json:"excused,omitempty"`
}
