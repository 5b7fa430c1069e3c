//go:build integration && linux

package regions

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The OLT has three ports. One is cut, and the lying relay says that another is.
const (
	ports, onus         = 3, 16
	cutPort, framedPort = 0, 1
	noPort              = -1
)

type olt struct{ device }

func (o *olt) lines(port int) (names []string) {
	for onu := range onus {
		names = append(names, fmt.Sprintf("%s/GPON 0/1/%d/%d", o.address(), port, onu))
	}
	slices.Sort(names)
	return names
}

// readings returns the state, the last cause and the light of a port's ONUs.
func readings(port, cut int) (state, cause, light int) {
	if port == cut {
		return 2, 2, 2147483647
	}
	return 1, -1, -1900
}

func (o *olt) show(cut int) {
	var values []string
	for port := range ports {
		index := 4194312192 + 256*port
		values = append(values, fmt.Sprintf(`%s.%d octet_str "GPON 0/1/%d"`, ifName, index, port))
		state, cause, light := readings(port, cut)
		for onu := range onus {
			for column, value := range map[string]int{"46.1.15": state, "46.1.24": cause, "51.1.4": light} {
				values = append(values, fmt.Sprintf("%s.%s.%d.%d integer %d", huawei, column, index, onu, value))
			}
		}
	}
	o.answer(values...)
}

// makeUp writes to a relay what the OLT would say if some port were cut.
func (o *olt) makeUp(url string, cut *atomic.Int32) {
	for ; o.Context().Err() == nil; time.Sleep(window) {
		var body strings.Builder
		for port := range ports {
			state, cause, light := readings(port, int(cut.Load()))
			for _, line := range o.lines(port) {
				fmt.Fprintf(&body, "hwGponDeviceOntControlRunStatus,line=%[1]s value=%[2]d\nhwGponDeviceOntControlLastDownCause,line=%[1]s value=%[3]d\n"+
					"hwGponOntOpticalDdmRxPower,line=%[1]s value=%[4]d\n", strings.ReplaceAll(line, " ", `\ `), state, cause, light)
			}
		}
		if answer, err := http.Post(url, "", strings.NewReader(body.String())); err == nil { // The relay may be starting.
			answer.Body.Close()
		}
	}
}

// pager runs Alertmanager with the shipped route, and returns what that pages.
func (c *carrier) pager() <-chan string {
	pages := make(chan string, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { pages <- string(must.Get(io.ReadAll(r.Body))) }))
	config := fmt.Sprintf("%s    webhook_configs: [{url: %q}]\n", must.Get(os.ReadFile(deploy+"../alertmanager/alertmanager.yml")), receiver.URL)
	must.Do(exec.Command("prometheus-alertmanager", "--config.file", c.file(config), "--storage.path", c.TempDir(), "--web.listen-address", "127.0.0.1:9093", "--cluster.listen-address=").Start())
	return pages
}

// walks returns how often the exporter has walked the states.
func walks() int {
	found := regexp.MustCompile(`snmp_collection_duration_seconds_count{module="gpon_huawei_states"} (\d+)`).FindStringSubmatch(fetch("http://127.0.0.1:9116/metrics"))
	return must.Get(strconv.Atoi(found[1]))
}

// One Prometheus polls the OLT, and writes to the relays a and b. The third relay has a poller that lies.
func TestOnePollPagesForACutWhileRelaysAndCollectorsFail(t *testing.T) {
	onACarrier(t, func(c *carrier) {
		o := &olt{device{carrier: c}}
		o.show(noPort)
		inventory := "line,node,port\n"
		for port := range ports {
			for _, line := range o.lines(port) {
				inventory += fmt.Sprintf("%s,%s,0/1/%d\n", line, o.address(), port)
			}
		}
		c.run("bash", "-ec", "ip address add 10.0.0.2/32 dev lo; ip -n edge0 route add 10.0.0.2 via 10.1.0.1")
		c.run(c.program, "init", c.dir, "--lines", c.file(inventory), "--collectors", "21", "--per-line", "21", "--window", window.String(), "--aggregators", "10.0.0.1:7400")
		pages := c.pager()
		c.launch("aggregator", folder.AggregatorDir(c.dir, 0), "--alertmanager", "http://127.0.0.1:9093", "--page-lines", "8")
		c.eventually("relays", "set", c.file(fmt.Sprintf("relay,address,poller,node\na,10.0.0.1:7500,prometheus,%[1]s\nb,10.0.0.2:7501,prometheus,%[1]s\nc,10.0.0.1:7502,liar,%[1]s\n", o.address())), c.dir)
		relays := map[string]*exec.Cmd{}
		for i, name := range []string{"a", "b", "c"} {
			relays[name] = c.launch("relay", filepath.Join(c.dir, name), "--listen", fmt.Sprint("127.0.0.1:", 9480+i), "--join", c.eventually("relays", "token", name, c.dir))
		}
		c.startExporter()
		c.startPrometheus(relayFeed() + "  - {url: 'http://127.0.0.1:9481/api/v1/write', queue_config: {batch_send_deadline: 100ms, max_backoff: 500ms}}\n")
		var lie atomic.Int32
		lie.Store(noPort)
		go o.makeUp("http://127.0.0.1:9482/write", &lie)
		must.Do(exec.Command("ip", "netns", "exec", "edge0", c.program, "collector", folder.CollectorDir(c.dir, "collector-0")).Start())
		collectors := make([]*exec.Cmd, 21)
		for i := 1; i < len(collectors); i++ {
			collectors[i] = c.launch("collector", folder.CollectorDir(c.dir, fmt.Sprint("collector-", i)), "--listen", fmt.Sprint("127.0.0.1:", 9600+i))
		}
		c.reader = must.Get(client.New(must.Get(cluster.Access(c.dir, principal.Reader))))
		first := c.until("no line is blind", func(w *client.Window) bool { return w.BlindLines == 0 && w.AlertCount == 0 })
		began, walked := time.Now(), walks()
		if status := c.eventually("status", c.dir); !strings.Contains(status, "2 for 48 lines") {
			c.Errorf("the status is %s", status)
		}

		// The liar's seven and these three are the most that a committee of 21 can do without.
		lie.Store(framedPort)
		c.run("ip", "link", "set", "edge0", "down")
		must.Do(collectors[1].Process.Kill())
		must.Do(collectors[2].Process.Signal(syscall.SIGSTOP))
		o.show(cutPort)
		cut := time.Now()
		found := func(w *client.Window) bool { return slices.Equal(alerting(w), o.lines(cutPort)) }
		from := c.until("the cut port alerts", found)
		c.Logf("that took %v", time.Since(cut))
		select {
		case page := <-pages:
			if !strings.Contains(page, "0/1/0") {
				c.Errorf("the page is %s", page)
			}
			c.Logf("the page took %v", time.Since(cut))
		case <-time.After(time.Minute):
			c.Fatal("there is no page")
		}

		// With a second relay gone, no majority knows anything.
		blind := func(w *client.Window) bool { return w.AlertCount == 0 && w.BlindLines >= 2*onus }
		for _, fault := range []struct {
			what       string
			begin, end func()
		}{
			{"killed", func() { must.Do(relays["a"].Process.Kill()) }, func() { c.launch("relay", filepath.Join(c.dir, "a")) }},
			{"paused", func() { must.Do(relays["b"].Process.Signal(syscall.SIGSTOP)) }, func() { must.Do(relays["b"].Process.Signal(syscall.SIGCONT)) }},
			{"cut off", func() { c.run("ip", "address", "del", "10.0.0.2/32", "dev", "lo") }, func() { c.run("ip", "address", "add", "10.0.0.2/32", "dev", "lo") }},
		} {
			fault.begin()
			c.until("lines are blind while a relay is "+fault.what, blind)
			time.Sleep(6 * time.Second) // The connections time out.
			fault.end()
			c.until("the cut port alerts again", found)
		}

		last := must.Get(c.reader.Latest(c.Context()))
		for w, err := range c.reader.Follow(c.Context(), first.Number) {
			must.Do(err)
			blind := must.Get(c.reader.Blind(c.Context(), w.Number)).Lines
			for _, line := range alerting(w) {
				if !slices.Contains(o.lines(cutPort), line) {
					c.Errorf("window %d has a false alert on %s", w.Number, line)
				}
			}
			for _, line := range o.lines(cutPort) {
				if w.Number > from.Number && !slices.Contains(alerting(w), line) && !slices.Contains(blind, line) {
					c.Errorf("window %d calls %s healthy", w.Number, line)
				}
			}
			if w.Number == last.Number {
				break
			}
		}
		for len(pages) > 0 {
			page := <-pages
			aboutTheCut := strings.Contains(page, "0/1/0") && !strings.Contains(page, `"status":"resolved"`)
			if !aboutTheCut && !strings.Contains(page, `"alertname":"QuorvetBlind"`) {
				c.Errorf("a later page is %s", page)
			}
		}
		walked = walks() - walked
		c.Logf("the states were walked %d times in %v", walked, time.Since(began))
		if polls := int(time.Since(began) / time.Second); walked > polls+1 {
			c.Errorf("there was time for only %d polls", polls)
		}
	})
}
