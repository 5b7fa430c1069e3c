package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	requestTimeout = 10 * time.Second
	// maxAnswer bounds a list of alerts or silences, in bytes.
	maxAnswer = 64 << 20
)

// Target is the root of one Alertmanager's API.
type Target struct{ url *url.URL }

// UnmarshalText takes an Alertmanager's URL, which may hold a user and password.
func (t *Target) UnmarshalText(text []byte) error {
	u, err := url.Parse(string(text))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return errors.New("an Alertmanager's address must be a URL such as http://alerts.example:9093")
	}
	u.Path, u.RawPath = strings.TrimSuffix(strings.TrimSuffix(u.Path, "/"), "/api/v2/alerts")+"/api/v2", ""
	t.url = u
	return nil
}

// manager is a client of one Alertmanager, for one cluster's alerts and silences.
type manager struct {
	Target
	cluster string
	client  *http.Client
}

// refusal is an answer other than success.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string {
	return fmt.Sprintf("%d %s: %s", r.status, http.StatusText(r.status), r.reason)
}

// list reads the alerts or silences that carry the cluster's label.
func (m *manager) list(ctx context.Context, what string, into any) error {
	u := m.url.JoinPath(what)
	query := u.Query()
	query.Add("filter", "cluster="+strconv.Quote(m.cluster))
	u.RawQuery = query.Encode()
	return m.call(ctx, http.MethodGet, u, nil, into)
}

func (m *manager) post(ctx context.Context, what string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return m.call(ctx, http.MethodPost, m.url.JoinPath(what), body, nil)
}

func (m *manager) call(ctx context.Context, method string, u *url.URL, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, u.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := m.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 == 2 && answer != nil {
		return json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(answer)
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 512)) // It only explains the status.
	if response.StatusCode/100 != 2 {
		return refusal{response.StatusCode, string(bytes.TrimSpace(reason))}
	}
	return nil
}
