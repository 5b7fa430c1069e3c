package signon

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

const example = `issuer: https://id.test/realms/carrier
client_id: quorvet
consoles: [https://quorvet.test:7400/]
roles:
  operator: [admins]
`

func TestAFileFromWindowsReadsAsACleanOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sign-on.yaml")
	must.Do(os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(example, "\n", "\r\n")), 0o600))
	if got := must.Get(Load(path)).config; !reflect.DeepEqual(got, must.Get(parse([]byte(example)))) {
		t.Errorf("%+v", got)
	}
}

func TestBadSettingsAreRefusedWithTheirCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sign-on.yaml")
	for text, says := range map[string]string{
		"": "issuer must be",
		strings.Replace(example, "https://id", "http://id", 1):  "https://",
		strings.Replace(example, "client_id", "client", 1):      "field client not found",
		strings.Replace(example, "operator", "admin", 1):        `"admin" is no role`,
		strings.Replace(example, "operator", "aggregator", 1):   "is no role",
		strings.Replace(example, "  operator: [admins]", "", 1): "at least one role",
		strings.Replace(example, "7400/", "7400/callback", 1):   "no path",
		example + "valid_for: 900h":                             "168h",
		example + "ca: absent.pem":                              "absent.pem",
		example + "ca: sign-on.yaml":                            "no PEM certificate",
	} {
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("want %q, and got: %v", says, err)
		}
	}
}

func FuzzOnlyAListedGroupGivesARole(f *testing.F) {
	f.Add("groups", `{"email": "bo", "groups": ["admins", 1, null]}`)
	f.Add("a.b", `{"email": "bo", "a": {"b": {"sales": 1}}, "_claim_names": []}`)
	f.Fuzz(func(t *testing.T, claim, text string) {
		settings := must.Get(parse([]byte(example)))
		settings.GroupsClaim = claim
		var said claims
		_ = json.Unmarshal([]byte(text), &said)
		if person, err := settings.person("", said); err == nil && (person.Name == "" || !slices.Contains(strings.Split(string(must.Get(json.Marshal(said))), `"`), "admins")) {
			t.Errorf("%+v", person)
		}
	})
}
