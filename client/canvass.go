package client

import (
	"context"
	"net/http"
	"slices"
	"time"
)

// A reader's ca.pem may be from before a removal, and the thief of the removed key may answer at its address.
// So before a client first sends its token, it asks half of its other addresses for nothing, and reads the proofs on their answers.

const (
	// mostCanvassed is enough unless three of a reader's addresses are in thieves' hands.
	mostCanvassed = 2
	// canvassTime bounds the wait, since the one aggregator that answers may be the last survivor.
	canvassTime = 4 * hedgeAfter
	healthPath  = "/healthz"
)

// awaitCanvass holds back a request that has a connection, until the client's one canvass is over.
func (d *distrustful) awaitCanvass(request *http.Request) error {
	d.canvassOnce.Do(func() {
		at := slices.Index(d.addresses, request.URL.Host)
		go d.canvass(slices.Concat(d.addresses[at+1:], d.addresses[:max(at, 0)]), request.Header.Get("Authorization"))
	})
	select {
	case <-d.canvassed.Done():
	case <-request.Context().Done():
	}
	if d.canvassed.Err() == nil {
		return context.Cause(request.Context())
	}
	return nil
}

func (d *distrustful) canvass(others []string, authorization string) {
	ctx, cancel := context.WithTimeout(context.Background(), canvassTime)
	defer cancel()
	answered := d.askHalf(ctx, others)
	d.endCanvass()
	for _, address := range answered { // An aggregator slows an address whose connections never show a token.
		d.askHealth(ctx, address, authorization)
	}
}

// askHalf returns the addresses that have answered. It asks one more for each that fails or dawdles.
func (d *distrustful) askHalf(ctx context.Context, addresses []string) (answered []string) {
	wanted, outcomes := min((len(addresses)+1)/2, mostCanvassed), make(chan string, len(addresses))
	hedge := time.NewTicker(hedgeAfter)
	defer hedge.Stop()
	for asked, failed, hedged := 0, 0, 0; len(answered) < wanted && len(answered)+failed < len(addresses); {
		for ; asked < min(wanted+failed+hedged, len(addresses)); asked++ {
			go func(address string) {
				if !d.askHealth(ctx, address, "") {
					address = ""
				}
				outcomes <- address
			}(addresses[asked])
		}
		select {
		case address := <-outcomes:
			if address == "" {
				failed++
			} else {
				answered = append(answered, address)
			}
		case <-hedge.C:
			hedged += wanted - len(answered)
		case <-ctx.Done():
			return answered
		}
	}
	return answered
}

// askHealth reports whether an aggregator answered at all.
func (d *distrustful) askHealth(ctx context.Context, address, authorization string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+healthPath, nil)
	if err != nil {
		return false
	}
	if authorization != "" {
		request.Header.Set("Authorization", authorization)
	}
	answer, err := d.send(request, func(*http.Request) error { return nil })
	return err == nil && answer.Body.Close() == nil
}
