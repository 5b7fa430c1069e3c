package relays

import "math/bits"

// Sources returns how many independent sources a node's lines have, on a committee of so many seats, of which some read Kafka.
//
// Relays with one poller are one source. So is all of Kafka, since nothing shows which topics share their brokers or producers.
// A source that feeds a member together with another is not independent of it. Any other member is taken to measure by itself.
func (t *Table) Sources(node string, seats int, kafka uint64) int {
	its := t.Of(node)
	if len(its) == 0 {
		return seats - max(0, bits.OnesCount64(kafka)-1)
	}
	withKafka := map[string]bool{} // by poller
	for index, relay := range its {
		for seat := range seats {
			if ShareOf(index, len(its)).Has(seat) {
				withKafka[relay.Poller] = withKafka[relay.Poller] || kafka&(1<<seat) != 0
			}
		}
	}
	joined := 0
	for _, shares := range withKafka {
		if shares {
			joined++
		}
	}
	return len(withKafka) - max(0, joined-1)
}
