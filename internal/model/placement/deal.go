package placement

import (
	"crypto/hmac"
	secure "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// Key is the secret from which committees are drawn.
type Key [32]byte

// NewKey returns a random key.
func NewKey() Key {
	var key Key
	secure.Read(key[:]) //nolint:errcheck // It never fails.
	return key
}

// stream returns random numbers that cannot be predicted without the key.
func (k Key) stream(purpose string, epoch uint64) *rand.Rand {
	mac := hmac.New(sha256.New, k[:])
	fmt.Fprintf(mac, "%s/%d", purpose, epoch)
	return rand.New(rand.NewChaCha8([32]byte(mac.Sum(nil))))
}

func shuffle[T any](random *rand.Rand, items []T) {
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}

// NewEpoch returns epoch 1: it deals the collectors into as many committees of
// rule.PerLine as their hosts allow, and the lines evenly among those.
func NewEpoch(inventory *Inventory, collectors []Collector, rule fdr.Params, key Key) (*Epoch, error) {
	if inventory.Count() == 0 {
		return nil, errors.New("the inventory has no lines")
	}
	size, err := FleetOf(collectors, inventory.Count()).Size(rule.PerLine, 0)
	if err != nil {
		return nil, err
	}
	count := size.Committees
	collectors = slices.Clone(collectors)
	for id := range collectors {
		collectors[id].Succeeds = "" // There is nobody to replace yet.
	}
	e := &Epoch{Number: 1, Inventory: inventory, Collectors: collectors, Rule: rule, Compromised: DefaultCompromised, key: key}
	e.Committees = make([]Committee, count)
	for c, members := range dealSeats(key.stream("seats", e.Number), collectors, count, rule.PerLine) {
		e.Committees[c].Members = members
	}
	e.setLines(dealLines(key.stream("lines", e.Number), inventory, count))
	return e, nil
}

// dealSeats fills count committees of k, which the collectors' hosts must allow.
//
// It deals in rounds that give each committee one member, in a fresh random
// order. A host's collectors are dealt one after another and number at most
// count, so only a host that straddles two rounds could meet a committee twice.
func dealSeats(random *rand.Rand, collectors []Collector, count, k int) [][]uint32 {
	members := make([][]uint32, count)
	var round []int
	for _, host := range drawHosts(random, collectors, count, count*k) {
		joined := map[int]bool{}
		for _, id := range host {
			if len(round) == 0 {
				round = random.Perm(count)
			}
			i := slices.IndexFunc(round, func(c int) bool { return !joined[c] })
			round[0], round[i] = round[i], round[0]
			joined[round[0]] = true
			members[round[0]] = append(members[round[0]], id)
			round = round[1:]
		}
	}
	return members
}

// drawHosts picks seats collectors at random, at most perHost from one host,
// and returns them by host, the hosts in random order.
func drawHosts(random *rand.Rand, collectors []Collector, perHost, seats int) [][]uint32 {
	var hosts [][]uint32
	indexOf := map[string]int{}
	for _, id := range random.Perm(len(collectors)) {
		if seats == 0 || collectors[id].Retired {
			continue
		}
		machine := collectors[id].machine()
		h, known := indexOf[machine]
		if !known {
			h = len(hosts)
			indexOf[machine] = h
			hosts = append(hosts, nil)
		}
		if len(hosts[h]) < perHost {
			hosts[h] = append(hosts[h], uint32(id))
			seats--
		}
	}
	shuffle(random, hosts)
	return hosts
}

// nowhere is the committee of a line that has none.
const nowhere = ^uint32(0)

// dealLines returns each line's committee. Their loads differ by one at most.
func dealLines(random *rand.Rand, inventory *Inventory, count int) []uint32 {
	deck := make([]uint32, inventory.Count())
	for i := range deck {
		deck[i] = uint32(i % count)
	}
	shuffle(random, deck)
	home := make([]uint32, inventory.Len())
	for id := range home {
		home[id] = nowhere
		if inventory.active[id] {
			home[id], deck = deck[0], deck[1:]
		}
	}
	return home
}

// setLines fills the committees' lists from each line's committee.
func (e *Epoch) setLines(home []uint32) {
	sizes := make([]int, len(e.Committees))
	for _, c := range home {
		if c != nowhere {
			sizes[c]++
		}
	}
	for c, size := range sizes {
		e.Committees[c].Lines = make([]uint32, 0, size)
	}
	for id, c := range home {
		if c != nowhere {
			e.Committees[c].Lines = append(e.Committees[c].Lines, uint32(id))
		}
	}
}

// homes is the inverse of setLines.
func (e *Epoch) homes() []uint32 {
	home := slices.Repeat([]uint32{nowhere}, e.Inventory.Len())
	for c, committee := range e.Committees {
		for _, id := range committee.Lines {
			home[id] = uint32(c)
		}
	}
	return home
}
