//go:build integration

package console_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
)

// startDemo runs real aggregators and collectors, and returns an operator's access once they serve.
func startDemo(t *testing.T) *folder.Client {
	binary, err := cluster.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(t.TempDir(), "demo")
	demo := exec.Command(binary, "demo", "--dir", dir, "--windows", "0", "--source", "p-values", "--off", "0.002")
	demo.Stderr = os.Stderr
	if err := demo.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = demo.Process.Signal(os.Interrupt); _ = demo.Wait() })
	drawn := func() bool {
		graph, _ := exec.Command(binary, "graph", "line-7", dir).Output()
		return strings.Contains(string(graph), ", faulty ")
	}
	for deadline := time.Now().Add(patience); exec.Command(binary, "alerts", dir).Run() != nil || !drawn(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the demo published nothing, or has no graph")
		}
	}
	access, err := folder.LoadClient(dir, principal.Operator)
	if err != nil {
		t.Fatal(err)
	}
	return access
}

func TestEveryViewOfTheDemo(t *testing.T) {
	access := startDemo(t)
	b := newBrowser(t)
	b.open(access.Addresses[1], access.Token)
	if *screenshots != "" {
		time.Sleep(90 * time.Second) // Fills the timeline.
	}
	look := func(name string, texts ...string) {
		t.Helper()
		b.sees(texts...)
		b.picture(name)
		b.phone()
		b.until("document.documentElement.scrollWidth <= 375")
		b.picture(name + "-phone")
		b.desktop()
	}
	look("incidents", "live", "Published in", "faulty")
	b.activate("faulty")
	b.activate("Acknowledge")
	b.fill("text", "Crew is on its way.\r")
	b.until(`document.querySelector(".strip .outlier")`)
	look("incident", "acknowledged", "Crew is on its way.")
	b.activate("line-")
	look("line", "alerting", "collector-", "collectors had a graph")
	for view, texts := range map[string]string{"windows": "Degraded", "suspects": "contradicting", "cluster": "5 of 5,leader"} {
		b.visit(view)
		look(view, strings.Split(texts, ",")...)
	}
	b.visit("windows")
	b.activateWhere(`c.textContent.includes(":") && parseInt(c.closest("tr")?.cells[2]?.textContent) > 0`) // Some windows have no alerts.
	look("window", "e-value", "Digest")
}
