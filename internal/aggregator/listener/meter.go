package listener

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"
)

// The prices of traffic, in processor time.
const (
	syscallCost   = 5 * time.Microsecond
	handshakeCost = time.Millisecond
	// recordCost is for each TLS record, which may be as dear as a change of keys.
	recordCost = 2 * time.Microsecond
	// frameReadCost is for each read of a frame's header or body.
	frameReadCost = 500 * time.Nanosecond
	// bulkByteCost is for a byte of a report, and httpByteCost for any other
	// byte of HTTP: nine of those can be an HTTP/2 frame.
	bulkByteCost    = 3 * time.Nanosecond
	httpByteCost    = 100 * time.Nanosecond
	writtenByteCost = time.Nanosecond

	// baseAllowance covers a handshake's traffic, or a calm window's. A collector's
	// allowance is that, and reportByteAllowance for each byte of the largest binary report.
	baseAllowance       = 150 * time.Microsecond
	reportByteAllowance = 6 * time.Nanosecond

	// mostOverrun is how many times its price work can be charged again. The time may have gone to others.
	mostOverrun = 8

	// mostOwed covers a Status, and the reading of the next few frames.
	mostOwed = 20 * time.Microsecond

	// largestRead keeps the price of any one read small.
	largestRead = 17 << 10
)

// ErrOverBudget ends work that has waited too long for the processor.
var ErrOverBudget = errors.New("this aggregator is too busy")

// A tariff says who pays for a connection's work, and how much.
type tariff struct {
	budget    *budget
	account   *account
	allowance func() time.Duration
	http      bool
}

// A meter charges one connection's work to the budget. Without a tariff, as for peers and readers, work is free.
type meter struct {
	tariff atomic.Pointer[tariff]
	// owed is for writes, which never wait, since they hold locks. The next work pays for them.
	owed    atomic.Int64
	records recordCounter
}

// spend waits until work of some cost may be done.
func (m *meter) spend(cost time.Duration) error {
	t := m.tariff.Load()
	if t == nil {
		return nil
	}
	cost += time.Duration(m.owed.Swap(0))
	if !t.budget.pay(t.account, cost, t.allowance()) {
		return ErrOverBudget
	}
	return nil
}

// spendLittle is spend for work that costs less than charging for it does. It lets a little of that be owed.
func (m *meter) spendLittle(cost time.Duration) error {
	if time.Duration(m.owed.Add(int64(cost))) < mostOwed {
		return nil
	}
	return m.spend(0)
}

// adjust corrects the price of work that is done, up or down.
func (m *meter) adjust(by time.Duration) {
	if t := m.tariff.Load(); t != nil {
		if used, _ := t.budget.charge(t.account, by); used-by > t.allowance() {
			t.budget.release(-by)
		}
	}
}

// read reads from a socket, and then waits until what came may be worked on.
func (m *meter) read(socket net.Conn, b []byte) (int, error) {
	if t := m.tariff.Load(); t != nil && t.http {
		b = b[:min(len(b), largestRead)]
	}
	n, err := socket.Read(b)
	t := m.tariff.Load()
	if t == nil || n == 0 {
		return n, err
	}
	perByte := bulkByteCost
	if t.http {
		perByte = httpByteCost
	}
	if err := m.spend(max(syscallCost, time.Duration(n)*perByte) + time.Duration(m.records.count(b[:n]))*recordCost); err != nil {
		socket.Close()
		return 0, err
	}
	return n, err
}

func (m *meter) wrote(n int) { m.owed.Add(int64(syscallCost + time.Duration(n)*writtenByteCost)) }

// A recordCounter follows a stream of TLS records: five bytes, of which the last two are the length of the rest.
type recordCounter struct {
	header int // bytes of the current header seen so far
	rest   int // bytes of the current body still to come, once the header is whole
}

// count returns how many records begin in the stream's next bytes.
func (r *recordCounter) count(b []byte) (records int) {
	for len(b) > 0 {
		if r.header == 0 && r.rest > 0 {
			skipped := min(r.rest, len(b))
			r.rest, b = r.rest-skipped, b[skipped:]
			continue
		}
		if r.header == 0 {
			records++
		} else if r.header >= 3 {
			r.rest = r.rest<<8 | int(b[0])
		}
		r.header, b = (r.header+1)%5, b[1:]
	}
	return records
}

// Spend waits until a request, given by its context, may do work that takes
// about so much processor time. The server must use WithConn.
func Spend(request context.Context, cost time.Duration) error {
	return meterOf(request).spend(cost)
}

// Compute is Spend for work that it then does and times. If that takes longer than its
// price, the rest is charged too, so a slow or busy machine admits less and not more.
func Compute(request context.Context, price time.Duration, work func()) error {
	m := meterOf(request)
	if err := m.spend(price); err != nil {
		return err
	}
	began := time.Now()
	work()
	m.adjust(min(max(0, time.Since(began)-price), mostOverrun*price))
	return nil
}

func meterOf(request context.Context) *meter {
	if c, ok := request.Value(connKey{}).(*conn); ok {
		return &c.meter
	}
	return new(meter)
}

// Bulk returns a request's body, and has it charged as a report's bytes and not as HTTP's.
func Bulk(request context.Context, body io.Reader) io.Reader {
	return bulk{body, meterOf(request)}
}

type bulk struct {
	io.Reader
	meter *meter
}

func (r bulk) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.meter.adjust(-time.Duration(n) * (httpByteCost - bulkByteCost))
	return n, err
}
