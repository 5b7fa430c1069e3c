package ingest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

const (
	// smallBody is the size up to which a collector may send several JSON reports at a time.
	smallBody = 8 << 10
	// bodyTimeout is how long a JSON report may take to arrive.
	bodyTimeout = wire.Cutoff
	// refusalTimeout is how long a caller may leave a refusal unread.
	refusalTimeout = 2 * time.Second
	// maxInFlight is how many requests a collector may have under way. HTTP/2 would allow hundreds.
	maxInFlight = 16
)

// The prices of HTTPS requests in processor time, for listener.Spend and listener.Compute.
const (
	requestCost = 40 * time.Microsecond
	// parsedByteCost is for each byte of a JSON report, and reportedLineCost for each line of its sender.
	parsedByteCost   = 50 * time.Nanosecond
	reportedLineCost = 2 * time.Nanosecond
	// namedLineCost is for each line whose name is looked at.
	namedLineCost = 150 * time.Nanosecond
	// assignedLineCost is for each line of an assignment in JSON, which is unpacked from the frame that its committee shares.
	assignedLineCost = 50 * time.Nanosecond
)

// compute does some of a request's work, once the processor has time for it.
func (in *Server) compute(r *http.Request, price time.Duration, work func()) *wire.Refusal {
	return tooBusy(in.budget(r.Context(), price, work))
}

func tooBusy(err error) *wire.Refusal {
	if err == nil {
		return nil
	}
	return wire.Refuse(0, http.StatusTooManyRequests, "%v", err)
}

// Routes adds the collectors' HTTPS routes. Their server must use listener.WithConn.
func (in *Server) Routes(mux interface {
	HandleFunc(string, func(http.ResponseWriter, *http.Request))
}) {
	mux.HandleFunc("GET /v1/assignment", in.route(in.getAssignment))
	mux.HandleFunc("POST /v1/reports", in.route(func(w http.ResponseWriter, r *http.Request, c caller) *wire.Refusal {
		return in.answered(in.postReport(w, r, c))
	}))
}

func (in *Server) route(handle func(http.ResponseWriter, *http.Request, caller) *wire.Refusal) http.HandlerFunc {
	serve := func(w http.ResponseWriter, r *http.Request, decided *int64) *wire.Refusal {
		if refusal := tooBusy(listener.Spend(r.Context(), requestCost)); refusal != nil {
			return refusal
		}
		who, certified := identity.Peer(*r.TLS)
		if !certified {
			return wire.Refuse(0, http.StatusUnauthorized, "present a collector's certificate")
		}
		if who.Role != principal.Collector {
			return wire.Refuse(0, http.StatusForbidden, "this is for collectors' certificates only")
		}
		c, refusal := in.recognise(who)
		if refusal != nil {
			return refusal
		}
		defer c.meter.inFlight.Add(-1)
		if c.meter.inFlight.Add(1) > maxInFlight {
			return wire.Refuse(0, http.StatusTooManyRequests, "send at most %d requests at a time", maxInFlight)
		}
		in.Census.Presented(c.id, in.Now(), r.TLS.PeerCertificates[0].NotBefore, r.TLS.PeerCertificates[0].NotAfter)
		refusal = handle(w, r, c)
		*decided = in.Head().FinalFor(c.id)
		return refusal
	}
	return func(w http.ResponseWriter, r *http.Request) {
		var decided int64
		refusal := serve(w, r, &decided)
		if refusal == nil {
			return
		}
		// The server reads on in a body that is left, which must not wait for ever.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(refusalTimeout))
		if refusal.Retryable() {
			w.Header().Set("Retry-After", "1")
		}
		// Closing spares the server from reading the rest of the body, and
		// brings a caller in a loop under the limit on connections.
		noRoom := refusal.Code == http.StatusTooManyRequests && refusal.Window != 0
		if refusal.Code != http.StatusConflict && refusal.Code != http.StatusTooEarly && !noRoom {
			w.Header().Set("Connection", "close")
		}
		answer := map[string]any{"error": refusal.Reason}
		if refusal.Code == http.StatusConflict { // Or a collector would try each stale report in turn, while its others ran out of time.
			answer["decided"] = decided
		}
		reply(w, refusal.Code, encode(answer))
	}
}

// encode returns an answer's body. One that grows with the caller's lines must be encoded within compute.
func encode(answer any) []byte {
	var body bytes.Buffer
	_ = json.NewEncoder(&body).Encode(answer) // Every answer is plain data.
	return body.Bytes()
}

func reply(w http.ResponseWriter, code int, body []byte) {
	timeout := bodyTimeout
	if code >= http.StatusBadRequest {
		timeout = refusalTimeout
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_, _ = w.Write(body)
}

func (c caller) pay(price int) *wire.Refusal {
	if c.meter.AllowN(time.Now(), price) {
		return nil
	}
	return tooManyRequests()
}

func tooManyRequests() *wire.Refusal {
	return wire.Refuse(0, http.StatusTooManyRequests,
		"too many requests: a collector may send %d large or %d small ones a window", perWindow/largest, perWindow)
}

func (in *Server) getAssignment(w http.ResponseWriter, r *http.Request, c caller) *wire.Refusal {
	if refusal := c.pay(largest); refusal != nil {
		return refusal
	}
	var body []byte
	err := in.patiently(c, func(c caller) (err error) {
		if busy := in.compute(r, time.Duration(c.mostLines())*assignedLineCost, func() {
			frame, frameErr := in.assignments.frame(c)
			faulty, faultyErr := in.faulty(c)
			if err = cmp.Or(frameErr, faultyErr); err == nil {
				body, err = wire.AssignmentJSON(frame[wire.HeaderSize:], c.head.FinalFor(c.id), faulty[0], faulty[1])
			}
		}); busy != nil {
			return busy
		}
		return err
	})
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		return refusal
	} else if err != nil {
		return wire.Refuse(0, http.StatusInternalServerError, "%v", err)
	}
	in.seen(c)
	reply(w, http.StatusOK, body)
	return nil
}

func (in *Server) postReport(w http.ResponseWriter, r *http.Request, c caller) *wire.Refusal {
	if refusal := c.pay(1); refusal != nil {
		return refusal
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return wire.Refuse(0, http.StatusUnsupportedMediaType, "send reports uncompressed")
	}
	if r.ContentLength < 0 || r.ContentLength > smallBody {
		if !c.meter.uploading.TryLock() {
			return wire.Refuse(0, http.StatusTooManyRequests, "send one large report at a time")
		}
		defer c.meter.uploading.Unlock()
	}
	body, refusal := in.readReport(w, r, c)
	if refusal != nil {
		return refusal
	}
	var answer *receipt
	taken, price := in.Reports.Taken(c.id), time.Duration(len(body))*parsedByteCost+time.Duration(c.mostLines())*reportedLineCost
	if busy := in.compute(r, price, func() { answer, refusal = in.takeJSON(c, body) }); busy != nil {
		return busy
	}
	if behindMissedWindow(c, answer, refusal) {
		c.meter.ReserveN(time.Now(), -1)
	} else if in.Reports.Taken(c.id) == taken && len(body) > smallBody && !in.excusesRepeat(c, answer, refusal) {
		c.meter.ReserveN(time.Now(), largest-1)
	}
	if refusal == nil && answer.Window > c.head.Decided() && in.Strands != nil && in.Strands(r.Context()) {
		return notServing()
	}
	if refusal == nil {
		reply(w, http.StatusAccepted, encode(answer))
	}
	return refusal
}

// behindMissedWindow reports whether a report must be repeated only because a missed window's list is still open.
// That can last for minutes, so such reports are free. They are still paid for in processor time.
func behindMissedWindow(c caller, answer *receipt, refusal *wire.Refusal) bool {
	var window int64
	if answer != nil {
		window = answer.Window
	} else if refusal != nil && refusal.Code == http.StatusConflict {
		window = refusal.Window
	}
	return len(c.head.Missed) > 0 && c.head.Final < window && window <= c.head.Passed
}

// excusesRepeat reports whether a large report that brought nothing new costs no more than a small one.
// A collector must send its reports until it hears that they are final. Those of a backlog
// come first, and must not use up the rate that the later ones need. So each may also come once too late.
func (in *Server) excusesRepeat(c caller, answer *receipt, refusal *wire.Refusal) bool {
	schedule, now := c.head.Schedule, in.Now()
	if refusal != nil && refusal.Code == http.StatusConflict && refusal.Window > max(c.meter.tooLate, schedule.LastClosed(now)-2*schedule.Horizon()) {
		c.meter.tooLate = refusal.Window
		return true
	}
	return answer != nil && now.Sub(schedule.Close(answer.Window)) > wire.Deadline && (refusal == nil || refusal.Code == http.StatusTooManyRequests)
}

// readReport returns the body of a JSON report, if it is within the caller's limits.
func (in *Server) readReport(w http.ResponseWriter, r *http.Request, c caller) ([]byte, *wire.Refusal) {
	// The exact limit takes a walk through every name, which a short report does not need.
	limit := jsonOverhead + jsonPerLine*c.mostLines()
	if r.ContentLength < 0 || r.ContentLength > int64(limit) {
		var refusal *wire.Refusal
		if busy := in.compute(r, time.Duration(c.mostLines())*namedLineCost, func() { limit, refusal = in.jsonLimit(c) }); busy != nil || refusal != nil {
			return nil, cmp.Or(busy, refusal)
		}
	}
	tooLarge := wire.Refuse(0, http.StatusRequestEntityTooLarge, "a report on this collector's lines is at most %d bytes, with reasons for at most %d lines", limit, whyLines)
	if r.ContentLength > int64(limit) {
		return nil, tooLarge
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
	body, err := io.ReadAll(listener.Bulk(r.Context(), http.MaxBytesReader(w, r.Body, int64(limit))))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return nil, tooLarge
	} else if err != nil {
		return nil, wire.Refuse(0, http.StatusRequestTimeout, "the report did not arrive whole within %v", bodyTimeout)
	}
	return body, nil
}
