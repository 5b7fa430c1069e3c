package main

import (
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

// feedFlags say how a collector or a relay takes pollers' writes.
type feedFlags struct {
	Listen      string   `placeholder:"HOST:PORT" help:"Where to take samples. Default: the loopback address it had last, else the first free port from 127.0.0.1:9480."`
	LineLabel   []string `placeholder:"LABEL" help:"The labels or tags that name a sample's line, joined with /. Default: line."`
	MetricLabel []string `placeholder:"LABEL" help:"The labels or tags that name its metric, joined with _. Default: __name__, which for Influx is measurement_field."`
	TokenFile   string   `placeholder:"FILE" help:"A file with a token that feeds must send. Required unless listening on loopback."`
	TLSCert     string   `name:"tls-cert" placeholder:"FILE" and:"pair" xor:"tls" help:"The feeds' certificate. Default: none on loopback, and else data/feed.pem, which is made for you."`
	TLSKey      string   `name:"tls-key" placeholder:"FILE" and:"pair" help:"Its private key."`
	NoTLS       bool     `name:"no-tls" xor:"tls" help:"Take feeds unencrypted beyond loopback too, as behind a proxy that ends TLS."`
}

func (c feedFlags) feeds() (collector.Feeds, error) {
	feeds := collector.Feeds{Naming: feed.DefaultNaming(), CertFile: c.TLSCert, KeyFile: c.TLSKey, Plain: c.NoTLS}
	if c.LineLabel != nil {
		feeds.Naming.Line = c.LineLabel
	}
	if c.MetricLabel != nil {
		feeds.Naming.Metric = c.MetricLabel
	}
	if len(feeds.Naming.Line) == 0 || len(feeds.Naming.Metric) == 0 || slices.Contains(slices.Concat(c.LineLabel, c.MetricLabel), "") {
		return feeds, errors.New("--line-label and --metric-label take the names of labels, and none may be empty")
	}
	if c.TokenFile == "" {
		return feeds, nil
	}
	var err error
	feeds.Token, err = folder.ReadToken(c.TokenFile)
	return feeds, err
}
