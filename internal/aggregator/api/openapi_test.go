package api_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

var specification = sync.OnceValues(func() (*openapi3.T, error) { return openapi3.NewLoader().LoadFromFile("openapi.yaml") })

func TestOpenAPIListsEveryRouteWithItsRole(t *testing.T) {
	spec := must.Get(specification())
	if err := spec.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	routes := api.Routes()
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			name, tag := method+" "+path, operation.Tags[0]
			if routes[name] != tag && tag != "collector" { // Package ingest serves collectors.
				t.Errorf("%s is tagged %q, and routed for %q", name, tag, routes[name])
			}
			delete(routes, name)
		}
	}
	for name := range routes {
		t.Errorf("%s is not in openapi.yaml", name)
	}
}

// start returns a cluster whose plain JSON answers are all held to openapi.yaml.
func start(t *testing.T, options apitest.Options) *apitest.Cluster {
	t.Helper()
	spec := must.Get(specification())
	options.Wrap = func(handler http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer := &tee{ResponseWriter: w, code: http.StatusOK}
			handler.ServeHTTP(answer, r)
			method, path, routed := strings.Cut(r.Pattern, " ")
			if !routed || r.Context().Err() != nil || w.Header().Get("Content-Type") != "application/json" || w.Header().Get("Content-Encoding") != "" {
				return
			}
			if err := answer.conforms(spec.Paths.Value(path).GetOperation(method)); err != nil {
				t.Errorf("%s answered %d, not as openapi.yaml says: %v", r.Pattern, answer.code, err)
			}
		})
	}
	return apitest.New(t, options)
}

// tee keeps a copy of an answer.
type tee struct {
	http.ResponseWriter
	code int
	body bytes.Buffer
}

func (t *tee) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t *tee) WriteHeader(code int) {
	t.code = code
	t.ResponseWriter.WriteHeader(code)
}

func (t *tee) Write(p []byte) (int, error) {
	t.body.Write(p)
	return t.ResponseWriter.Write(p)
}

func (t *tee) conforms(operation *openapi3.Operation) error {
	response := operation.Responses.Status(t.code)
	if response == nil {
		response = operation.Responses.Default()
	}
	var value any
	if err := json.Unmarshal(t.body.Bytes(), &value); err != nil {
		return err
	}
	return response.Value.Content.Get("application/json").Schema.Value.VisitJSON(value)
}

func TestOpenAPIHasEveryFieldOfAnAssignment(t *testing.T) {
	schemas := must.Get(specification()).Components.Schemas
	for name, test := range map[string]struct {
		of     reflect.Type
		schema *openapi3.Schema
	}{
		"Duty":       {reflect.TypeFor[wire.Duty](), schemas["Duty"].Value},
		"Assignment": {reflect.TypeFor[wire.Assignment](), schemas["Assignment"].Value.AllOf[1].Value},
	} {
		for field := range test.of.Fields() {
			if member, _, _ := strings.Cut(field.Tag.Get("json"), ","); member != "" && test.schema.Properties[member] == nil {
				t.Errorf("%s lacks %s", name, member)
			}
		}
	}
}
