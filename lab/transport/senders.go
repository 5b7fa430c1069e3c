package main

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

type collector struct {
	*folder.Collector
	epoch *placement.Epoch
	id    uint32
}

// errBusy says that the aggregator had no processor time for a request.
var errBusy = errors.New("the aggregator is too busy")

// floods picks every tenth collector.
func floods(id int) bool { return id%10 == 0 }

// sender is one open connection. prepare encodes a report ahead of time.
type sender struct {
	prepare func(window int64) (send func() error)
	close   func()
}

func (c collector) lines() []uint32 {
	committee, _, _ := c.epoch.Seat(c.id)
	return c.epoch.Committees[committee].Lines
}

// report is a flood from every tenth collector, and about ten weak p-values from the others.
func (c collector) report() (report fdr.Report) {
	for position := range c.lines() {
		if floods(int(c.id)) || rand.IntN(350) == 0 {
			report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, fdr.Strong/3)
		}
	}
	return report
}

func frames(c collector) (sender, error) {
	conn, err := tls.Dial("tcp", c.Addresses()[0], c.Credentials.ClientTLS(wire.ReportProtocol))
	if err != nil {
		return sender{}, err
	}
	report := c.report()
	return sender{close: func() { conn.Close() }, prepare: func(window int64) func() error {
		frame := wire.Frame(wire.KindReport, (&wire.Report{Epoch: 1, Window: window, Report: report}).Encode())
		return func() error {
			_, err := conn.Write(frame)
			return err
		}
	}}, nil
}

func overHTTP(http2 bool) func(collector) (sender, error) {
	return func(c collector) (sender, error) {
		transport := &http.Transport{TLSClientConfig: c.Credentials.ClientTLS(""), ForceAttemptHTTP2: http2}
		call := func(method, path string, body []byte) error {
			request, err := http.NewRequest(method, "https://"+c.Addresses()[0]+path, bytes.NewReader(body))
			if err != nil {
				return err
			}
			response, err := transport.RoundTrip(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			answer, err := io.ReadAll(response.Body)
			if response.StatusCode == http.StatusTooManyRequests {
				return errBusy
			}
			if response.StatusCode >= 300 && response.StatusCode != http.StatusConflict { // A flood may come after the decision.
				return fmt.Errorf("%s: %s", response.Status, answer)
			}
			return err
		}
		report, values, lines := c.report(), map[string]float64{}, c.lines()
		for i, position := range report.Lines {
			values[c.epoch.Inventory.Name(lines[position])] = float64(i%9+1) / 1e5
		}
		p, err := json.Marshal(values)
		if err == nil {
			err = call(http.MethodGet, "/v1/assignment", nil)
		}
		return sender{close: transport.CloseIdleConnections, prepare: func(window int64) func() error {
			body := fmt.Appendf(nil, `{"epoch":1,"window":%d,"p":%s}`, window, p)
			return func() error { return call(http.MethodPost, "/v1/reports", body) }
		}}, err
	}
}
