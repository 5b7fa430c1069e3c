package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestInventoryCommands(t *testing.T) {
	c := newTerminal(t)
	const file = "Line;Address;Customer\nline-1;192.0.2.1;=Acme\nline-2;;\n"
	for _, step := range [][3]string{
		{"inventory put - --dry-run", file, "It would change line-1"},
		{"inventory put - " + c.Dir, file, "0 added, 1 changed, 0 retired, 1 unchanged.\nNew labels: customer"},
		{"inventory put - --json", file, `"unchanged":2`},
		{"inventory put -", "line,address\nline-1,192.0.2.9\nline-3,modem\n", `error: `},
		{"inventory put -", "line,ping_limit\nline-1,5\n", "1 changed"},
		{"inventory list --search acme", "", "customer==Acme"},
		{"inventory export --line line-1", "", ",192.0.2.1,5,'=Acme,x96752755b9b52c6b\n"},
		{"inventory put -", "line,node,address\nnew,olt-9,192.0.2.1\n", "1 added"},
		{"inventory list --line line-1", "", "its address was given to new"},
		{"inventory retire new nobody", "", `error: retire 2: there is no line "nobody"`},
		{"inventory retire new line-2 " + c.Dir, "", "2 retired"},
		{"inventory put - --known-only", "line,address\nnew,192.0.2.1\nline-3,192.0.2.3\n", "0 added, 1 changed, 0 retired, 0 unchanged.\nPassed over as unknown: 1, such as new"},
		{"inventory retire new", "", "0 retired"},
		{"inventory list --address 192.0.2.1 --json", "", `"labels":{"customer":"=Acme"}}`},
	} {
		c.expect(step[0], step[1], step[2])
	}
}

func TestASyncFromNetBoxRetiresNothingWhenItsListIsEmpty(t *testing.T) {
	c := newTerminal(t)
	netbox := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		devices := map[string]string{"Token secret": `{"id":1,"name":"line-1","primary_ip":{"address":"192.0.2.1/24"}},{"id":2,"name":"line-2","primary_ip":null}`}
		devices["Token slips"] = `{"id":1,"name":"line-1","olt":"Olt","primary_ip":{"address":"192.0.2.9/24"}},{"id":2,"name":"line-2","olt":"olt","primary_ip":null}`
		fmt.Fprintf(w, `{"next":null,"results":[%s]}`, devices[r.Header.Get("Authorization")])
	}))
	defer netbox.Close()
	sync := "inventory netbox " + netbox.URL + "/api/dcim/devices/"
	t.Setenv("NETBOX_TOKEN", "secret")
	c.expect(sync, "", "2 changed")
	c.expect(sync, "", "2 unchanged")
	t.Setenv("NETBOX_TOKEN", "sees nothing")
	c.expect(sync, "", "error: NetBox no longer lists 2 of its 2 lines")
	c.expect("inventory export --address 192.0.2.1", "", ",192.0.2.1,,netbox,dcim/devices/1,x96752755b98a4ae2\n")
	t.Setenv("NETBOX_TOKEN", "slips")
	c.expect(sync+" --column node=olt", "", "error: ")
	c.expect("inventory export --line line-1", "", ",192.0.2.9,")
}

func TestASyncThatWouldEmptyManyPlacesStillGivesAddresses(t *testing.T) {
	c := newTerminal(t)
	netbox := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var devices []byte
		for id := 1; id < 250; id++ {
			devices = fmt.Appendf(devices, `,{"id":%d,"name":"line-%[1]d","olt":null,"primary_ip":{"address":"192.0.2.%[1]d/24"}}`, id)
		}
		fmt.Fprintf(w, `{"next":null,"results":[%s]}`, devices[1:])
	}))
	defer netbox.Close()
	t.Setenv("NETBOX_TOKEN", "secret")
	c.expect("inventory netbox "+netbox.URL+"/api/dcim/devices/ --column node=olt", "", "error: it takes away the region, node or port")
	c.expect("inventory export --line line-1", "", ",192.0.2.1,")
}
