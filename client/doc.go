// Package client reads and operates a Quorvet cluster over its HTTPS API.
//
// A Client asks one aggregator at a time and moves to the others when that one
// fails, stalls or cannot know the answer. Windows never change once decided,
// so it does not matter which replica answers.
//
// docs/api.md defines the digests, and the schema CompactSet in /v1/openapi.yaml the form in which a Client reads sets.
package client
