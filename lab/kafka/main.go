// Kafka compares what samples cost a real collector from Kafka and by Influx over HTTP.
//
// It starts a cluster in which two collectors have the same four nodes. One reads a topic in a fake broker, where
// each of its nodes shares a partition with four others. The other gets one write for each poll of a node.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorvet/quorvet/internal/sim/child"
	"github.com/quorvet/quorvet/internal/support/must"
)

const ownNodes, allNodes, linesEach, partitions = 4, 20, 875, 64

// partitionOf puts each of the collector's nodes where murmur2 would, and the others beside them.
func partitionOf(node int) int32 {
	own := &kgo.Record{Key: fmt.Append(nil, "olt-", node%ownNodes)}
	return int32(kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(own, partitions))
}

var (
	program  = flag.String("quorvet", "./quorvet", "the program to run")
	address  = flag.String("aggregator", "127.0.0.1:7400", "where its aggregator listens")
	points   = flag.Int("points", linesEach, "points in a record; Telegraf puts 1")
	compress = flag.Bool("zstd", false, "compress the batches")
	seconds  = flag.Int("seconds", 60, "how long to measure, after 20 s of warming up")
)

func main() {
	flag.Parse()
	dir := must.Get(os.MkdirTemp("", "kafka-lab"))
	defer os.RemoveAll(dir)
	brokers := kfake.MustCluster(kfake.SeedTopics(partitions, "telemetry"))
	defer brokers.Close()
	codec := map[bool]kgo.CompressionCodec{false: kgo.NoCompression(), true: kgo.ZstdCompression()}[*compress]
	producer := must.Get(kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.DefaultProduceTopic("telemetry"),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(codec)))
	defer producer.Close()
	group := must.Get(child.NewGroup(dir))
	defer group.Close()
	start := func(args ...string) { must.Get(group.Start(args[1], exec.Command(*program, args...))) }

	fleet := makeFleet(dir)
	start("aggregator", filepath.Join(fleet, "aggregators/0"))
	byHTTP, byKafka := collector{dir: filepath.Join(fleet, "collectors/collector-0")}, collector{dir: filepath.Join(fleet, "collectors/collector-1")}
	start("collector", byHTTP.dir, "--listen", "127.0.0.1:0")
	start("collector", byKafka.dir, "--listen", "127.0.0.1:0", "--kafka", strings.Join(brokers.ListenAddrs(), ","), "--kafka-topic", "telemetry", "--kafka-hash", "murmur2")
	time.Sleep(5 * time.Second)

	ticks := time.Tick(time.Second)
	for second := -20; second < *seconds; second++ {
		if <-ticks; second == 0 {
			byHTTP.cost()
			byKafka.cost()
		}
		poll(producer, byHTTP.url("/write"))
	}
	<-ticks
	fmt.Printf("HTTP:  %s\nKafka: %s\n", byHTTP.cost(), byKafka.cost())
}

func makeFleet(dir string) string {
	inventory, file, fleet := []byte("line,node\n"), filepath.Join(dir, "lines.csv"), filepath.Join(dir, "fleet")
	for line := range ownNodes * linesEach {
		inventory = fmt.Appendf(inventory, "L%d,olt-%d\n", line, line/linesEach)
	}
	must.Do(os.WriteFile(file, inventory, 0o600))
	init := exec.Command(*program, "init", fleet, "--lines", file, "--collectors", "3", "--per-line", "3", "--aggregators", *address)
	init.Stderr = os.Stderr
	must.Do(init.Run())
	return fleet
}

func poll(producer *kgo.Client, url string) {
	var records []*kgo.Record
	for node := range allNodes {
		var rows [][]byte
		now, key := time.Now().UnixNano(), fmt.Append(nil, "olt-", node)
		for line := node * linesEach; line < (node+1)*linesEach; line++ {
			rows = append(rows, fmt.Appendf(nil, "dsl,line=L%d,node=%s snr=%.1f,attenuation=%.1f,power=%.1f,rate=%di,link_up=1i %d\n",
				line, key, 30+rand.Float64(), 20+rand.Float64(), 12+rand.Float64(), 50_000+rand.IntN(100), now))
		}
		for part := range slices.Chunk(rows, *points) {
			records = append(records, &kgo.Record{Key: key, Value: slices.Concat(part...), Partition: partitionOf(node)})
		}
		if node < ownNodes {
			request(http.MethodPost, url, slices.Concat(rows...))
		}
	}
	must.Do(producer.ProduceSync(context.Background(), records...).FirstErr())
}

func request(method, url string, body []byte) string {
	response, err := http.DefaultClient.Do(must.Get(http.NewRequest(method, url, bytes.NewReader(body))))
	must.Do(err)
	defer response.Body.Close()
	return string(must.Get(io.ReadAll(response.Body)))
}

type collector struct {
	dir          string
	cpu, samples float64
}

func (c *collector) url(path string) string {
	return "http://" + strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(c.dir, "data/address"))))) + path
}

// cost describes the whole process since the last call, the test of the samples included.
func (c *collector) cost() string {
	text := request(http.MethodGet, c.url("/metrics"), nil)
	sum := func(name string) (total float64) {
		for _, match := range regexp.MustCompile(`(?m)^`+name+` (\S+)`).FindAllStringSubmatch(text, -1) {
			total += must.Get(strconv.ParseFloat(match[1], 64))
		}
		return total
	}
	cpu, samples := sum("process_cpu_seconds_total")-c.cpu, sum(`quorvet_collector_samples_total{outcome="(?:taken|delayed)"}`)-c.samples
	c.cpu, c.samples = c.cpu+cpu, c.samples+samples
	return fmt.Sprintf("%.0f samples, %.0f ns each, %.0f MiB resident", samples, 1e9*cpu/samples, sum("process_resident_memory_bytes")/(1<<20))
}
