package collector_test

import (
	"os"
	"reflect"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/quorvet/quorvet/internal/support/must"
)

// The SNMP exporter changed its config at 0.23, and refuses the other form. Other tests run the older form in a real exporter.
func TestTheModulesForNewerExportersAreTheSame(t *testing.T) {
	type modules map[string]map[string]any
	for _, name := range []string{"snmp-access", "snmp-exporter"} {
		var older modules
		var newer map[string]modules
		must.Do(yaml.Unmarshal(must.Get(os.ReadFile("../../deploy/prometheus/"+name+".yml")), &older))
		must.Do(yaml.Unmarshal(must.Get(os.ReadFile("../../deploy/prometheus/"+name+"-0.23.yml")), &newer))
		auths := modules{}
		for _, module := range older {
			auths["public_v2"] = map[string]any{"version": module["version"], "community": module["auth"].(map[string]any)["community"]}
			delete(module, "version")
			delete(module, "auth")
		}
		if want := (map[string]modules{"auths": auths, "modules": older}); !reflect.DeepEqual(newer, want) {
			t.Errorf("%s-0.23.yml has\n%v, want\n%v", name, newer, want)
		}
	}
}
