package main

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A spot is a line in a window.
type spot struct {
	Line   string
	Window int64
}

// watchEvidence returns the first collector's p-values on the faulty lines over so long. One that it did not report is 1.
func (r *rig) watchEvidence(d time.Duration) map[spot]float64 {
	seen := map[spot]float64{}
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(window * 3 / 4) {
		for line := range faults {
			var rows []struct {
				client.Testimony
				spot
			}
			must.Do(json.Unmarshal(r.output(r.program, "evidence", fmt.Sprint("L", line), "fleet", "--json"), &rows))
			for _, row := range rows {
				if p, tested := map[string]float64{"outlier": row.P, "normal": 1}[row.Verdict]; tested && row.Collector == "collector-0" {
					seen[row.spot] = p
				}
			}
		}
	}
	return seen
}

// compareWithDetect gives quorvet detect the samples that the first collector's Prometheus has stored.
func (r *rig) compareWithDetect(seen map[spot]float64, config string) {
	const cut = 1e-3 // A collector reports nothing above it.
	same, outliers := 0, 0
	for _, row := range must.Get(csv.NewReader(bytes.NewReader(r.output(r.program, "detect", "--config", config, r.write("samples.csv", storedSamples())))).ReadAll())[1:] {
		at := spot{row[1], must.Get(time.Parse(time.RFC3339, row[0])).UnixMilli() / window.Milliseconds()}
		live, ok := seen[at]
		if !ok {
			continue
		}
		offline, err := strconv.ParseFloat(row[2], 64)
		if live < 1 {
			outliers++
		}
		if err == nil && (live == 1 && offline > cut || must.Get(fdr.ParseP(offline)).Float() == live) {
			same++
		} else {
			fmt.Printf("  %v: the collector said %g, and detect says %s\n", at, live, row[2])
		}
	}
	fmt.Printf("quorvet detect gives the collector's p-value in %d of %d windows of the faulty lines (%d were outliers)\n", same, len(seen), outliers)
}

func storedSamples() string {
	var stored struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Values [][2]any
			}
		}
	}
	must.Do(json.Unmarshal(get("http://"+local(prometheusPort)+"/api/v1/query?query="+url.QueryEscape(`{__name__=~"probe_.*"}[1d]`)), &stored))
	var rows strings.Builder
	rows.WriteString("time,line,metric,value\n")
	for _, series := range stored.Data.Result {
		for _, v := range series.Values {
			fmt.Fprintf(&rows, "%.3f,%s,%s,%s\n", v[0], series.Metric["line"], series.Metric["__name__"], v[1])
		}
	}
	return rows.String()
}
