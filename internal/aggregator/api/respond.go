package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/model/state"
)

const jsonType = "application/json"

// sender is an answer that writes itself.
type sender interface{ send(http.ResponseWriter) }

var errRecovering = unavailable("this aggregator is recovering")

func refuse(code int, format string, args ...any) *client.Error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func unavailable(reason string) error { return refuse(http.StatusServiceUnavailable, "%s", reason) }

// unconfirmed answers for a change that has failed, and not by a refusal of the state's.
func unconfirmed(err error) *client.Error {
	if errors.Is(err, admin.ErrNoRoom) {
		return refuse(http.StatusServiceUnavailable, "%v", err)
	}
	return refuse(http.StatusGatewayTimeout, "the change may or may not have been committed: %v", err)
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[state.Refusal](err)
	return refused
}

// refusal turns a handler's error into its answer. An error that no handler
// chose is this replica's own trouble, so the caller is sent to another.
func (s *server) refusal(c *call, err error) *client.Error {
	if chosen, ok := errors.AsType[*client.Error](err); ok {
		return chosen
	}
	if errors.Is(err, state.ErrOvertaken) {
		return refuse(http.StatusPreconditionFailed, "%v", err)
	}
	if errors.Is(err, state.ErrLost) {
		return refuse(http.StatusGone, "%v", err)
	}
	if isRefusal(err) {
		return refuse(http.StatusConflict, "%v", err)
	}
	if c.Context().Err() == nil {
		s.Logger.Warn("request failed", "route", c.Pattern, "error", err)
	}
	if c.changes() { // A 503 would say that nothing was changed.
		return unconfirmed(err)
	}
	return refuse(http.StatusServiceUnavailable, "this aggregator cannot answer: %v", err)
}

func respond(w http.ResponseWriter, answer any) {
	header := w.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	encodeAnswer(answer).send(w)
}

// encodeAnswer makes JSON of anything but a sender.
func encodeAnswer(answer any) sender {
	if s, ok := answer.(sender); ok {
		return s
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(answer); err != nil {
		return encodeAnswer(refuse(http.StatusInternalServerError, "the answer cannot be written as JSON: %v", err))
	}
	if refusal, ok := answer.(*client.Error); ok {
		return jsonAnswer{refusal.Code, text.Bytes()}
	}
	return jsonAnswer{http.StatusOK, text.Bytes()}
}

type jsonAnswer struct {
	code int
	text []byte
}

func (a jsonAnswer) held() int { return len(a.text) }

func (a jsonAnswer) send(w http.ResponseWriter) {
	header := w.Header()
	header.Set("Content-Type", jsonType)
	allow(w, partTimeout)
	switch a.code {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", `Bearer realm="quorvet"`)
	case http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	}
	w.WriteHeader(a.code)
	_, _ = w.Write(a.text) // It fails only if the caller has gone.
}

func noSuchPath(w http.ResponseWriter, _ *http.Request) {
	respond(w, refuse(http.StatusNotFound, "there is no such path: see /v1/openapi.yaml"))
}

func wrongMethod(allowed []string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Allow", strings.Join(allowed, ", "))
		respond(w, refuse(http.StatusMethodNotAllowed, "this path takes %s", strings.Join(allowed, " or ")))
	}
}
