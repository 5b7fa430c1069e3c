package display

import (
	"io"
	"strconv"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func BenchmarkAReportByLineAsText(b *testing.B) {
	query, rows := client.ReportQuery{By: "line"}, make([]client.ReportRow, 100_000)
	for i := range rows {
		place := client.Place{Region: "region-" + strconv.Itoa(i%25), Node: "node-" + strconv.Itoa(i/500), Port: strconv.Itoa(i % 16), Line: "line-" + strconv.Itoa(i)}
		rows[i] = client.ReportRow{Place: place, HealthySeconds: float64(86400 - i%900), FaultySeconds: float64(i % 900)}
	}
	for b.Loop() {
		must.Do(Table[client.ReportRow]{Columns: query.Columns(), Row: query.Cells}.Print(io.Discard, Text, Each(rows)))
	}
}
