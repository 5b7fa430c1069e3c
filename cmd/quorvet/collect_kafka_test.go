package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// firstNews is a collector of one line, and its log. It keeps the first sample or warning.
type firstNews chan string

func (firstNews) Ready() bool                    { return true }
func (firstNews) Now() time.Time                 { return time.Now() }
func (firstNews) OnChange(*feed.Series) bool     { return false }
func (firstNews) ForgetStates([]string)          {}
func (firstNews) HasUnprovenState(string) bool   { return false }
func (firstNews) Drop(feed.Problem, int, string) {}

func (firstNews) Duty() kafka.Duty {
	return kafka.Duty{Lines: map[string]int{"L1": 0}, Nodes: map[string]bool{"olt-1": true}, Window: time.Hour}
}

func (n firstNews) Take(samples []feed.Sample, _ bool, _ *feed.Receipt) {
	for _, s := range samples {
		_, _ = n.Write([]byte(s.Metric))
	}
}

func (n firstNews) Write(text []byte) (int, error) {
	select {
	case n <- string(text):
	default:
	}
	return len(text), nil
}

func readKafka(t *testing.T, flags kafkaFlags) string {
	config, err := flags.config(feed.DefaultNaming())
	if err != nil {
		return err.Error()
	}
	news := make(firstNews, 1)
	consumer, err := kafka.New(config, kafka.Saved{}, news, slog.New(slog.NewTextHandler(news, &slog.HandlerOptions{Level: slog.LevelWarn})))
	if err != nil {
		return err.Error()
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { must.Do(consumer.Run(ctx)) })
	select {
	case text := <-news:
		return text
	case <-time.After(2 * time.Minute):
		return "nothing"
	}
}

func TestKafkaIsReadOverTLSWithSASL(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir := t.TempDir()
	file := func(name string, content []byte) string {
		must.Do(os.WriteFile(filepath.Join(dir, name), content, 0o600))
		return filepath.Join(dir, name)
	}
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	pair, roots := lender.TLS.Certificates, x509.NewCertPool()
	roots.AddCert(lender.Certificate())
	brokers := kfake.MustCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "t"), kfake.TLS(&tls.Config{Certificates: pair, ClientAuth: tls.RequireAnyClientCert}),
		kfake.EnableSASL(), kfake.Superuser("PLAIN", "u", "a secret"), kfake.Superuser("SCRAM-SHA-256", "u", "a secret"), kfake.Superuser("SCRAM-SHA-512", "u", "a secret"))
	defer brokers.Close()
	producer := must.Get(kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.DialTLSConfig(&tls.Config{Certificates: pair, RootCAs: roots}),
		kgo.SASL(plain.Auth{User: "u", Pass: "a secret"}.AsMechanism())))
	defer producer.Close()
	must.Do(producer.ProduceSync(t.Context(), &kgo.Record{Topic: "t", Key: []byte("olt-1"), Value: []byte("dsl,line=L1 snr=3")}).FirstErr())

	cert := file("cert", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair[0].Certificate[0]}))
	good := kafkaFlags{
		Brokers: brokers.ListenAddrs(), Topic: "t", TLS: true, CA: cert, Cert: cert, User: "u", PasswordFile: file("password", []byte("\ufeffa secret\r\n")),
		Key: file("key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(pair[0].PrivateKey))})),
	}
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, c := range []struct {
		want   string
		change func(*kafkaFlags)
	}{
		{"dsl_snr", func(*kafkaFlags) {}},
		{"dsl_snr", func(f *kafkaFlags) { f.SASL = "SCRAM-SHA-256" }},
		{"dsl_snr", func(f *kafkaFlags) { f.SASL = "plain" }},
		{"cannot read from Kafka", func(f *kafkaFlags) { f.PasswordFile = file("wrong", []byte("another secret")) }},
		{"--kafka-tls, --kafka-user", func(f *kafkaFlags) { f.TLS, f.CA, f.Cert, f.Key = false, "", "", "" }},
		{"unknown authority", func(f *kafkaFlags) { f.CA = "" }},
		{"UNKNOWN_TOPIC", func(f *kafkaFlags) { f.Topic = "other" }},
		{"bad Kafka record", func(f *kafkaFlags) { f.Format = "gnmic" }},
		{"use one of gnmic influx otlp otlp-json", func(f *kafkaFlags) { f.Format = "avro" }},
		{"not the name of one topic", func(f *kafkaFlags) { f.Topic = "a,b" }},
		{"both --kafka and --kafka-topic", func(f *kafkaFlags) { f.Topic = "" }},
		{"no broker", func(f *kafkaFlags) { f.Brokers = []string{" "} }},
		{"dsl_snr", func(f *kafkaFlags) { f.TLS = false }},
		{"--kafka-no-tls cannot go with", func(f *kafkaFlags) { f.NoTLS = true }},
		{"sends the password as it is", func(f *kafkaFlags) { f.NoTLS, f.TLS, f.CA, f.Cert, f.SASL = true, false, "", "", "plain" }},
		{"holds no certificate", func(f *kafkaFlags) { f.CA = f.PasswordFile }},
		{"no such file", func(f *kafkaFlags) { f.PasswordFile += "s" }},
	} {
		flags := good
		c.change(&flags)
		cases.Go(func() {
			if got := readKafka(t, flags); !strings.Contains(got, c.want) || strings.Contains(got, "secret") {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}
