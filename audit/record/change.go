package record

import "net/http"

// Kind is what an operator asked for.
type Kind string

// The changes.
const (
	Note        Kind = "note"
	Acknowledge Kind = "acknowledge"
	Silence     Kind = "silence"
	Lift        Kind = "lift"
	RevokeToken Kind = "revoke-token"

	// Retain has no subject.
	Retain Kind = "retain"

	// EditLines has a serial number as its subject.
	EditLines Kind = "edit"

	// These have a collector as their subject.
	Quarantine Kind = "quarantine"
	Release    Kind = "release"
	Revoke     Kind = "revoke"
	// Unseat ends when another collector has taken the subject's seat.
	Unseat Kind = "unseat"

	// These end when the cluster says that their last step has taken effect.
	Rotate   Kind = "rotate"
	Evacuate Kind = "evacuate"
	Enrol    Kind = "enrol"
	Widen    Kind = "widen"
)

// Key names a change. Every attempt at it has the same.
type Key struct {
	Kind    Kind   `json:"kind"`
	Subject string `json:"subject"`
}

// Change is one attempt at a change.
type Change struct {
	Key
	Began Time `json:"began"`
	Ended Time `json:"ended"`
	// Code is the answer's status, or 0 if there was none.
	Code int `json:"code"`
}

// Confirmed reports whether the cluster said that it made the change.
func (c Change) Confirmed() bool { return c.Code/100 == 2 }

// Refused reports whether the cluster said that it changed nothing.
func (c Change) Refused() bool { return c.Code/100 == 4 || c.Code == http.StatusServiceUnavailable }

// Look is one replica's answer to whether a change has been made.
type Look struct {
	Key
	Replica int  `json:"replica"`
	Began   Time `json:"began"`
	Ended   Time `json:"ended"`
	// Count is how many times the answer shows it.
	Count int `json:"count"`
	// Contradicts says that an incident and its history disagree on whether it is acknowledged.
	Contradicts bool `json:"contradicts,omitempty"`
}

// Setting is an attempt to set a value that later attempts replace, or a reading of it.
type Setting struct {
	Change
	Value string `json:"value"`
	Read  bool   `json:"read,omitempty"`
}

// Task is a change of many steps, from when the cluster took it until it was done or the recorder ended.
type Task struct {
	What  string `json:"what"`
	Began Time   `json:"began"`
	Ended Time   `json:"ended"`
}
