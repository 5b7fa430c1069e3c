package folder

import (
	"fmt"
	"strings"
	"testing"
)

func TestVotersAreSpreadAndAWeakLayoutIsNamed(t *testing.T) {
	const loss, restart = "Losing the site a stops", "While the site a is lost"
	for _, c := range []struct {
		sites          string
		voters         int
		votes, warning string
	}{
		{"aaabbbccc", 9, "vvvvvvvvv", ""},
		{"aaabbbccc", 0, "vv.vv.v..", restart},
		{"aaabbbccc", 7, "vvvvv.vv.", restart},
		{"aaabbbccc", 3, "v..v..v..", restart},
		{"aaabbbccc", 4, "vv.v..v..", loss},
		{"abcde", 0, "vvvvv", ""},
		{"aaaabc", 0, "vvv.vv", loss},
		{"aaabb", 0, "vvvvv", loss},
		{"a", 0, "v", loss},
	} {
		var addresses []string
		for i, site := range c.sites {
			addresses = append(addresses, fmt.Sprintf(" [::1]:%d @ %c", 7400+i, site))
		}
		layout, err := NewLayout(addresses, c.voters)
		votes := ""
		for _, member := range layout {
			votes += map[bool]string{true: "v", false: "."}[member.Voter]
		}
		warning, grave := layout.Weakness()
		if err != nil || votes != c.votes || !strings.HasPrefix(warning, c.warning) || (warning == "") != (c.warning == "") || grave != (c.warning == loss) {
			t.Errorf("%d voters of %s: got %s, %q, %v", c.voters, c.sites, votes, warning, err)
		}
	}
}

func TestALayoutThatIsMistypedIsRefused(t *testing.T) {
	for list, cause := range map[string]string{
		"a:1@x,b:1": "b:1 has no site", "a:1@,b:1@": "a site's name", "a:1@x@y,b:1@x": "a site's name", "x@a:1,y@b:1": "not HOST:PORT",
		"a:1@Leeds,b:1@leeds": "only in case", "a:1@K\u00f6ln,b:1@Ko\u0308ln": "Unicode form", "a:1@=1+1,b:1@x": "a site's name", "a:1": "from 1 to 1",
	} {
		if _, err := NewLayout(strings.Split(list, ","), 2); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", list, err, cause)
		}
	}
}
