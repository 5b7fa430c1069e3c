package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/child"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	window = 10 * time.Second
	// settling is how long before the measuring the polls slow down to their own pace.
	settling = 2 * time.Minute
)

// A rig is one collector, with a cluster and a poller of its own.
type rig struct {
	options
	build string
	poll  time.Duration
	port  int
	dir   string

	collector *child.Process
	url       string
	readings
}

func (r *rig) run(ctx context.Context, processes *child.Group) error {
	if err := r.start(ctx, processes); err != nil {
		return err
	}
	names, err := r.awaitLines(ctx)
	if err != nil {
		return err
	}
	plant, began := newPlant(names, r.Seed), time.Now()
	measuring, storming := began.Add(r.Warm), began.Add(r.Warm+r.Length)
	// Each second writes the lines whose turn it is, as a poller that spreads its polls does.
	for now := began.Truncate(time.Second); now.Before(storming.Add(r.Storm)); now = now.Add(time.Second) {
		if err := clock.Sleep(ctx, time.Until(now.Add(time.Second/2))); err != nil {
			return context.Cause(ctx)
		}
		poll, storm := r.poll, !now.Before(storming)
		if measuring.Sub(now) > settling {
			poll = min(poll, window)
		}
		if _, err := r.call(ctx, "/write", plant.poll(now, poll, storm)); err != nil {
			return err
		}
		if now.Sub(now.Truncate(window)) == window/2 && !now.Before(measuring) {
			if err := r.read(ctx, storm); err != nil {
				return err
			}
		}
	}
	r.collector.Stop() // It saves, for a later run.
	return nil
}

func (r *rig) start(ctx context.Context, processes *child.Group) (err error) {
	if _, err := os.Stat(r.dir); errors.Is(err, fs.ErrNotExist) {
		create := exec.CommandContext(ctx, r.build, "init", r.dir, "--lines", strconv.Itoa(r.Lines), "--collectors=1", "--per-line=1",
			fmt.Sprint("--aggregators=127.0.0.1:", r.port))
		if said, err := create.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, said)
		}
	}
	if err := os.RemoveAll(r.addressFile()); err != nil {
		return err
	}
	if _, err := r.spawn(processes, "aggregator", filepath.Join(r.dir, "aggregators", "0")); err != nil {
		return err
	}
	r.collector, err = r.spawn(processes, "collector", r.collectorDir(), "--listen=127.0.0.1:0")
	return err
}

func (r *rig) collectorDir() string { return folder.CollectorDir(r.dir, "collector-0") }

func (r *rig) addressFile() string { return filepath.Join(r.collectorDir(), "data", "address") }

func (r *rig) spawn(processes *child.Group, args ...string) (*child.Process, error) {
	log, err := os.Create(filepath.Join(r.dir, args[0]+".log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(r.build, args...)
	cmd.Stderr = log
	return processes.Start(args[0], cmd)
}

// awaitLines returns the collector's lines, once it has been assigned them.
func (r *rig) awaitLines(ctx context.Context) ([]string, error) {
	for clock.Sleep(ctx, 200*time.Millisecond) == nil {
		address, _ := os.ReadFile(r.addressFile()) // It is missing at first.
		if len(address) == 0 {
			continue
		}
		r.url = "http://" + strings.TrimSpace(string(address))
		if listed, err := r.call(ctx, "/lines", nil); err == nil && len(listed) > 0 {
			return strings.Fields(string(listed)), nil
		}
	}
	return nil, context.Cause(ctx)
}

// call posts a body, or gets if that is nil.
func (r *rig) call(ctx context.Context, path string, body []byte) ([]byte, error) {
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(ctx, method, r.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity") // Compressing its metrics is no part of a collector's job.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("%s%s: %s: %.200s", r.url, path, response.Status, answer)
	}
	return answer, err
}
