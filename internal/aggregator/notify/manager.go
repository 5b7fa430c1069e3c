package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	requestTimeout = 10 * time.Second
	// maxAnswer bounds a list of alerts or silences, in bytes.
	maxAnswer = 64 << 20
)

// Target is the root of one Alertmanager's API.
type Target struct{ url *url.URL }

// apiPath matches what a URL may have beyond Alertmanager's root.
var apiPath = regexp.MustCompile(`(/api/v2(/alerts)?)?/*$`)

// UnmarshalText takes an Alertmanager's URL, which may hold a user and password.
func (t *Target) UnmarshalText(text []byte) error {
	u, err := url.Parse(string(text))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return errors.New("an Alertmanager's address must be a URL such as http://alerts.example:9093")
	}
	u.Path, u.RawPath = apiPath.ReplaceAllString(u.Path, "")+"/api/v2", ""
	t.url = u
	return nil
}

// String returns the URL without its password.
func (t Target) String() string { return t.url.Redacted() }

// NewTransport returns a transport on which a request that times out closes its connection.
// HTTP/2 would go on using one that has died, for as long as TCP takes to notice.
func NewTransport() *http.Transport {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: 4 * resend, TLSHandshakeTimeout: requestTimeout, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(true)
	transport.DialContext, transport.MaxIdleConnsPerHost = dial, postsAtOnce
	return transport
}

// dial makes a connection that discards what is unsent when it is closed. Otherwise the kernel
// would go on sending a request that was given up, and old alerts could arrive after their ends.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: requestTimeout}).DialContext(ctx, network, address)
	if socket, is := conn.(*net.TCPConn); is {
		_ = socket.SetLinger(0) // The alerts must go out even so.
	}
	return conn, err
}

// writingInTime keeps a request from leaving after its deadline. A process that wakes from a freeze
// may write before the context's timer has run, so the connection looks at the clock just before.
func writingInTime(ctx context.Context) context.Context {
	deadline, _ := ctx.Deadline()
	var got atomic.Pointer[httptrace.GotConnInfo]
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(info httptrace.GotConnInfo) { got.Store(&info) },
		WroteHeaders: func() { _ = got.Load().Conn.SetWriteDeadline(deadline) }, // They are only in a buffer. If it is closed, the write fails too.
	})
}

// Request is a call to the API of the Alertmanager whose Target has the URL.
type Request struct {
	URL, Method, Path string
	// Filter is a matcher for a list, or empty.
	Filter string
	Body   []byte
	// Asked is from the Path of the peer that relays it.
	Asked time.Time
}

// Response is Alertmanager's answer, or that of something in its place.
type Response struct {
	Status int
	Type   string
	Body   []byte
}

func (t Target) exchange(ctx context.Context, client *http.Client, r Request) (Response, error) {
	u := t.url.JoinPath(r.Path)
	if query := u.Query(); r.Filter != "" {
		query.Add("filter", r.Filter)
		u.RawQuery = query.Encode()
	}
	request, err := http.NewRequestWithContext(writingInTime(ctx), r.Method, u.String(), bytes.NewReader(r.Body))
	if err != nil {
		return Response{}, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		client.CloseIdleConnections() // They may have died the same way.
		return Response{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	return Response{Status: response.StatusCode, Type: response.Header.Get("Content-Type"), Body: body}, err
}

// manager is a client of one Alertmanager, for one cluster's alerts.
type manager struct {
	url      string
	cluster  string
	exchange func(context.Context, Request) (Response, error)
}

// refusal is an answer other than success.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string {
	return fmt.Sprintf("%d %s: %s", r.status, http.StatusText(r.status), r.reason)
}

// ownMatcher selects the alerts or silences that carry the cluster's label.
func (m *manager) ownMatcher() string { return "cluster=" + strconv.Quote(m.cluster) }

// probe posts no alerts, which shows whether some would be taken.
func (m *manager) probe(ctx context.Context) error { return m.post(ctx, "alerts", []alert{}) }

func (m *manager) post(ctx context.Context, what string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return m.call(ctx, Request{Method: http.MethodPost, Path: what, Body: body}, nil)
}

func (m *manager) call(ctx context.Context, request Request, answer any) error {
	response, err := m.fetch(ctx, request)
	if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(response.Body, answer)
}

func (m *manager) fetch(ctx context.Context, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request.URL = m.url
	response, err := m.exchange(ctx, request)
	switch {
	case err != nil:
	case response.Status/100 != 2:
		err = refusal{response.Status, string(bytes.TrimSpace(response.Body[:min(len(response.Body), 512)]))}
	case strings.HasPrefix(response.Type, "text/html"):
		err = errors.New("a web page has answered, and not Alertmanager's API")
	}
	return response, err
}
