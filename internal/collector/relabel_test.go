package collector

import (
	"cmp"
	"os"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/quorvet/quorvet/internal/support/must"
)

// A relabelling is one of Prometheus's rules, of the actions replace and drop.
type relabelling struct {
	Sources                    []string `yaml:"source_labels"`
	Target                     string   `yaml:"target_label"`
	Regex, Replacement, Action string
}

// relabel returns nil if the labels are dropped.
func relabel(labels map[string]string, rules []relabelling) map[string]string {
	for _, rule := range rules {
		var values []string
		for _, name := range rule.Sources {
			values = append(values, labels[name])
		}
		value, pattern := strings.Join(values, ";"), regexp.MustCompile("^(?:"+cmp.Or(rule.Regex, "(.*)")+")$")
		switch {
		case !pattern.MatchString(value):
		case rule.Action == "drop":
			return nil
		default:
			labels[rule.Target] = pattern.ReplaceAllString(value, cmp.Or(rule.Replacement, "$1"))
		}
	}
	return labels
}

func TestTheShippedFeedPingsBareAddressesAndSaysWhetherItCould(t *testing.T) {
	var shipped struct {
		Jobs []struct {
			Targets []relabelling `yaml:"relabel_configs"`
			Metrics []relabelling `yaml:"metric_relabel_configs"`
		} `yaml:"scrape_configs"`
	}
	must.Do(yaml.Unmarshal(must.Get(os.ReadFile("../../deploy/prometheus/feed.yml")), &shipped))
	for address, want := range map[string]string{
		"192.0.2.1": "192.0.2.1", "192.0.2.1:80": "192.0.2.1", "2001:db8::1:80": "2001:db8::1:80", "[2001:db8::1]:80": "2001:db8::1", "olt4:7": "olt4:7",
	} {
		if got := relabel(map[string]string{"__address__": address}, shipped.Jobs[0].Targets)["__param_target"]; got != want {
			t.Errorf("the target for %s is %s, want %s", address, got, want)
		}
	}
	for series, want := range map[[2]string]string{
		{"probe_success"}: "probe_success", {"probe_icmp_duration_seconds", "setup"}: "probe_icmp_setup_seconds",
		{"probe_icmp_duration_seconds", "rtt"}: "", {"probe_icmp_reply_hop_limit"}: "", {"probe_ip_protocol"}: "",
	} {
		if got := relabel(map[string]string{"__name__": series[0], "phase": series[1]}, shipped.Jobs[0].Metrics)["__name__"]; got != want {
			t.Errorf("%v is sent as %q, want %q", series, got, want)
		}
	}
}
