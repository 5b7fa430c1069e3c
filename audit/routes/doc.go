// Package routes has one test: that a relay or Kafka changes no verdict.
//
// Four real clusters run side by side in simulated time, and are given the same writes. The first is written to directly, and left alone.
// The others get them through one relay, through three, and through Kafka, amid edits, moves, restarts and cuts.
//
//	go test -tags lengthy ./audit/routes
//	QUORVET_ROUTE_SEEDS=1000-1999 go test -tags lengthy -timeout 0 ./audit/routes
package routes
