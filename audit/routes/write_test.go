package routes

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// A point is one sample. If since is set, it is of a counter that has risen by delta from then, and now stands at value.
type point struct {
	line, table, field string
	labels             [][2]string
	at, since          time.Time
	value, delta       int
}

// A write has some points of one node.
type write struct {
	node   string
	format feed.Format
	body   string
}

func encode(node string, format feed.Format, points []point) write {
	var rows []string
	if format == feed.Influx {
		for _, p := range points {
			rows = append(rows, p.influx())
		}
		return write{node, format, strings.Join(rows, "\n")}
	}
	for _, p := range points {
		rows = append(rows, p.otlp())
	}
	return write{node, format, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[` + strings.Join(rows, ",") + `]}]}]}`}
}

func (p point) influx() string {
	tags := ""
	for _, label := range p.labels {
		tags += "," + label[0] + "=" + label[1]
	}
	return fmt.Sprintf("%s,line=%s%s %s=%d %d", p.table, p.line, tags, p.field, p.value, p.at.UnixNano())
}

func (p point) otlp() string {
	var attributes []string
	for _, label := range append([][2]string{{"line", p.line}}, p.labels...) {
		attributes = append(attributes, fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, label[0], label[1]))
	}
	common := fmt.Sprintf(`"attributes":[%s],"timeUnixNano":"%d"`, strings.Join(attributes, ","), p.at.UnixNano())
	if p.since.IsZero() {
		return fmt.Sprintf(`{"name":"%s_%s","gauge":{"dataPoints":[{%s,"asInt":"%d"}]}}`, p.table, p.field, common, p.value)
	}
	return fmt.Sprintf(`{"name":"%s_%s","sum":{"aggregationTemporality":1,"isMonotonic":true,"dataPoints":[{%s,"startTimeUnixNano":"%d","asInt":"%d"}]}}`,
		p.table, p.field, common, p.since.UnixNano(), p.delta)
}

// An outbox is what a poller keeps for one receiver. It sends in order, and again after a 503 or no answer.
type outbox struct {
	// to is nil while the receiver is down.
	to     atomic.Pointer[http.Handler]
	unsent []write
}

func (o *outbox) flush() {
	for to := o.to.Load(); len(o.unsent) > 0 && to != nil; o.unsent = o.unsent[1:] {
		w := o.unsent[0]
		request := httptest.NewRequest(http.MethodPost, "/write", strings.NewReader(w.body))
		if w.format != feed.Influx {
			request = httptest.NewRequest(http.MethodPost, "/v1/metrics", strings.NewReader(w.body))
			request.Header.Set("Content-Type", "application/json")
		}
		answer := httptest.NewRecorder()
		(*to).ServeHTTP(answer, request)
		if answer.Code >= http.StatusInternalServerError {
			return
		}
	}
}
