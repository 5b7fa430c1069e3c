// Package network times the delivery of sets to 40 readers from five replicas, over real TCP
// with 30 ms of round trip, 0.1% loss and 1 Gbit/s a replica. It needs an empty network namespace:
//
//	go test -c ./lab/delivery/network && unshare -rn ./network.test -test.bench . -test.benchtime 20x -mtu 60000
package network
