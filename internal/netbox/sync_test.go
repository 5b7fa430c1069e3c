package netbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A standIn serves devices and their site as NetBox documents it, seven to a page.
type standIn struct {
	sync.Mutex
	devices []object
	// onPage is called before each page of devices, and may answer in its place.
	onPage              func(w http.ResponseWriter) (answered bool)
	pages, siteRequests int
	sync                Sync
}

func device(id int, name, address any) object {
	var ip any
	if address != nil {
		ip = object{"id": id, "url": "http://inside/api/ipam/ip-addresses/1/", "address": address}
	}
	return object{
		"id": id, "url": fmt.Sprintf("http://inside/api/dcim/devices/%d/", id), "name": name, "primary_ip": ip, "tenant": nil,
		"site":          object{"id": 3, "url": "http://inside/api/dcim/sites/3/", "name": "Leeds"},
		"custom_fields": object{"olt": "olt-1", "pon": 4},
	}
}

func newStandIn(t *testing.T, devices int) *standIn {
	s := &standIn{}
	for id := 1; id <= devices; id++ {
		s.devices = append(s.devices, device(id, fmt.Sprint("L", id), fmt.Sprintf("192.0.2.%d/24", id)))
	}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.sync = Sync{URL: server.URL + "/netbox/api/dcim/devices?role=cpe", Token: "nbt_key.secret", Source: "netbox"}
	return s
}

func (s *standIn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.Lock()
	defer s.Unlock()
	switch query := r.URL.Query(); {
	case !slices.Contains([]string{"Bearer nbt_key.secret", "Token 0123"}, r.Header.Get("Authorization")):
		http.Error(w, `{"detail":"Invalid token"}`, http.StatusForbidden)
	case r.URL.Path == "/netbox/api/dcim/sites/3/":
		s.siteRequests++
		fmt.Fprint(w, `{"id":3,"name":"Leeds","region":{"id":1,"name":"north"}}`)
	case r.URL.Path != "/netbox/api/dcim/devices/" || query.Get("role") != "cpe" || query.Get("ordering") != "id":
		http.NotFound(w, r)
	default:
		if s.pages++; s.onPage != nil && s.onPage(w) {
			return
		}
		after, _ := strconv.Atoi(query.Get("id__gt"))
		rest := slices.DeleteFunc(append([]object{}, s.devices...), func(o object) bool { return o["id"].(int) <= after })
		page := object{"count": len(rest), "next": nil, "previous": nil, "results": rest[:min(7, len(rest))]}
		if len(rest) > 7 {
			page["next"] = "http://inside/api/dcim/devices/?limit=7&offset=7"
		}
		must.Do(json.NewEncoder(w).Encode(page))
	}
}

func (s *standIn) plan(t *testing.T, inventory []client.Line) (Plan, error) {
	return s.sync.Plan(t.Context(), func(yield func(client.Line, error) bool) {
		for _, line := range inventory {
			if !yield(line, nil) {
				return
			}
		}
	})
}

// synced returns the inventory after a first sync.
func (s *standIn) synced(t *testing.T) (lines []client.Line) {
	for _, row := range must.Get(s.plan(t, nil)).Put {
		place := row.Placed(topology.Place{})
		line := client.Line{Line: row.Line, Region: place.Region, Node: place.Node, Port: place.Port, Address: row.Address.String(), Labels: map[string]string{}}
		for _, label := range row.Labels {
			line.Labels[label.Name] = label.Value
		}
		lines = append(lines, line)
	}
	s.pages = 0
	return lines
}

func TestASyncPutsOnlyWhatDiffersAndRetiresOnlyItsOwnLines(t *testing.T) {
	t.Parallel()
	s := newStandIn(t, 30)
	s.sync.Columns = map[string]string{"Region": "site.region.name", "node": "custom_fields.olt", "port": "custom_fields.pon", "customer": "tenant.name"}
	lines := s.synced(t)
	if got := fmt.Sprint(lines[29]); got != "{L30 north olt-1 4 192.0.2.30 0 map[customer: synced_from:netbox synced_object:dcim/devices/30]  false false false}" || s.siteRequests != 1 {
		t.Errorf("the last line is %s, after %d requests for its site", got, s.siteRequests)
	}
	s.sync.Token = "0123"
	s.devices[0], s.devices[1] = device(1, "L1", "2001:db8::1/64"), device(2, "L2", nil)
	s.devices[29] = device(31, "L31", nil)
	plan := must.Get(s.plan(t, append(lines, client.Line{Line: "by hand"}, client.Line{Line: "other", Labels: map[string]string{SourceLabel: "other"}})))
	var puts []string
	for _, row := range plan.Put {
		puts = append(puts, row.Line+"="+row.Address.String())
	}
	if got := fmt.Sprint(puts, plan.Retire, plan.Unchanged, plan.Skipped, plan.Risk); got != "[L1=2001:db8::1 L2= L31=] [L30] 27 [] <nil>" {
		t.Errorf("the plan is %s", got)
	}
}

func TestADeletionBetweenTwoPagesLosesNoOtherLine(t *testing.T) {
	t.Parallel()
	s := newStandIn(t, 30)
	lines := s.synced(t)
	s.onPage = func(http.ResponseWriter) bool {
		if s.pages == 2 {
			s.devices = s.devices[1:]
		}
		return false
	}
	if plan := must.Get(s.plan(t, lines)); plan.Unchanged != 30 || plan.Retire != nil {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestRetiringOverATenthIsARisk(t *testing.T) {
	t.Parallel()
	s := newStandIn(t, 30)
	lines := s.synced(t)
	for _, left := range []int{27, 26, 0} {
		s.devices = s.devices[:left]
		if plan := must.Get(s.plan(t, lines)); len(plan.Retire) != 30-left || (plan.Risk != nil) != (left < 27) {
			t.Errorf("with %d left it retires %d, at the risk %v", left, len(plan.Retire), plan.Risk)
		}
	}
}

func TestAWrongObjectIsNamedAndItsLineLeftAlone(t *testing.T) {
	t.Parallel()
	s := newStandIn(t, 4)
	lines := s.synced(t)
	s.devices[0], s.devices[2] = device(1, "L1", "fe80::1/64"), device(3, "L3", "192.0.2.99/24")
	s.devices = append(s.devices, device(5, "L2", "192.0.2.5/24"), device(6, nil, nil))
	plan := must.Get(s.plan(t, lines))
	for _, want := range []string{`object 1 (line "L1"): address "fe80::1"`, `object 5 (line "L2"): the name is listed twice`, `object 6 (line ""): the name is empty`} {
		if got := fmt.Sprint(errors.Join(plan.Skipped...)); !strings.Contains(got, want) || len(plan.Put) != 1 || plan.Put[0].Line != "L3" || plan.Retire != nil {
			t.Errorf("the plan is %+v, want %s", plan, want)
		}
	}
}

func TestAListThatCannotBeReadWholeGivesNoPlan(t *testing.T) {
	t.Parallel()
	answer := func(code int, body string) func(*standIn) {
		return func(s *standIn) {
			s.onPage = func(w http.ResponseWriter) bool {
				if s.pages == 2 {
					w.Header().Set("Location", "/login/")
					http.Error(w, body, code)
				}
				return s.pages == 2
			}
		}
	}
	for want, spoil := range map[string]func(*standIn){
		"Invalid token":             func(s *standIn) { s.sync.Token = "wrong" },
		"give the URL of a list":    func(s *standIn) { s.sync.URL = strings.Replace(s.sync.URL, "/api", "", 1) },
		`no field "otl"`:            func(s *standIn) { s.sync.Columns = map[string]string{"node": "custom_fields.otl"} },
		"such as site.name":         func(s *standIn) { s.sync.Columns = map[string]string{"node": "site"} },
		"cannot name a source":      func(s *standIn) { s.sync.Source = "" },
		"502 Bad Gateway":           answer(http.StatusBadGateway, ""),
		"302 Found":                 answer(http.StatusFound, ""),
		"answer with NetBox's JSON": answer(http.StatusOK, `{"results":[`),
		"is not a list":             answer(http.StatusOK, `{}`),
		"ascending id":              answer(http.StatusOK, `{"results":[{"id":1}]}`),
	} {
		s := newStandIn(t, 30)
		spoil(s)
		if _, err := s.plan(t, nil); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTheURLsOwnFilterByIDHolds(t *testing.T) {
	t.Parallel()
	s := newStandIn(t, 30)
	s.sync.URL += "&id__gt=15"
	if plan := must.Get(s.plan(t, nil)); len(plan.Put) != 15 || plan.Put[0].Line != "L16" {
		t.Errorf("it puts %d lines", len(plan.Put))
	}
}

func TestAFieldThatOneObjectLacksIsLeftAlone(t *testing.T) {
	t.Parallel()
	s := newStandIn(t, 3)
	s.sync.Columns, s.devices[1]["custom_fields"] = map[string]string{"node": "custom_fields.olt"}, object{}
	if plan, err := s.plan(t, nil); err != nil || plan.Put[1].Node != nil || *plan.Put[2].Node != "olt-1" {
		t.Errorf("got %+v, %v", plan, err)
	}
}

func TestWhatASpreadsheetLeftInNetBoxHoldsUpNothingElse(t *testing.T) {
	t.Parallel()
	s := newStandIn(t, 5)
	s.sync.Columns, s.devices[4]["custom_fields"] = map[string]string{"node": "custom_fields.olt"}, object{"olt": "#N/A"}
	for i, name := range []string{"4.91511E+11", "#N/A", "Grand Total", "Total"} {
		s.devices[i]["name"] = name
	}
	plan := must.Get(s.plan(t, []client.Line{{Line: "Total"}}))
	if len(plan.Skipped) != 3 || len(plan.Put) != 2 || plan.Put[0].Line != "Total" || plan.Put[1].Node != nil || plan.Put[1].Address == nil {
		t.Errorf("got %+v", plan)
	}
}

func TestANameThatIsSpeltAnewHoldsUpNothingElse(t *testing.T) {
	t.Parallel()
	for was, now := range map[string]string{"cpe.example.": "cpe.example", "cpe": "cpe.", "caf\u00e9": "cafe\u0301", "0301234": "301234"} {
		s := newStandIn(t, 3)
		s.devices[0]["name"] = was
		lines := s.synced(t)
		s.devices[0]["name"], s.devices[2] = now, device(4, "new", nil)
		plan := must.Get(s.plan(t, lines))
		if len(plan.Skipped) != 1 || len(plan.Put) != 1 || plan.Put[0].Line != "new" || !slices.Equal(plan.Retire, []string{"L3"}) {
			t.Errorf("after %+q became %+q, the plan is %+v", was, now, plan)
		}
		s.sync.AcceptRisks = true
		if plan := must.Get(s.plan(t, lines)); slices.Contains(plan.Retire, was) != (now == "301234") {
			t.Errorf("with the risks of %+q accepted, the plan is %+v", now, plan)
		}
	}
}
