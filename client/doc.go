// Package client reads and operates a Quorvet cluster over its HTTPS API.
//
// A Client asks one aggregator at a time and moves to the others when that one
// fails, stalls or cannot know the answer. Windows never change once decided,
// so it does not matter which replica answers.
//
// # Digests
//
// Each window's digest covers the one before it, so the records form a chain. A digest is the SHA-256 of this text:
//
//	quorvet-window/1 CLUSTER PREVIOUS
//	WINDOW EPOCH STATUS LATENCY_MS ALERT_COUNT BLIND_LINES DEGRADED_LINES
//	LENGTH NAME E      a row for each alert
//	LENGTH NAME        a row for each blind line, unless /blind says "all": true
//
// Each row ends in a newline. LENGTH is the name's length in bytes, CLUSTER is in /v1/status, and the first PREVIOUS is 64 zeros.
//
// Late alerts have a chain of their own, which skips windows with no undecided line. It runs in the order in which the
// lists ended, so a missed window's can follow a later window's:
//
//	quorvet-late/1 CLUSTER PREVIOUS
//	WINDOW STATUS COMPLETE ALERT_COUNT UNDECIDED_LINES
//	LENGTH NAME E      a row for each late alert
//	LENGTH NAME        a row for each undecided line
//
// # The compact set
//
// An alert takes about 40 bytes as JSON. With "Accept: application/vnd.quorvet.set", which a Client sends by itself, a large
// set takes about one byte an alert. The body starts with one line of JSON: the counts, and the bytes and crc32 of the rest.
// Then come the lines' numbers (internal/model/lineset/packed.go), and a byte of strength for each (internal/model/wire/record.go).
// /v1/names/0, /v1/names/1 and so on turn numbers into names. Those can be kept while their version equals the set's
// Quorvet-Names header.
package client
