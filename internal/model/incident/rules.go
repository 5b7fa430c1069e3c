package incident

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/quorvet/quorvet/internal/model/facts"
)

// Rules are the part of a Policy that a carrier writes. docs/policy.md explains each key. The zero value changes nothing.
type Rules struct {
	Page []PageRule
	// TicketAfter is how long a single line must be down for a ticket.
	TicketAfter time.Duration
	// AlertLabels are the labels of the inventory that Alertmanager gets.
	AlertLabels []string
}

// A PageRule is a further reason to page. It has either a Label or By.
type PageRule struct {
	// Label pages for so many Lines that have it.
	Label facts.Label
	// By pages for so many Lines that have one value of this label, if they are a Share of all that do.
	By    string
	Share float64
	Lines int
}

const (
	// MaxRulesSize bounds their text, in bytes.
	MaxRulesSize = 64 << 10
	// LongestWait bounds TicketAfter, and a silence's UpTo.
	LongestWait     = 24 * time.Hour
	mostPageRules   = 64
	mostAlertLabels = 16
)

// These are the keys as they are written. Their types' names are in the decoder's messages.
type (
	policyFile struct {
		Version     int        `yaml:"version"`
		Page        []pageKeys `yaml:"page"`
		TicketAfter string     `yaml:"ticket_after"`
		AlertLabels []string   `yaml:"alert_labels"`
	}
	pageKeys struct {
		Label string `yaml:"label"`
		By    string `yaml:"by"`
		Share string `yaml:"share"`
		Lines string `yaml:"lines"`
	}
)

// ParseRules reads a policy's YAML. Its errors name the key.
func ParseRules(text []byte) (r Rules, err error) {
	if len(text) > MaxRulesSize {
		return r, fmt.Errorf("a policy must fit in %d bytes", MaxRulesSize)
	}
	file, err := decodePolicy(text)
	if err != nil {
		return r, err
	}
	if file.Version != 0 && file.Version != 1 {
		return r, fmt.Errorf("version is %d: this program reads version 1", file.Version)
	}
	if file.TicketAfter != "" {
		r.TicketAfter, err = time.ParseDuration(file.TicketAfter)
		if err != nil || r.TicketAfter < 0 || r.TicketAfter > LongestWait {
			return Rules{}, fmt.Errorf("ticket_after is %.60q: use a time of up to 24h, such as 5m", file.TicketAfter)
		}
	}
	if len(file.Page) > mostPageRules {
		return Rules{}, fmt.Errorf("page has over %d rules", mostPageRules)
	}
	for n, keys := range file.Page {
		rule, err := keys.rule()
		if err != nil {
			return Rules{}, fmt.Errorf("page, rule %d: %w", n+1, err)
		}
		r.Page = append(r.Page, rule)
	}
	if r.AlertLabels, err = parseAlertLabels(file.AlertLabels); err != nil {
		return Rules{}, fmt.Errorf("alert_labels: %w", err)
	}
	return r, nil
}

func decodePolicy(text []byte) (file policyFile, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err = decoder.Decode(&file); errors.Is(err, io.EOF) {
		return file, nil
	} else if err != nil {
		return file, withKeys(err, text)
	}
	for err == nil {
		var more any
		if err = decoder.Decode(&more); more != nil {
			return file, errors.New("a second document begins: join it to the first")
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return file, err
}

// withKeys quotes the line of the first value that has the wrong form, since the decoder gives only its number.
func withKeys(err error, text []byte) error {
	wrong, is := errors.AsType[*yaml.TypeError](err)
	if !is {
		return err
	}
	var number int
	_, unnumbered := fmt.Sscanf(wrong.Errors[0], "line %d:", &number)
	lines := strings.Split(string(text), "\n")
	if unnumbered != nil || number < 1 || number > len(lines) {
		return err
	}
	return fmt.Errorf("%s, at %.100q: the keys are page, ticket_after and alert_labels, and page is a list of rules with label or by, share and lines",
		wrong.Errors[0], strings.TrimSpace(lines[number-1]))
}

func (k pageKeys) rule() (r PageRule, err error) {
	r.Lines = 1
	if k.Lines != "" {
		if r.Lines, err = strconv.Atoi(k.Lines); err != nil || r.Lines < 1 {
			return r, fmt.Errorf("lines is %.60q: use a whole number from 1", k.Lines)
		}
	}
	switch {
	case (k.Label == "") == (k.By == ""):
		return r, errors.New("give either label or by")
	case k.Label != "" && k.Share != "":
		return r, errors.New("share goes with by, and not with label")
	case k.Label != "":
		if r.Label, err = ParseLabel(k.Label); err != nil {
			err = fmt.Errorf("label: %w", err)
		}
		return r, err
	case k.Share == "" && k.Lines == "":
		return r, errors.New("by needs a share, or lines, or both")
	}
	if r.By, err = facts.LabelName(k.By); err != nil {
		return r, fmt.Errorf("by: %w", err)
	}
	if slices.Contains(placeColumns, r.By) {
		return r, fmt.Errorf("by is %q, which is a place: use a label, such as splitter", r.By)
	}
	if k.Share != "" {
		number, isPercent := strings.CutSuffix(k.Share, "%")
		percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if err != nil || !isPercent || !(percent > 0 && percent <= 100) {
			return r, fmt.Errorf("share is %.60q: use a percentage up to 100%%, such as 75%%", k.Share)
		}
		r.Share = percent / 100
	}
	return r, nil
}

// placeColumns are the inventory's columns that are no labels.
var placeColumns = []string{"line", "region", "node", "port", "address"}

// ParseLabel reads NAME=VALUE, and spells both as the inventory does.
func ParseLabel(text string) (facts.Label, error) {
	column, value, _ := strings.Cut(text, "=")
	if strings.TrimSpace(value) == "" {
		return facts.Label{}, fmt.Errorf("%.60q is not NAME=VALUE", text)
	}
	name, err := facts.LabelName(column)
	if err != nil {
		return facts.Label{}, err
	}
	if slices.Contains(placeColumns, name) {
		return facts.Label{}, fmt.Errorf("%s is no label", name)
	}
	return facts.NewLabel(name, value)
}

// alertLabelName is what every version of Alertmanager takes.
var alertLabelName = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)

// ownAlertLabels are those that every alert may have already.
var ownAlertLabels = []string{"alertname", "cluster", "severity", "incident", "page", "cause"}

func parseAlertLabels(columns []string) (names []string, _ error) {
	if len(columns) > mostAlertLabels {
		return nil, fmt.Errorf("there are over %d", mostAlertLabels)
	}
	for _, column := range columns {
		name, err := facts.LabelName(column)
		switch {
		case err != nil:
			return nil, err
		case !alertLabelName.MatchString(name):
			return nil, fmt.Errorf("Alertmanager would refuse %q: use the letters a to z, digits and _", name) //nolint:staticcheck // It is a name.
		case slices.Contains(ownAlertLabels, name), slices.Contains(placeColumns, name):
			return nil, fmt.Errorf("%q is one of Quorvet's own, and no label of the inventory", name)
		}
		names = append(names, name)
	}
	return names, nil
}

// UnknownLabels returns those that the rules name, and no line has. One that lines have only with other values is given as NAME=VALUE.
func (r Rules) UnknownLabels(labels *facts.Table) []string {
	names := slices.Clone(r.AlertLabels)
	for _, rule := range r.Page {
		names = append(names, rule.name())
	}
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(labels.LabelNames(), name) })
	for _, label := range r.unmetLabels(labels) {
		names = append(names, label.Name+"="+label.Value)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// unmetLabels returns the rules' labels whose names some lines have, but none with that value. It reads the table once at most.
func (r Rules) unmetLabels(labels *facts.Table) (unmet []facts.Label) {
	for _, rule := range r.Page {
		if slices.Contains(labels.LabelNames(), rule.Label.Name) {
			unmet = append(unmet, rule.Label)
		}
	}
	for had := range labels.EveryLabel {
		unmet = slices.DeleteFunc(unmet, func(l facts.Label) bool { return l.Name == had.Name && strings.EqualFold(l.Value, had.Value) })
		if len(unmet) == 0 {
			break
		}
	}
	return unmet
}

func (r PageRule) name() string { return r.By + r.Label.Name }
