package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// InventoryEdit adds, changes and retires lines: all of them, or none. It is safe to repeat.
type InventoryEdit struct {
	Put LinePuts `json:"put,omitempty"`
	// Retire names lines. One that has retired already is passed over.
	Retire []string `json:"retire,omitempty"`
	DryRun bool     `json:"dry_run,omitempty"`
	// KnownOnly passes over a put of a line that is unknown or retired, which would otherwise add it. A feed of leases sets it.
	KnownOnly bool `json:"known_only,omitempty"`
	// AcceptRisks goes ahead with an edit whose result lists risks.
	AcceptRisks bool `json:"accept_risks,omitempty"`
}

// LinePuts are the rows of an edit.
type LinePuts []LinePut

// UnmarshalJSON stops at the first wrong row, and gives its number.
func (rows *LinePuts) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if first, err := decoder.Token(); err != nil || first != nil && first != json.Delim('[') {
		return errors.New("put must be a list")
	}
	for *rows = nil; decoder.More(); {
		var row LinePut
		if err := decoder.Decode(&row); err != nil {
			return fmt.Errorf("put %d: %w", len(*rows)+1, err)
		}
		*rows = append(*rows, row)
	}
	return nil
}

// LinePut says what a line is to be. A field that is nil, or a label that is not named, is left alone.
// One that is empty or 0 is removed.
type LinePut struct {
	Line   string  `json:"line"`
	Region *string `json:"region,omitempty"`
	Node   *string `json:"node,omitempty"`
	Port   *string `json:"port,omitempty"`
	// Address is IP or IP:PORT.
	Address *string `json:"address,omitempty"`
	// AddressSince is when the line got its address, in RFC 3339. Of two lines that list one address, it shows which has it now.
	AddressSince string `json:"address_since,omitempty"`
	// PingLimit is the pings a second that the line's modem answers.
	PingLimit *float64          `json:"ping_limit,omitempty"`
	Labels    map[string]string `json:"labels,omitempty"`
	// ExportStamp is that column of an export. With it, overwriting what has been edited since is a risk.
	ExportStamp string `json:"export_stamp,omitempty"`
}

// UnmarshalJSON takes null for an empty value, and any further member for a label, as a file's further column is.
func (p *LinePut) UnmarshalJSON(text []byte) error {
	return p.UnmarshalJSONFrom(jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)))
}

// UnmarshalJSONFrom is UnmarshalJSON for the next value of a stream.
func (p *LinePut) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if first, err := in.ReadToken(); err != nil || first.Kind() != '{' {
		return errors.New("it must be an object")
	}
	*p = LinePut{}
	var wrong error
	var wrongName string
	err := eachMember(in, func(name string) {
		if err := p.take(name, in); err != nil && wrong == nil { // The line may be named later.
			wrong, wrongName = err, name
		}
	})
	switch {
	case err != nil:
		return err
	case wrongName == "line":
		return fmt.Errorf("its line %w", wrong)
	case p.Line == "": // Refused at once, since millions of empty puts fit in a request.
		return errors.New("it names no line")
	case wrong != nil:
		return fmt.Errorf("line %.60q: %.60s %w", p.Line, wrongName, wrong)
	}
	return nil
}

// eachMember reads the rest of an object that has been opened. visit reads a member's value.
func eachMember(in *jsontext.Decoder, visit func(name string)) error {
	for {
		name, err := in.ReadToken()
		if err != nil || name.Kind() == '}' {
			return err
		}
		visit(name.String())
	}
}

func (p *LinePut) take(name string, in *jsontext.Decoder) error {
	if name == "labels" && in.PeekKind() == '{' {
		return p.takeLabels(in)
	}
	noLabels := name == "labels" && in.PeekKind() == 'n'
	text, err := readCell(in)
	if err != nil || noLabels {
		return err
	}
	switch name {
	case "line":
		p.Line = text
	case "region":
		p.Region = new(text)
	case "node":
		p.Node = new(text)
	case "port":
		p.Port = new(text)
	case "address":
		p.Address = new(text)
	case "address_since":
		p.AddressSince = text
	case "export_stamp":
		p.ExportStamp = text
	case "ping_limit":
		pings, err := strconv.ParseFloat(cmp.Or(text, "0"), 64)
		if p.PingLimit = &pings; err != nil {
			return errors.New("must be a number")
		}
	default:
		return p.label(name, text)
	}
	return nil
}

func (p *LinePut) takeLabels(in *jsontext.Decoder) error {
	_, wrong := in.ReadToken()
	err := eachMember(in, func(name string) {
		text, err := readCell(in)
		wrong = cmp.Or(wrong, err, p.label(name, text))
	})
	return cmp.Or(err, wrong)
}

func (p *LinePut) label(name, value string) error {
	if _, twice := p.Labels[name]; twice {
		return errors.New("gives a label twice")
	}
	if p.Labels == nil {
		p.Labels = map[string]string{}
	}
	p.Labels[name] = value
	return nil
}

// readCell returns a JSON string, number, boolean or null as text.
func readCell(in *jsontext.Decoder) (string, error) {
	if kind := in.PeekKind(); kind == '{' || kind == '[' {
		return "", cmp.Or(in.SkipValue(), errors.New("must be text or a number"))
	}
	token, err := in.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return "", err
	}
	return token.String(), nil
}

// InventoryResult is what an edit did, or would do.
type InventoryResult struct {
	Added   Names `json:"added"`
	Changed Names `json:"changed"`
	Retired Names `json:"retired"`
	// Unchanged counts the lines that were as the edit says already.
	Unchanged int `json:"unchanged"`
	// Epoch and FirstWindow are where lines are added, retired or given another place. Facts change at once.
	Epoch       uint64 `json:"epoch,omitempty"`
	FirstWindow int64  `json:"first_window,omitempty"`
	// Unknown are the lines that KnownOnly passed over, and those that a newer edit has retired.
	Unknown Names `json:"unknown,omitzero"`
	// Returned are those of Added that had been retired. They are judged by their old baselines.
	Returned Names `json:"returned,omitzero"`
	// Displaced are the lines that it leaves blind, since other lines were given their addresses later.
	Displaced Names `json:"displaced,omitzero"`
	// NewLabels are names that no line had before. One may be a misspelt column.
	NewLabels []string `json:"new_labels,omitempty"`
	Risks     []string `json:"risks,omitempty"`
}

// Line is one line of the inventory.
type Line struct {
	Line      string            `json:"line"`
	Region    string            `json:"region,omitempty"`
	Node      string            `json:"node,omitempty"`
	Port      string            `json:"port,omitempty"`
	Address   string            `json:"address,omitempty"`
	PingLimit float64           `json:"ping_limit,omitempty"`
	Labels    map[string]string `json:"labels,omitempty"`
	// AddressTakenBy names the line that was given this one's address later, which leaves this one blind.
	AddressTakenBy string `json:"address_taken_by,omitempty"`
	// AddressShared says that other lines were given its address with it, so probes cannot show that it is well.
	AddressShared bool `json:"address_shared,omitempty"`
	// Exact says that a search was for the whole of its name, its address or one of its labels. Those lines come first.
	Exact bool `json:"exact,omitempty"`
	// Retired lines have the facts that they last had.
	Retired bool `json:"retired,omitempty"`
}

// LineQuery selects the lines that match all of its fields that are set.
type LineQuery struct {
	Line, Region, Node, Port, Address string
	Labels                            map[string]string
	// Search is text that the line's name, place, address or labels contain, in any case.
	Search string
	// Faulty keeps the lines that have alerted, and have not been well for 32 windows since.
	Faulty bool
	// Retired adds the lines that are.
	Retired bool
}

func (q LineQuery) query() url.Values {
	query := url.Values{}
	for name, value := range map[string]string{"line": q.Line, "region": q.Region, "node": q.Node, "port": q.Port, "address": q.Address, "search": q.Search} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if q.Retired {
		query.Set("retired", "true")
	}
	if q.Faulty {
		query.Set("faulty", "true")
	}
	for name, value := range q.Labels {
		query.Add("label", name+"="+value)
	}
	return query
}

const inventoryPath = "/v1/inventory"

// EditInventory needs an editor's token. An edit with a wrong row is refused whole, with an error that names the row.
// One with risks that were not accepted fails with ErrConflict. After ErrUncertain, send it again.
func (c *Client) EditInventory(ctx context.Context, edit InventoryEdit) (InventoryResult, error) {
	var rows PutList
	for i := range edit.Put {
		if err := rows.Add(&edit.Put[i]); err != nil {
			return InventoryResult{}, err
		}
	}
	edit.Put = nil
	return c.EditInventoryWith(ctx, edit, &rows)
}

// sendEdit sends one that is encoded. A long one names one of its lines.
func (c *Client) sendEdit(ctx context.Context, body []byte, long bool, line string) (_ InventoryResult, err error) {
	r := request{method: http.MethodPatch, path: inventoryPath}
	if long {
		r.firstPosition, err = c.markPosition(ctx, line)
	}
	if err == nil {
		// A small edit gives up on a silent replica soon, since a stale address reads as a dead line.
		const patience, perByte = 5 * time.Second, 5 * time.Microsecond
		r.body, r.wait = body, min(adminPatience, patience+time.Duration(len(body))*perByte)
		body, err = c.change(ctx, r)
	}
	return decode[InventoryResult](body, err)
}

// manyPuts take so long that a feed of addresses would overtake their first try, and they would be sent twice.
const manyPuts = 50_000

// markPosition makes an edit that changes nothing, and returns a position from before it. That stands for a large edit's first try.
// Other edits that have seen a later position were then surely sent after it, and it can go before them.
func (c *Client) markPosition(ctx context.Context, line string) (string, error) {
	before, err := get[Position](ctx, c, "/v1/position")
	if err == nil {
		_, err = c.EditInventory(ctx, InventoryEdit{Put: LinePuts{{Line: line}}, KnownOnly: true})
	}
	return before.Position, err
}

// Inventory yields the lines that are not retired, as of the latest edit, in the order in which they were added.
func (c *Client) Inventory(ctx context.Context, query LineQuery) iter.Seq2[Line, error] {
	return list[Line](ctx, c, inventoryPath, query.query())
}

// ExportInventory writes the same lines as CSV, all as of one moment. If it fails, what it has written is only a part.
func (c *Client) ExportInventory(ctx context.Context, w io.Writer, query LineQuery) error {
	answer, err := c.race(ctx, request{method: http.MethodGet, path: inventoryPath + "?" + query.query().Encode(), accept: "text/csv", wait: time.Minute})
	if err != nil {
		return err
	}
	defer answer.Close()
	_, err = io.Copy(w, answer)
	return err
}
