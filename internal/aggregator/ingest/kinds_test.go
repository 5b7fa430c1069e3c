package ingest

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A heldLink is a link whose background work waits until turn is closed.
type heldLink struct {
	net.Conn
	prices chan time.Duration
	turn   chan struct{}
}

func (l heldLink) Background(most time.Duration, work func()) bool {
	l.prices <- most
	<-l.turn
	work()
	return true
}

func TestEveryKindOfFrameIsPaidForBeforeItIsDecoded(t *testing.T) {
	// These are binary, and no dearer than the bytes that the listener charges for. Think before adding one.
	cheap := []wire.Kind{wire.KindReport, wire.KindCopy, wire.KindPulled, wire.KindLeavers, wire.KindDoubts, wire.KindWarmupReport, wire.KindFetch, wire.KindPing, wire.KindSparePing, wire.KindTip, wire.KindGraph, wire.KindAbout, wire.KindConfig}
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		for k := range 256 {
			kind := wire.Kind(k)
			if slices.Contains(cheap, kind) {
				continue
			}
			near, far := net.Pipe()
			link := heldLink{far, make(chan time.Duration, 1), make(chan struct{})}
			go in.ServeLink(link, who)
			next := func() (wire.Kind, string) {
				kind, body, _ := wire.ReadFrame(near, 1<<20)
				return kind, string(body)
			}
			next()
			const body = "not JSON"
			must.Get(near.Write(wire.Frame(kind, []byte(body))))
			synctest.Wait()
			if len(link.prices) == 0 {
				if _, says := next(); !strings.Contains(says, "unknown frame kind") {
					t.Errorf("kind %d was served without a turn: %q", kind, says)
				}
			} else {
				if price := <-link.prices; price < time.Duration(len(body))*dearestByteCost {
					t.Errorf("kind %d is priced at %v", kind, price)
				}
				must.Get(near.Write(wire.Frame(wire.KindPing, nil)))
				if got, _ := next(); got != wire.KindStatus {
					t.Errorf("while kind %d waits, a ping is answered with kind %d", kind, got)
				}
				close(link.turn)
				if got, _ := next(); got != wire.KindRefusal {
					t.Errorf("a bad frame of kind %d is answered with kind %d", kind, got)
				}
			}
			near.Close()
			time.Sleep(time.Minute)
		}
	})
}

func TestExtremeNumbersAreNotConvertedAndMeanTheSame(t *testing.T) {
	for text, want := range map[string]float64{
		"1e-320": 1e-46, "4.9E-324": 1e-46, "-1e-320": -1e-46, "1e-99999999999999999999": 1e-46, "0e999": 0, "-0.0e-400": 0,
		"2.5e-8": 2.5e-8, "0.5": 0.5, "1" + strings.Repeat("0", 99) + "e-100": 0.1,
	} {
		got, err := parseNumber([]byte(text))
		if err != nil || got != want {
			t.Errorf("%s is read as %v, %v", text, got, err)
		}
		if exact := must.Get(strconv.ParseFloat(text, 64)); exact >= 0 && must.Get(fdr.ParseP(got)) != must.Get(fdr.ParseP(exact)) {
			t.Errorf("%s has become another p-value", text)
		}
	}
	for _, text := range []string{"1e300", `"1e-320"`, "true", "false", "[1e-320]"} {
		if got, err := parseNumber([]byte(text)); err == nil {
			t.Errorf("%s is read as %v", text, got)
		}
	}
	reasons := must.Get(parseReasons([]byte(`{"a":{"metric":"m","value":1e-320,"expected":2}}`), func(string) (uint32, bool) { return 0, true }))
	if reasons[0].Value != 1e-46 || reasons[0].Expected != 2 {
		t.Errorf("a reason is read as %+v", reasons[0])
	}
}

func TestAFramesExponentsAreTamed(t *testing.T) {
	for text, want := range map[string]string{
		`{"now":1e-320,"usual":-4.9E-0324,"rate":1e+300}`: `{"now":1e-099,"usual":-4.9E-0099,"rate":1e+099}`,
		`{"now":2.5e-08,"spare":true,"step":1e-99}`:       `{"now":2.5e-08,"spare":true,"step":1e-99}`,
		`{"metric":"1e-320\"e400\\","now":1e400}`:         `{"metric":"1e-320\"e400\\","now":1e099}`,
		`1e`: `1e`,
	} {
		if got := string(tameExponents([]byte(text))); got != want {
			t.Errorf("%s has become %s", text, got)
		}
	}
}

// echo answers a question about anchors with itself.
type echo struct{}

func (echo) Question(*state.Head, uint32) *wire.Anchors { return nil }

func (echo) Take(_ *state.Head, _ uint32, message wire.Anchors) *wire.Anchors { return &message }

func TestAQuestionAboutAnchorsIsAnsweredOnItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		in.Anchors = echo{}
		near, far := net.Pipe()
		defer near.Close()
		go in.ServeLink(far, who)
		_, _, _ = wire.ReadFrame(near, 1<<10)
		must.Get(near.Write(wire.Anchors{Asked: []uint32{3}}.Frame()))
		if kind, body, err := wire.ReadFrame(near, 1<<10); kind != wire.KindAnchors {
			t.Errorf("kind %d: %s, %v", kind, body, err)
		}
	})
}

func TestARefusedRequestCannotHoldItsConnectionByWithholdingItsBody(t *testing.T) {
	lengthy.Test(t)
	r := newRig(t)
	config := r.credentials(principal.Identity{Role: principal.Collector, Name: "not enrolled"}).ClientTLS("")
	conn := must.Get(tls.Dial("tcp", r.address, config))
	defer conn.Close()
	must.Do(conn.SetDeadline(time.Now().Add(time.Minute)))
	must.Get(io.WriteString(conn, "POST /v1/reports HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n"))
	if answer, err := io.ReadAll(conn); err != nil || !strings.Contains(string(answer), http.StatusText(http.StatusForbidden)) {
		t.Errorf("%q, %v", answer, err)
	}
}
