package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// ReportProtocol is the ALPN name, and the version, of the collectors' frame
// protocol. It runs over mutual TLS on an aggregator's one address.
//
// The aggregator opens with a Status, or closes the connection if it cannot
// serve yet. From then on:
//
//   - KindFetch is answered with KindAssignment. One that has a Held as its body may get KindDifference
//     instead. A collector that cannot apply that fetches again, with no body. If the answer
//     is slow to build, later frames are served meanwhile, and a Status comes every two seconds.
//   - A KindReport that is not taken is answered at once with KindRefusal. One
//     for a window that is already decided, or already reported, is dropped quietly.
//   - KindReport and KindPing are answered with a Status after about StatusDelay, one
//     for all that came meanwhile. The delay keeps acknowledgements off the path
//     to the decision, and lets the Status say that the window is decided. An aggregator
//     holds it back while it cannot reach the others.
//   - A KindPing may have a body: a varint, the windows between the collector's polls.
//     It holds until the collector says otherwise, or opens a new link. A byte of flags may follow.
//   - KindCopy is a KindReport that gets a Status only if it is not taken as new.
//   - KindRequest, from the aggregator, has a window as a varint. The collector sends
//     that window's report on this link too, at once or when it has one.
//   - KindPull is a KindRequest for a window that is past its deadline. It is answered at once with
//     KindPulled, which has the report's body, or none if there is no such report. One is asked at a time.
//   - KindWhy, from the aggregator, is answered at once with a KindWhy or a KindGraph, or ignored.
//
// A collector that probes addresses gives no verdict on a silence that is newer than they are known to be: see [Complete] and [Doubts].
//
// A collector keeps links to its first Owners aggregators. It sends each report on the
// first, on any that requests it, and on all if the first does not acknowledge it.
// It sends a KindCopy on the second, so that the report outlives it and the first together.
// One that sends every report on all links may ignore requests.
//
// A collector keeps each report until Status.Decided reaches it. On a new link it sends those that are not
// past their deadlines, newest first, and leaves the rest to be pulled. Links that reopen together need only a report and a copy between them.
// One that has not said AnswersPulls sends them all. The aggregator then drops quietly what it has no room for, and refuses it with 429 once it wants it.
//
// A link with no Status LinkTimeout after a report or a ping is dead. A collector
// pings a link on which it has sent neither for PingInterval, or for SparePingInterval
// if that is not its first or second. On a link that carries copies, the ping waits for the next of those.
// That link counts as a spare while its other end's kernel acknowledges each copy, and the first link says KindAllHeard.
// The aggregator drops a connection that is silent for IdleTimeout.
const ReportProtocol = "quorvet-report/1"

// Copies is how many aggregators get each report while none fails.
const Copies = 2

// The protocol's timers.
const (
	StatusDelay       = time.Second
	LinkTimeout       = 5 * time.Second
	PingInterval      = 15 * time.Second
	SparePingInterval = time.Minute
	IdleTimeout       = 2 * time.Minute
)

// Kind says what a frame holds.
type Kind byte

// WarmsUp is the flag of a KindPing that says that the collector sends a KindWarmupReport for each announced epoch.
// One that has neither said so nor sent any is soon trusted to be warm.
const WarmsUp = 1

// AnswersPulls is the flag that says that it answers KindPull.
const AnswersPulls = 2

// ToleratesLag is the flag that says that its spare links may name a revision of facts that is some seconds old.
const ToleratesLag = 8

// Deposits is the flag that says that it sends KindDeposit, and takes KindOthersOut.
const Deposits = 16

// Frames from a collector, then frames from an aggregator.
const (
	KindReport Kind = 1
	KindFetch  Kind = 2
	KindPing   Kind = 3
	// KindWarmupReport is a Report for an epoch that is announced and has not
	// begun. It lists the lines that have no verdict, and is answered as a ping is.
	KindWarmupReport Kind = 4
	// KindCopy is a Report that another aggregator is asked to acknowledge.
	KindCopy Kind = 5
	// KindSparePing is a ping on a link that is not the first. Its Status has no ActiveFaults.
	KindSparePing Kind = 6
	KindPulled    Kind = 7
	// KindDeposit is a Report on a connection whose link has ended, from a collector that has no link: see KindReopen. It gets no answer.
	KindDeposit Kind = 8

	KindStatus     Kind = 16
	KindAssignment Kind = 17
	KindRefusal    Kind = 18
	KindRequest    Kind = 19
	KindPull       Kind = 20
	// KindCovered comes before a Status whose Faults cover more than its Decided, as they do while a missed
	// window holds that back. It has the last window that they cover, but for missed ones.
	KindCovered Kind = 21
	// KindResumed comes before a Status in the minute after an outage. It has when that ended, in Unix milliseconds, as a varint.
	KindResumed Kind = 30
	// KindReopen spares a fleet its handshakes after an outage. A Refusal of the whole connection with 503 ends the link, but
	// the aggregator may keep the connection, and repeat that within LinkTimeout. It sends KindReopen once it takes reports again.
	// If the collector answers with the same, a new link opens, as on a new connection. One that hangs up instead loses nothing.
	// The aggregator's has varints: the live windows on which it holds the collector's report. The new link need not carry those.
	KindReopen Kind = 31
	// KindLead comes before a Status while most voters' clocks are too far behind the cluster's time to be followed. It has by how many milliseconds, as a varint.
	KindLead Kind = 32
	// KindAllHeard comes before a Status while no aggregator is silent. It has no body.
	KindAllHeard Kind = 37
)

// HeaderSize is the length of a frame's kind and its big-endian body length.
const HeaderSize = 5

// ErrTooLarge reports a frame whose body is over the reader's limit. The body is left unread.
var ErrTooLarge = errors.New("frame too large")

// Frame returns a whole frame, ready for one Write.
func Frame(kind Kind, body []byte) []byte {
	return AppendFrame(make([]byte, 0, HeaderSize+len(body)), kind, body)
}

// AppendFrame appends a whole frame.
func AppendFrame(dst []byte, kind Kind, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, byte(kind)), uint32(len(body))), body...)
}

// WindowFrame returns a whole frame whose body is a window.
func WindowFrame(kind Kind, window int64) []byte {
	return Frame(kind, binary.AppendVarint(nil, window))
}

// WindowsFrame returns a whole frame whose body is some windows.
func WindowsFrame(kind Kind, windows []int64) []byte {
	var body []byte
	for _, window := range windows {
		body = binary.AppendVarint(body, window)
	}
	return Frame(kind, body)
}

// DecodeWindows reads such a body, up to anything that is malformed.
func DecodeWindows(body []byte) (windows []int64) {
	for window, n := binary.Varint(body); n > 0; window, n = binary.Varint(body) {
		windows, body = append(windows, window), body[n:]
	}
	return windows
}

// ReadFrame reads one frame with a body of at most limit bytes. A TLS
// connection needs no further buffering.
func ReadFrame(r io.Reader, limit int) (Kind, []byte, error) {
	return ReadFrameWithRoom(r, limit, func() int { return 0 })
}

// ReadFrameWithRoom is ReadFrame for a link whose polls give Room. That is asked for once an answer has begun to arrive.
func ReadFrameWithRoom(r io.Reader, limit int, room func() int) (Kind, []byte, error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	switch Kind(header[0]) {
	case KindAnchors:
		limit = max(limit, MaxAnchorsSize, room())
	case KindWhy:
		limit = max(limit, maxWhySize)
	case KindAbout:
		limit = max(limit, maxAboutSize)
	case KindGraph:
		limit = max(limit, maxGraphSize)
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	if size > int64(limit) {
		return 0, nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, size, limit)
	}
	body := make([]byte, size)
	_, err := io.ReadFull(r, body)
	return Kind(header[0]), body, err
}

// Status is an aggregator's heartbeat and acknowledgement. It may come from a
// replica that is behind, so keep the largest Decided and Revision seen.
type Status struct {
	// NowMS is the cluster's time in Unix milliseconds.
	NowMS int64
	// Decided is the last window up to which no set or late list needs this collector's reports. Those can be forgotten.
	Decided int64
	// Revision is that of the aggregator's current Assignment.
	Revision uint64
	// Faults follows a byte of 1. It is nil for a collector with no lines.
	Faults ActiveFaults
}

// Encode returns the body of a KindStatus frame.
func (s Status) Encode() []byte { return s.AppendFrame(nil)[HeaderSize:] }

// AppendFrame appends a whole frame.
func (s Status) AppendFrame(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, byte(KindStatus)), uint32(25+len(s.Faults)))
	dst = binary.BigEndian.AppendUint64(dst, uint64(s.NowMS))
	dst = binary.BigEndian.AppendUint64(dst, uint64(s.Decided))
	dst = binary.BigEndian.AppendUint64(dst, s.Revision)
	return append(append(dst, 1), s.Faults...)
}

// DecodeStatus reads the body of a KindStatus frame. Later versions may append fields.
func DecodeStatus(body []byte) (Status, error) {
	if len(body) < 24 {
		return Status{}, errors.New("short status frame")
	}
	field := binary.BigEndian.Uint64
	s := Status{NowMS: int64(field(body)), Decided: int64(field(body[8:])), Revision: field(body[16:])}
	if len(body) > 25 {
		s.Faults = body[25:]
	}
	return s, nil
}

// Refusal says why a report or a connection was not taken. Nothing was changed.
type Refusal struct {
	// Window is the report's, or 0 if the refusal is of the whole connection.
	Window int64
	// Code is the HTTP status that POST /v1/reports would give.
	Code   int
	Reason string
}

// Refuse returns a Refusal with a formatted reason.
func Refuse(window int64, code int, format string, args ...any) *Refusal {
	return &Refusal{Window: window, Code: code, Reason: fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string { return r.Reason }

// Retryable reports whether the same report may be taken if it is sent again after the next Status.
func (r *Refusal) Retryable() bool {
	return r.Code == http.StatusTooManyRequests || r.Code == http.StatusTooEarly || r.Code == http.StatusServiceUnavailable
}

// Encode returns the body of a KindRefusal frame.
func (r *Refusal) Encode() []byte {
	body := binary.BigEndian.AppendUint64(nil, uint64(r.Window))
	return append(binary.BigEndian.AppendUint16(body, uint16(r.Code)), r.Reason...)
}

// DecodeRefusal reads the body of a KindRefusal frame.
func DecodeRefusal(body []byte) (*Refusal, error) {
	if len(body) < 10 {
		return nil, errors.New("short refusal frame")
	}
	return &Refusal{Window: int64(binary.BigEndian.Uint64(body)), Code: int(binary.BigEndian.Uint16(body[8:])), Reason: string(body[10:])}, nil
}
