package netbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// pageSize is NetBox's default MAX_PAGE_SIZE. A server with a smaller one sends fewer.
	pageSize = 1000
	// requestTimeout and maxAnswer bound one page.
	requestTimeout = 2 * time.Minute
	maxAnswer      = 256 << 20
)

// An object is one of NetBox's, as JSON.
type object = map[string]any

// A reading is one pass over a list.
type reading struct {
	list  *url.URL
	token string
	// related holds the whole form of the objects that others refer to, by URL.
	related map[string]object
}

// A redirect may be to a page for logging in, and would take the token elsewhere.
var web = &http.Client{Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func newReading(list, token string) (*reading, error) {
	parsed, err := url.Parse(list)
	if err != nil || parsed.Host == "" || !strings.Contains(parsed.Path, "/api/") {
		return nil, errors.New("give the URL of a list in NetBox's API, such as https://netbox.example/api/dcim/devices/?role=cpe")
	}
	parsed.Path = strings.TrimSuffix(parsed.Path, "/") + "/"
	return &reading{list: parsed, token: token, related: map[string]object{}}, nil
}

func (r *reading) get(ctx context.Context, address url.URL, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return err
	}
	if request.Header.Set("Accept", "application/json"); strings.HasPrefix(r.token, "nbt_") {
		request.Header.Set("Authorization", "Bearer "+r.token)
	} else if r.token != "" {
		request.Header.Set("Authorization", "Token "+r.token)
	}
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		detail, _ := io.ReadAll(io.LimitReader(response.Body, 200)) // The status says enough without it.
		return fmt.Errorf("%s answered %s %q", address.Redacted(), response.Status, detail)
	}
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxAnswer))
	decoder.UseNumber()
	if err := decoder.Decode(answer); err != nil {
		return fmt.Errorf("%s did not answer with NetBox's JSON: %w", address.Redacted(), err)
	}
	return nil
}

// each visits the list's objects. It asks for each page by the last id so far, and not by the offset in NetBox's
// link to the next. An object that is deleted meanwhile would shift that, and a line would be missed and retired.
func (r *reading) each(ctx context.Context, visit func(id int64, o object) error) error {
	address, query := *r.list, r.list.Query()
	query.Del("offset")
	query.Del("start")
	query.Set("ordering", "id")
	query.Set("limit", fmt.Sprint(pageSize))
	// The URL may have that filter itself.
	last, err := strconv.ParseInt(cmp.Or(strings.Join(query["id__gt"], ","), "0"), 10, 64)
	if err != nil {
		return fmt.Errorf("the filter id__gt must be one whole number, not %q", query["id__gt"])
	}
	for {
		var page struct {
			Next    string   `json:"next"`
			Results []object `json:"results"`
		}
		query.Set("id__gt", fmt.Sprint(last))
		address.RawQuery = query.Encode()
		if err := r.get(ctx, address, &page); err != nil {
			return err
		}
		if page.Results == nil || len(page.Results) == 0 && page.Next != "" {
			return fmt.Errorf("%s is not a list", address.Redacted())
		}
		for _, o := range page.Results {
			number, _ := o["id"].(json.Number)
			id, err := number.Int64()
			if err != nil || id <= last {
				return fmt.Errorf("%s does not list its objects by ascending id", address.Redacted())
			}
			if err := visit(id, o); err != nil {
				return err
			}
			last = id
		}
		if page.Next == "" {
			return nil
		}
	}
}

var errNoField = errors.New("NetBox's objects have no field")

// field follows a path such as site.region.name. It gives "" if any step is null.
func (r *reading) field(ctx context.Context, o object, path string) (string, error) {
	var value any = o
	for depth, name := range strings.Split(path, ".") {
		if value == nil {
			break
		}
		holder, _ := value.(object)
		link, linked := holder["url"].(string)
		if _, has := holder[name]; !has && linked && depth > 0 {
			var err error
			if holder, err = r.whole(ctx, link); err != nil {
				return "", err
			}
		}
		var has bool
		if value, has = holder[name]; !has {
			return "", fmt.Errorf("%w %q, as in %q", errNoField, name, path)
		}
	}
	switch value.(type) {
	case nil:
		return "", nil
	case object, []any:
		return "", fmt.Errorf("NetBox's field %q is not text or a number: name a field inside it, such as %s.name", path, path)
	}
	return fmt.Sprint(value), nil
}

// whole fetches a related object, of which a list shows only a few fields. It asks the list's own server,
// since NetBox behind a proxy may name another in its links.
func (r *reading) whole(ctx context.Context, link string) (o object, err error) {
	if o = r.related[link]; o == nil {
		root, _, _ := strings.Cut(r.list.Path, "/api/")
		_, rest, _ := strings.Cut(link, "/api/")
		address := *r.list
		address.Path, address.RawQuery = root+"/api/"+rest, ""
		err = r.get(ctx, address, &o)
		r.related[link] = o
	}
	return o, err
}
