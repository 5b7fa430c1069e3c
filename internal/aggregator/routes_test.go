package aggregator_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/aggregator/ingest"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// routeList takes the place of a mux.
type routeList []string

func (l *routeList) HandleFunc(pattern string, _ func(http.ResponseWriter, *http.Request)) {
	*l = append(*l, pattern)
}

// everyRoute lists the collectors' routes, the API's, and what else a caller may ask for, each as "METHOD path".
func everyRoute(t *testing.T, c *simcluster.Cluster) (routes routeList) {
	new(ingest.Server).Routes(&routes)
	for _, route := range routes { // A mux answers these by itself.
		method, path, _ := strings.Cut(route, " ")
		routes = append(routes, "HEAD "+path, "DELETE "+path, method+" /"+path, method+" "+path+"/")
	}
	routes = append(routes, "GET /", "GET /metrics", "GET /healthz", "GET /readyz", "GET /nonesuch", "GET /v1/nonesuch", "OPTIONS /")
	specification := must.Get(c.Operator().Raw(t.Context(), "/v1/openapi.yaml")) // A test of the API holds its routes to this.
	var path string
	for _, found := range regexp.MustCompile(`(?m)^  (/\S*):$|^    (get|post):$`).FindAllStringSubmatch(string(specification), -1) {
		if found[1] != "" {
			path = regexp.MustCompile(`\{.*?\}`).ReplaceAllString(found[1], "1")
		} else {
			routes = append(routes, strings.ToUpper(found[2])+" "+path)
		}
	}
	return routes
}

// flood repeats a request until its one connection ends, and counts the answers.
func flood(t *testing.T, c *simcluster.Cluster, host string, config *tls.Config, route string, most int) (answers int) {
	var dialled atomic.Bool
	sockets := c.Network.Start(host)
	defer sockets.Kill()
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: config.NextProtos[0] == "h2"}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialled.Swap(true) {
			return nil, errors.New("the connection has ended")
		}
		return sockets.Dial(ctx, network, address)
	}
	method, path, _ := strings.Cut(route, " ")
	for ; answers < most; answers++ {
		answer, err := transport.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), method, "https://"+c.Aggregators[0].Address+path, nil)))
		if err != nil {
			break
		}
		_, _ = io.Copy(io.Discard, answer.Body)
		answer.Body.Close()
	}
	return answers
}

// A sender that overdraws loses its connection, and new connections have limits of their own.
func TestEveryRouteIsChargedToASenderWithoutAToken(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		const most = 1000
		routes := everyRoute(t, c)
		if len(routes) < 50 {
			t.Fatalf("only %v were found", routes)
		}
		credentials := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, "collector-0"))).Credentials
		for i, route := range routes {
			stranger, liar := credentials.ClientTLS("http/1.1"), credentials.ClientTLS("h2")
			stranger.GetClientCertificate = nil
			for sender, config := range map[string]*tls.Config{"stranger": stranger, "liar": liar} {
				if answers := flood(t, c, fmt.Sprint(sender, i), config, route, most); answers == 0 || answers == most {
					t.Errorf("%s: a %s got %d answers on one connection", route, sender, answers)
				}
			}
			time.Sleep(2 * time.Second) // The liar may connect again.
		}
	})
}
