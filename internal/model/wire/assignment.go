package wire

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"sync"
	"time"
	"weak"

	"github.com/klauspost/compress/zstd"
)

// Owners is how many aggregators a collector keeps links to.
const Owners = 3

// Duty is what one collector does during one epoch. A spare has no lines and sends no reports.
type Duty struct {
	Epoch uint64 `json:"epoch"`
	// FirstWindow is 0 for an epoch that is announced, so that collectors can
	// warm up on its lines, but not yet scheduled.
	FirstWindow int64 `json:"first_window,omitempty"`
	// Cut is the largest p-value worth reporting.
	Cut float64 `json:"cut"`
	// Lines are the collector's lines. A binary report names them by position.
	Lines []string `json:"lines"`
	// Addresses says where to probe each line: IP, IP:PORT, or empty. It is left out if no line has one.
	Addresses []string `json:"addresses,omitempty"`
	// Displaced names the lines whose addresses other lines were given later. They have none in Addresses, and must not be called healthy.
	// It also names those that share their addresses. They keep them, and no probe may show them healthy, except to end that address's outage.
	Displaced []string `json:"displaced,omitempty"`
	// SharedIP names the lines that differ from others only in their ports. No ping may show them healthy.
	SharedIP []string `json:"shared_ip,omitempty"`
	// AddressesSinceMS has when each line got its address, or 0 if that is not known. It is left out if none is.
	AddressesSinceMS []int64 `json:"addresses_since_ms,omitempty"`
	// PingLimits has the pings a second that each line's modem answers, or 0 if that is not known. It is left out if none is.
	PingLimits []float64 `json:"ping_limits,omitempty"`
	// Nodes names the devices that the lines are on, each once.
	Nodes []string `json:"nodes,omitempty"`
	// Wiring has the ports and nodes of the lines that have one.
	Wiring []Wiring `json:"wiring,omitempty"`
	// Relayed has the nodes that relays feed.
	Relayed []Relayed `json:"relayed,omitempty"`
	// Aggregators lists every aggregator's address, in order of preference.
	Aggregators []string `json:"aggregators"`
	// Accepted holds the recent acceptances of these lines, oldest first.
	Accepted []Acceptance `json:"accepted,omitempty"`
	// Faulty names the lines that have an active fault. Frames leave it to Status.
	Faulty []string `json:"faulty,omitempty"`
}

// Assignment is the answer to GET /v1/assignment, and the body of a KindAssignment frame.
type Assignment struct {
	Duty
	WindowMS int64 `json:"window_ms"`
	LagMS    int64 `json:"lag_ms"`
	// Senders is about how many collectors report to each aggregator.
	Senders int `json:"senders,omitempty"`
	// UsualLines is about how many lines each of them has.
	UsualLines int `json:"usual_lines,omitempty"`
	// NonVoters lists those of the aggregators that have no vote.
	NonVoters []string `json:"non_voters,omitempty"`
	// Removed has the indexes of the aggregators whose certificates must be refused.
	Removed []int `json:"removed,omitempty"`
	// Renewed gives, by index, when an aggregator's oldest valid certificate was issued, in Unix seconds.
	Renewed map[int]int64 `json:"renewed,omitempty"`
	// Proof has the signatures for Removed and Renewed.
	Proof string `json:"proof,omitempty"`
	// Decided is the last window up to which no set or late list needs this collector's reports. Frames leave it to Status.
	Decided int64 `json:"decided"`
	// Revision grows whenever any assignment may have changed.
	Revision uint64 `json:"revision"`
	Next     *Duty  `json:"next,omitempty"`

	fetched *Assignment // the one from which it was Amended, if any
}

// Schedule returns the cluster's schedule.
func (a *Assignment) Schedule() Schedule {
	return Schedule{Window: time.Duration(a.WindowMS) * time.Millisecond, Lag: time.Duration(a.LagMS) * time.Millisecond}
}

// ByteTime is how long a byte is taken to need on an aggregator's link: 1 Gbit/s.
const ByteTime = 8 * time.Nanosecond

// Spread returns over how long a fleet sends its reports and their copies, if each collector has so many bytes of them. In a storm
// all are large, and a burst that overflows the aggregator's link loses packets, which TCP takes 200 ms or more to send
// again. So they are spread over the time that 1 Gbit/s needs, less a queue of 4 MiB.
func (a *Assignment) Spread(window int64, size int) time.Duration {
	lines := len(a.For(window).Lines)
	if lines == 0 {
		return 0
	}
	if a.UsualLines > 0 { // A large committee's size overstates the load, and it would go on long after the rest.
		size = min(size, size*a.UsualLines/lines)
	}
	return max(0, min(time.Duration(size*a.Senders-4<<20)*ByteTime, Cutoff/4))
}

// Turn returns a collector's place within that. A committee's members have the same,
// which lets the first committees be merged while the last report.
func (a *Assignment) Turn(window int64, size int) time.Duration {
	spread := a.Spread(window, size)
	if spread == 0 {
		return 0
	}
	sum := sha256.Sum256([]byte(a.For(window).Lines[0]))
	return spread * time.Duration(sum[0]) / 256
}

// Duties returns the current duty, and then any coming one.
func (a *Assignment) Duties() []*Duty {
	if a.Next == nil {
		return []*Duty{&a.Duty}
	}
	return []*Duty{&a.Duty, a.Next}
}

// For returns the duty that holds for a window.
func (a *Assignment) For(window int64) *Duty {
	if a.Next != nil && a.Next.FirstWindow != 0 && window >= a.Next.FirstWindow {
		return a.Next
	}
	return &a.Duty
}

// The constructor fails only on a bad option.
var decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxMemory(1<<30))

// compressor takes 1.3 MB, and a collector seldom needs it. So it lasts only until garbage is next collected, unless it is kept.
var compressor struct {
	sync.Mutex
	weak.Pointer[zstd.Encoder]
	keep bool
	kept *zstd.Encoder
}

// KeepCompressor is for a process that compresses all the time.
func KeepCompressor() {
	compressor.Lock()
	defer compressor.Unlock()
	compressor.keep = true
}

func compress(text []byte) []byte {
	compressor.Lock()
	defer compressor.Unlock()
	encoder := compressor.Value()
	if encoder == nil {
		encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(1<<16)) // The options are valid.
		compressor.Pointer = weak.Make(encoder)
	}
	if compressor.keep {
		compressor.kept = encoder
	}
	return encoder.EncodeAll(text, nil)
}

// EncodeAssignment returns the body of a KindAssignment frame: compressed JSON.
func EncodeAssignment(a *Assignment) ([]byte, error) { return compressJSON(a) }

func compressJSON(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return compress(text), nil
}

// DecodeAssignment reads the body of a KindAssignment frame. All members of a
// committee get the same bytes.
func DecodeAssignment(body []byte) (*Assignment, error) { return decompressJSON[Assignment](body) }

func decompressJSON[T Assignment | Difference | []LineFacts](body []byte) (*T, error) {
	text, err := decompressor.DecodeAll(body, nil)
	if err != nil {
		return nil, fmt.Errorf("assignment: %w", err)
	}
	var a T
	if err := json.Unmarshal(text, &a); err != nil {
		return nil, fmt.Errorf("assignment: %w", err)
	}
	return &a, nil
}
