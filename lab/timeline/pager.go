package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"sync"
	"time"
)

// A ring is one alert of a message from Alertmanager's webhook.
type ring struct {
	At          time.Time         `json:"at"`
	Status      string            `json:"status"`
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
}

type pagerCommand struct {
	Listen string `default:"127.0.0.1:9095" help:"The address to which Alertmanager's webhook posts."`
}

// Run prints rings until it is stopped.
func (c *pagerCommand) Run(ctx context.Context) error {
	var printing sync.Mutex
	out := json.NewEncoder(os.Stdout)
	server := &http.Server{Addr: c.Listen, ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var message struct{ Alerts []ring }
		at, err := time.Now(), json.NewDecoder(r.Body).Decode(&message)
		printing.Lock()
		defer printing.Unlock()
		for _, one := range message.Alerts {
			one.At = at
			err = errors.Join(err, out.Encode(one))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}
