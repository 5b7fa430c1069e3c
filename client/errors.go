package client

import (
	"errors"
	"net/http"
	"strings"
)

// The outcomes that callers tell apart, with errors.Is.
var (
	// ErrNotFound means that the window is not decided yet, or that there is no such thing.
	ErrNotFound = errors.New("not found")
	// ErrGone means that the window is before the cluster's first, has expired or was lost.
	ErrGone = errors.New("gone")
	// ErrDenied means that the token is not valid, or that its role may not do this.
	ErrDenied = errors.New("denied")
	// ErrConflict means that the cluster's state forbids the change, or that it must be confirmed.
	ErrConflict = errors.New("conflict")
	// ErrUnavailable means that no replica could answer. Nothing was changed.
	ErrUnavailable = errors.New("no aggregator can answer")
	// ErrUncertain means that a change was sent, and may or may not have been committed.
	ErrUncertain = errors.New("the change may or may not have been committed")
)

// Error is an aggregator's refusal. It is also the body of every answer that is not 2xx.
type Error struct {
	// Code is the HTTP status.
	Code    int    `json:"-"`
	Message string `json:"error"`
	// Next, with ErrGone, is the first later window or event that can be asked for.
	Next int64 `json:"next,omitempty"`
	// Backlog, with ErrNotFound for a missed window's late list, has the missed windows whose lists are open.
	// Of over 4,096, it has that many in a row, which include the one that was asked for.
	Backlog []int64 `json:"backlog,omitempty"`
	// BlindLines, with ErrConflict, is how many lines a quarantine would blind.
	BlindLines int `json:"blind_lines,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Is maps the status to the package's sentinel errors.
func (e *Error) Is(target error) bool {
	switch e.Code {
	case http.StatusNotFound:
		return target == ErrNotFound
	case http.StatusGone:
		return target == ErrGone
	case http.StatusUnauthorized, http.StatusForbidden:
		return target == ErrDenied
	case http.StatusConflict, http.StatusPreconditionFailed:
		return target == ErrConflict
	case http.StatusServiceUnavailable:
		return target == ErrUnavailable
	case http.StatusGatewayTimeout:
		return target == ErrUncertain
	}
	return false
}

// refused reports whether err is an answer that every replica would give.
func refused(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.Code < http.StatusInternalServerError && !refusedLocally(err)
}

// refusedLocally reports whether err is a refusal that one machine's own key file or program may explain.
func refusedLocally(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && (refusal.Code == http.StatusUnauthorized || refusal.Code == http.StatusNotFound && strings.HasPrefix(refusal.Message, "there is no such path"))
}
