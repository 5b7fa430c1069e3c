package simcluster_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

func storm(_ string, _ int64, own []string) (report fdr.Report, send bool) {
	for position := range uint32(len(own)) {
		report.Lines, report.P = append(report.Lines, position), append(report.P, fdr.Strong)
	}
	return report, true
}

// A poster is a collector of one's own, as docs/api.md describes it, with a fault on every line.
type poster struct {
	http *http.Client
	wire.Assignment
}

func newPoster(c *simcluster.Cluster, name string) *poster {
	home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
	transport := &http.Transport{TLSClientConfig: home.Credentials.ClientTLS("http/1.1"), DialContext: c.Network.Start(name).Dial}
	p := &poster{http: &http.Client{Transport: transport, Timeout: 3 * time.Second}}
	p.fetch(home.Addresses()[0])
	return p
}

func (p *poster) fetch(address string) {
	p.Assignment = wire.Assignment{}
	answer, err := p.http.Get("https://" + address + "/v1/assignment")
	must.Do(err)
	defer answer.Body.Close()
	must.Do(json.NewDecoder(answer.Body).Decode(&p.Assignment))
}

// post returns the last window that the answer shows to be final, and whether to try the next aggregator.
func (p *poster) post(address string, window int64) (final int64, next bool) {
	body := fmt.Appendf(nil, `{"epoch":%d,"window":%d,"p":{`, p.Epoch, window)
	for _, line := range p.Lines {
		body = fmt.Appendf(body, `"%s":1e-13,`, line)
	}
	answer, err := p.http.Post("https://"+address+"/v1/reports", "application/json", bytes.NewReader(append(body[:len(body)-1], "}}"...)))
	if err != nil {
		return 0, true
	}
	defer answer.Body.Close()
	var receipt struct{ Decided int64 }
	if text, err := io.ReadAll(answer.Body); err != nil || json.Unmarshal(text, &receipt) != nil {
		return 0, true
	} else if answer.StatusCode == http.StatusConflict {
		return window, false
	}
	return receipt.Decided, answer.StatusCode == http.StatusServiceUnavailable
}
