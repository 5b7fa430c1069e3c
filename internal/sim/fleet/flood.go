package fleet

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/liar"
)

// A volley is the HTTPS requests that a liar sends an aggregator together, within its limits.
type volley struct {
	count int
	// every is the number of windows from one volley to the next.
	every int64
	// reportSize is that of a JSON report, or 0 to ask for the assignment.
	reportSize int
}

var volleys = map[liar.Attack]volley{
	liar.JSON:      {count: 56, every: 1, reportSize: 8100},
	liar.JSONBurst: {count: 4 * 56, every: 4, reportSize: 8100},
	liar.BigJSON:   {count: 7, every: 1, reportSize: 75_000},
	liar.Fetch:     {count: 3, every: 1},
}

const smallRequest = 16 << 10

// A pest is one liar's attack on one aggregator's processor.
type pest struct {
	*fleet
	member  *member
	address string
	conn    *tls.Conn
}

// pester starts a member's requests to every aggregator, if it is a liar whose attack has any.
func (f *fleet) pester(ctx context.Context, group *errgroup.Group, m *member) {
	if _, sends := volleys[f.Scenario.Attack]; !f.stage.Lying.Has(m.id) || !sends && f.Scenario.Attack != liar.Connect {
		return
	}
	for _, address := range m.folder.Addresses() {
		group.Go(func() error {
			(&pest{fleet: f, member: m, address: address}).run(ctx)
			return nil
		})
	}
}

func (p *pest) run(ctx context.Context) {
	defer p.hangUp()
	v, sends := volleys[p.Scenario.Attack]
	for {
		number := p.schedule.LastClosed(p.now().Add(p.schedule.Window/100)) + 1
		var request []byte
		if sends && number%v.every == 0 && (p.conn != nil || p.connect(ctx) == nil) {
			request = v.request(p.member.uplink.Assignment().For(number+1), number+1)
		}
		if !p.sleepUntil(ctx, p.schedule.Close(number).Add(-p.schedule.Window/200)) {
			return
		}
		if !sends {
			for range 3 {
				_ = p.connect(ctx) // A refusal has cost the aggregator something too.
				p.hangUp()
			}
		} else if request != nil && p.send(ctx, request, v.count) != nil {
			p.hangUp()
		}
	}
}

func (p *pest) connect(ctx context.Context) error {
	socket, err := p.dialer.dial(ctx, p.member.id, p.address)
	if err != nil {
		return err
	}
	p.conn = tls.Client(socket, p.member.folder.Credentials.ClientTLS("http/1.1"))
	if err = p.conn.HandshakeContext(ctx); err != nil {
		p.hangUp()
	}
	return err
}

func (p *pest) hangUp() {
	if p.conn != nil {
		_ = p.conn.NetConn().Close()
		p.conn = nil
	}
}

// send writes a request so many times, and reads the answers. It keeps a second small request on its way, so that
// the aggregator always has work. More would only fill buffers, and delay this process's honest collectors.
func (p *pest) send(ctx context.Context, request []byte, count int) error {
	conn := p.conn
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	answers, ahead := bufio.NewReader(conn), min(2, 1+smallRequest/len(request))
	for sent, answered := 0, 0; answered < count; answered++ {
		for ; sent < min(count, answered+ahead); sent++ {
			if _, err := conn.Write(request); err != nil {
				return err
			}
		}
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			return err
		}
		_, _ = io.Copy(io.Discard, answer.Body) // The next read fails too.
		answer.Body.Close()
	}
	return nil
}

// request returns the volley's request about a window. Its report says that some lines are normal.
func (v volley) request(duty *wire.Duty, window int64) []byte {
	if v.reportSize == 0 {
		return []byte("GET /v1/assignment HTTP/1.1\r\nHost: quorvet\r\n\r\n")
	}
	body := fmt.Appendf(nil, `{"epoch":%d,"window":%d,"p":{`, duty.Epoch, window)
	for _, line := range duty.Lines {
		if len(body) < v.reportSize {
			body = append(append(append(body, '"'), line...), `":1,`...)
		}
	}
	body = append(bytes.TrimSuffix(body, []byte(",")), "}}"...)
	return fmt.Appendf(nil, "POST /v1/reports HTTP/1.1\r\nHost: quorvet\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}
